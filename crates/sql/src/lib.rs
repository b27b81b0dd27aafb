//! From the text of a script to an optimized logical plan.
//!
//! ```text
//! text --fill ${names}--> Source --parse--> Script --pin its tables--> Prepared --plan, rewrite--> LogicalPlan
//! ```
//!
//! [`prepare`] does all the I/O and reads the clock, once. What it returns goes into the job log, and gives the same
//! plan to whichever coordinator reads it, however the files have changed since.

mod aliases;
mod asof;
mod catalog;
mod conditions;
mod desugar;
mod diagnostics;
mod dialect;
mod edits;
mod error;
mod failed_downloads;
mod file_names;
mod fixes;
mod frames;
mod information_schema;
mod insert;
mod kept_plans;
mod lambdas;
pub mod limits;
mod lookalikes;
mod macros;
mod optimizer;
mod own_names;
mod parameter_types;
mod path_table;
mod placeholders;
mod plans;
mod rules;
mod scan;
mod scope;
mod script;
mod search_path;
mod small;
mod source;
mod splitting;
mod statements;
mod stored;
mod stored_parameters;
mod subqueries;
mod syntax;
mod system_jobs;
mod target;
#[cfg(test)]
mod tests;
mod time_travel;
mod upkeep;
mod vague_casts;
mod warehouse;
mod words;

use std::collections::BTreeMap;
use std::future::ready;
use std::path::Path;
use std::sync::Arc;

use chrono::{DateTime, SubsecRound, Utc};
use datafusion::arrow::datatypes::Schema;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use reweave_storage::{Stores, parse_location, parse_unambiguous};
use reweave_tables::Destination;
use serde::{Deserialize, Serialize};

pub use catalog::{Catalog, Detail};
use dialect::{changed_types, valueless};
pub use error::{Error, Result};
pub use information_schema::{CATALOG as DEFAULT_CATALOG, Listing, SCHEMA as DEFAULT_SCHEMA};
pub use placeholders::{Description, bind, describe};
pub use plans::{find_node, is_materialized, is_wanted_once, may_vary};
pub use reweave_tables::unshared;
pub use reweave_warehouse::Dialect;
pub use rules::failures::{
    guarded, lenient, may_fail, may_fail_for_a_row, may_only_overflow, or_null, original_of_lenient,
};
pub use rules::filters::without_null;
pub use rules::null_tests::split_outer_joins;
pub use rules::ranges::interval_ends;
use scan::Pinned;
pub use scan::{predicate_of, scanned_table, scans_text};
use scope::Scope;
pub use script::Explain;
use script::{Script, Target};
pub use search_path::{Purpose, Reading, SearchPath, count_placeholders};
use source::Source;
pub use source::check_single_values;
pub use statements::{Declared, Statement, declared_by, split};
pub use system_jobs::schema_of_system_jobs;
pub use vague_casts::{VagueCast, vague_casts};
pub use warehouse::browse::Wanted;
pub use warehouse::change::Outputs;
use warehouse::excerpt::{Excerpt, Reader};

/// A script with everything that could change fixed: its parameters, its tables' files, and the time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepared {
    catalog: Source,
    script: Source,
    catalog_dialect: Dialect,
    dialect: Dialect,
    tables: Pinned,
    now: DateTime<Utc>,
    destination: Option<Destination>,
    explain: Option<Explain>,
    excerpt: Excerpt,
    /// Preparing has to plan in order to find errors, and keeps the plan. A decoded copy has none, and plans again.
    #[serde(skip)]
    plan: Option<LogicalPlan>,
    /// The name in the warehouse by which the destination was found. A decoded copy has none.
    #[serde(skip)]
    pub written_name: Option<reweave_warehouse::Key>,
}

/// Takes what the script needs from the warehouse, and returns that with all that is declared before the script. The script's
/// query gives way to the `replacement`, or to the answer to its inquiry.
async fn look_up(
    script: &mut Script,
    replacement: Option<String>,
    folder: Option<&Path>,
    warehouse: &mut Reader<'_>,
) -> Result<(Excerpt, Arc<Script>)> {
    let (mut excerpt, catalog) = (warehouse.excerpt_for(script).await?, &warehouse.catalog.script);
    excerpt.query = replacement;
    if let Some(inquiry) = script.query()?.inquiry.clone() {
        let (declared, state) = (excerpt.apply(catalog, script)?, reweave_functions::session_state());
        excerpt.query = Some(warehouse.answer(&inquiry, &Scope::new(&declared, script, &state), folder).await?);
    }
    excerpt.apply(catalog, script).map(|declared| (excerpt, declared))
}

/// Checks a script, and pins the tables that its query uses. Relative paths start from `folder`, the client's.
pub async fn prepare(
    script: &str,
    parameters: &BTreeMap<String, String>,
    folder: Option<&Path>,
    catalog: &Catalog,
    stores: &Arc<Stores>,
) -> Result<Prepared> {
    let script = Script::parse(Source::fill(script, parameters)?)?.in_dialect(catalog.dialect);
    let mut script = frames::declare(script, &catalog.frames)?;
    let mut warehouse = Reader::new(catalog, stores);
    let definition = warehouse.define(&script, folder).await?;
    let replacement = definition.as_ref().and_then(|it| it.query.clone());
    let (excerpt, declared) = look_up(&mut script, replacement, folder, &mut warehouse).await?;
    // A finer time could not be compared with a column of milliseconds in the files' statistics.
    let now = Utc::now().trunc_subsecs(3);
    let state = state_at(now);
    let scope = Scope::new(&declared, &script, &state);
    scope.refuse_foreign_settings(folder)?;
    scope.refuse_copy_to_name(folder)?;
    let mut tables = scope.pin(folder, &warehouse.read(), stores).await?;
    if let Some(jobs) = tables.get_mut(system_jobs::KEY) {
        *jobs = catalog.jobs.clone().ok_or(Error::NeedsJobs)?;
    }
    // An edit must see nothing older than its own table, and that includes what its names mean. It is prepared again.
    if tables.contains_key(edits::TARGET) && warehouse.is_outdated_for(&script).await? {
        return Err(reweave_tables::Error::Transient("a name that the statement uses has just changed".into()).into());
    }
    let plan = match script.query()?.output {
        None => kept_plans::optimized_plan(&scope, [&catalog.script, &script], &excerpt, &mut tables)?,
        Some(_) => optimized_plan(&scope, &tables)?,
    };
    let mut plan = scan::narrow(plan, &mut tables, &state, stores).await?;
    let location = scope.output_location(folder)?.as_deref().map(parse_unambiguous).transpose()?;
    let location = location.or(definition.as_ref().map(|it| it.location.clone()));
    let mut destination = match script.query()?.output.as_ref().zip(location) {
        None => None,
        Some((output, location)) if let Some(export) = output.export => {
            warehouse.check_write(output, &location, None).await?;
            changed_types::refuse(&plan, script.query()?, &scope, &tables, ready(Schema::empty())).await?;
            let destination =
                Destination::prepare_export(&location, plan.schema().as_arrow(), &output.partition_by, export, stores);
            let mut destination = limits::lifted_for(stores.watch_mount(&location, destination)).await?;
            destination.schema = lookalikes::with_notes((*destination.schema).clone(), &scope, &tables)?.into();
            Some(destination)
        }
        Some((output, location)) => {
            warehouse.check_write(output, &location, definition.as_ref()).await?;
            let (partition_by, options) = match definition.as_ref().and_then(|it| it.options.as_ref()) {
                Some(options) if definition.as_ref().is_some_and(|it| it.query.is_some()) => (&[][..], options),
                options => (&output.partition_by[..], options.unwrap_or(&output.options)),
            };
            // Any trouble with the table is reported below.
            let kept_columns = async || match options.keeps_columns() {
                true => limits::lifted_for(warehouse.columns_at(&location))
                    .await
                    .map_or(Schema::empty(), Arc::unwrap_or_clone),
                false => Schema::empty(),
            };
            changed_types::refuse(&plan, script.query()?, &scope, &tables, kept_columns()).await?;
            let rows = match tables.get(edits::TARGET) {
                Some(table) => Schema::new(upkeep::own_columns(table)),
                None => {
                    let offered = lookalikes::offered_columns(&plan, &state).map_err(|it| scope.diagnose(&it))?;
                    valueless::offer(offered, &plan, kept_columns()).await
                }
            };
            let rows = &lookalikes::with_notes(rows, &scope, &tables)?;
            let plan_condition =
                |text: &str, kind, schema: &_| limits::restored_for(|| conditions::plan(text, kind, schema, &state));
            let destination = Destination::prepare(&location, rows, partition_by, options, plan_condition, stores);
            let destination = limits::lifted_for(stores.watch_mount(&location, destination)).await;
            // An INSERT or an edit has read its table twice by now. If the columns changed in between, it is prepared again.
            let target = tables.get(scope::TARGET).or(tables.get(edits::TARGET));
            let names = |columns: &Schema| Vec::from_iter(columns.fields().iter().map(|it| it.name().clone()));
            if let Some(then) = target.map(|table| Schema::new(upkeep::own_columns(table)))
                && !destination.as_ref().is_ok_and(|it| it.found_columns() == names(&then))
                && limits::lifted_for(warehouse.columns_at(&location)).await?.fields() != then.fields()
            {
                return Err(reweave_tables::Error::Transient("the table's columns have just changed".into()).into());
            }
            let mut destination = destination?;
            if let (Target::Table(name), false) = (&output.target, destination.had_table()) {
                return Err(reweave_tables::Error::about(&location, format!("the table {name} is not there")).into());
            }
            let partitioning = output.assignment.as_ref().map(|it| it.check_partitioning(&destination.partition_by));
            partitioning.transpose().map_err(|it| scope.diagnose(&it))?;
            if let Some(intent) = &output.intent {
                let work = intent.settle(&plan, &scope, &tables, &mut destination, stores).await?;
                destination.set_work(work, output.needs);
            }
            let mut scans = Vec::new();
            scan::for_each_scan(&plan, |table, filters| scans.push((table.clone(), filters.to_vec())));
            // A compaction depends on no row, but only on the files that it replaces.
            scans.retain(|_| !matches!(output.intent, Some(upkeep::Intent::Compact)));
            for (table, filters) in scans {
                destination.add_scan(&table, &filters, stores).await?;
            }
            limits::lifted_for(destination.note_read_files(stores)).await?;
            definition.into_iter().for_each(|it| it.complete(&mut destination));
            Some(destination)
        }
    };
    if let Some(destination) = &mut destination
        && failed_downloads::refuse(&plan, &mut tables, [&script, &declared], destination, &state, stores).await?
    {
        plan = optimized_plan(&scope, &tables)?;
    }
    let plan = fitted_to(destination.as_ref(), plan, &scope, &tables)?;
    let (catalog_dialect, dialect) = (catalog.script.dialect, script.dialect);
    let (catalog, explain) = (catalog.script.source.clone(), script.query()?.explain);
    let (plan, written_name) = (Some(plan), warehouse.written_name(&script));
    Ok(Prepared {
        catalog,
        script: script.source,
        catalog_dialect,
        dialect,
        tables,
        now,
        destination,
        explain,
        excerpt,
        plan,
        written_name,
    })
}

/// The table that the script commits to, if it names that by a relative path.
pub fn relative_output(
    script: &str,
    parameters: &BTreeMap<String, String>,
    folder: &Path,
    catalog: &Catalog,
) -> Result<Option<String>> {
    let (script, state) = (Script::parse(Source::fill(script, parameters)?)?, reweave_functions::session_state());
    let locate = |folder| Scope::new(&catalog.script, &script, &state).output_location(folder).ok().flatten();
    let located = locate(Some(folder)).filter(|it| Some(it) != locate(None).as_ref());
    Ok(located.as_deref().map(parse_location).transpose()?.as_ref().map(reweave_storage::show_location))
}

/// An input that the script names by a relative path which leads elsewhere from the second folder than from the first.
pub fn moved_input(
    script: &str,
    parameters: &BTreeMap<String, String>,
    folders: [Option<&Path>; 2],
    catalog: &Catalog,
) -> Result<Option<String>> {
    let (script, state) = (Script::parse(Source::fill(script, parameters)?)?, reweave_functions::session_state());
    let [then, now] = folders.map(|folder| Scope::new(&catalog.script, &script, &state).input_locations(folder));
    let real = |location: &String| reweave_storage::resolve_links(&parse_location(location).ok()?.to_file_path().ok()?);
    Ok(then?.into_iter().zip(now?).find(|(then, now)| then != now && real(then) != real(now)).map(|(_, now)| now))
}

/// The tables that the script commits to, or may have.
pub async fn outputs_of(
    script: &str,
    parameters: &BTreeMap<String, String>,
    folder: Option<&Path>,
    catalog: &Catalog,
    stores: &Stores,
) -> Result<Outputs> {
    let script = Script::parse(Source::fill(script, parameters)?)?;
    if script.query()?.explain.is_some() {
        return Ok(Outputs::default());
    }
    Reader::new(catalog, stores).outputs_of(&script, folder).await
}

/// The script's query as it was written, with no types coerced and no rule applied. Tests judge the optimizer by it.
pub async fn unoptimized_plan(script: &str, stores: &Arc<Stores>) -> Result<LogicalPlan> {
    let (catalog, script, state) =
        (Script::default(), Script::parse(Source::new(script.into()))?, state_at(Utc::now()));
    let scope = Scope::new(&catalog, &script, &state);
    let admin =
        Catalog::default().with_warehouse(None, reweave_warehouse::User { is_admin: true, name: String::new() });
    scope.plan_query(&scope.pin(None, &Reader::new(&admin, stores).read(), stores).await?)
}

impl Prepared {
    /// The script as users may see it: with its `${names}` filled, and without what looks like a key.
    pub fn text(&self) -> String {
        self.script.text_without_secrets()
    }

    /// What the user should know of how the tables are read.
    pub fn notices(&self) -> Vec<String> {
        self.tables.values().flat_map(|table| table.notices.clone()).collect()
    }

    /// The data files that the job needs, as URIs.
    pub fn input_files(&self) -> impl Iterator<Item = &str> {
        let restored = self.destination.iter().filter_map(Destination::restoration).flat_map(|it| it.paths());
        self.tables.values().flat_map(|table| &table.files).map(|file| file.url.as_str()).chain(restored)
    }

    /// The table that the job commits to. Neither a SELECT nor an EXPLAIN has one.
    pub fn destination(&self) -> Option<&Destination> {
        self.copy_target().filter(|_| self.explain.is_none())
    }

    /// See [`Destination::begin_run`].
    pub fn begin_run(&mut self, job_id: &str, run: u32, may_have_successor: bool) {
        self.destination.iter_mut().for_each(|it| it.begin_run(job_id, run, may_have_successor));
    }

    /// The table that the script's COPY names, even if it is only explained.
    pub fn copy_target(&self) -> Option<&Destination> {
        self.destination.as_ref()
    }

    pub fn explain(&self) -> Option<Explain> {
        self.explain
    }

    /// The optimized query, without its COPY. Does no I/O, and gives the same plan every time.
    pub async fn plan(&self) -> Result<(SessionState, LogicalPlan)> {
        let state = state_at(self.now);
        let plan = match &self.plan {
            Some(plan) => plan.clone(),
            None => {
                let mut script =
                    frames::declare(Script::parse(self.script.clone())?.in_dialect(self.dialect), &self.tables)?;
                let catalog = Script::parse_declarations(self.catalog.clone())?.in_dialect(self.catalog_dialect);
                let catalog = self.excerpt.apply(&catalog.into(), &mut script)?;
                let scope = Scope::new(&catalog, &script, &state);
                fitted_to(self.copy_target(), optimized_plan(&scope, &self.tables)?, &scope, &self.tables)?
            }
        };
        Ok((state, plan))
    }
}

/// The optimized `plan`, with what only its destination's types show to be needed.
fn fitted_to(to: Option<&Destination>, mut plan: LogicalPlan, scope: &Scope, tables: &Pinned) -> Result<LogicalPlan> {
    let Some(to) = to else { return Ok(plan) };
    if let Some(state) = stored::state_for_all_digits(&plan, to, scope) {
        plan = optimized_plan(&scope.in_state(&state), tables)?;
    }
    stored::convert_for(plan, to, scope)
}

fn optimized_plan(scope: &Scope, tables: &Pinned) -> Result<LogicalPlan> {
    let mut plan = plan_as_written(scope, tables)?;
    if scope.stores_notes() {
        plan = lookalikes::confirm_notes(plan, scope.state).map_err(|error| scope.diagnose(&error))?;
    }
    optimize(plan, scope)
}

fn plan_as_written(scope: &Scope, tables: &Pinned) -> Result<LogicalPlan> {
    let plan = placeholders::refuse_unbound(scope.plan_query(tables)?);
    let plan = plan.and_then(|plan| dialect::changed_arithmetic::refuse(&plan, scope, tables).map(|()| plan));
    let plan = if scope.is_copy() { plan } else { plan.and_then(dialect::subquery_order::show) };
    plan.map_err(|error| scope.diagnose(&error))
}

fn optimize(plan: LogicalPlan, scope: &Scope) -> Result<LogicalPlan> {
    optimizer::optimize(plan, scope.state).map_err(|error| scope.diagnose(&error))
}

fn state_at(now: DateTime<Utc>) -> SessionState {
    let mut state = reweave_functions::session_state();
    // This also gives the copy its own counter of aliases, without which no two plans would be alike.
    state.mark_start_execution();
    state.execution_props_mut().query_execution_start_time = Some(now);
    state
}
