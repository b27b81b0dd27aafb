//! What a table's name means, and the planning of statements in that light.
//!
//! The catalog's declarations come first, with the warehouse's, and the script's after them. A statement can name those before it, and the
//! latest of a name hides the rest, also from the views before it. But a script cannot change what a catalog's view means.
//! Nothing is pinned or planned unless the query reaches it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::{Arc, LazyLock, Mutex, OnceLock};

use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::{TableFunctionArgs, cte_worktable::CteWorkTable, view::ViewTable};
use datafusion::common::config::ConfigOptions;
use datafusion::common::{DataFusionError, Result as DataFusionResult, TableReference, plan_err};
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::execution::context::SQLOptions;
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, RelationPlanner, TypePlanner};
use datafusion::logical_expr::{
    AggregateUDF, DdlStatement, Expr, HigherOrderUDF, LogicalPlan, LogicalPlanBuilder, ScalarUDF, TableSource,
    WindowUDF,
};
use datafusion::sql::parser::Statement;
use datafusion::sql::planner::{ParserOptions, SqlToRel, object_name_to_table_reference};
use datafusion::sql::sqlparser::ast::{ObjectName, Query, Statement as Sql};
use futures::FutureExt;
use futures::future::{join_all, ready};
use itertools::Itertools;
use reweave_storage::{Stores, absolute_location, expand_braces, parse_location};
use reweave_tables::{Clause, Definition, Format, Moment, Table};
use reweave_warehouse::{Read, Sight};

use crate::aliases::refuse_units_after_dates;
use crate::diagnostics::diagnose;
use crate::dialect::division::Division;
use crate::dialect::typing::Typing;
use crate::dialect::{changed_zones, constants, constants_in_syntax};
use crate::error::{Code, coded_err, suggest, unless_broken};
use crate::fixes::{
    self, ambiguous_call_names, series_arguments, subscripts, unique_keys, unnamed_subqueries, unnested_structs,
};
use crate::information_schema::{Listing, in_full};
use crate::limits::lifted_for;
use crate::macros::Macros;
use crate::scan::{Pinned, PinnedTable};
use crate::script::{Declaration, Output, QueryKind, Script, Target, column_name};
use crate::source::SourceSpan;
use crate::target::TargetColumns;
use crate::time_travel::{self, AsOf};
use crate::upkeep::{Intent, own_columns};
use crate::{
    Dialect, Error, Result, desugar, edits, file_names, information_schema, lambdas, optimizer, own_names, path_table,
    system_jobs,
};

pub struct Scope<'a> {
    pub state: &'a SessionState,
    catalog: &'a Script,
    script: &'a Script,
    declarations: Vec<&'a Declaration>,
    labels: desugar::Labels,
    /// Those of a MERGE, an UPDATE or a DELETE, once its query has been planned.
    pub clauses: OnceLock<Vec<Clause>>,
    /// The column names of each view, by the position of its declaration. They are found when they are first needed.
    view_columns: Vec<OnceLock<Vec<String>>>,
    /// What each `unnest` has been found to be, by the position of its statement and its number there.
    unnested_fields: Mutex<BTreeMap<(usize, usize), FieldNames>>,
    /// The rules for what has chosen no dialect.
    unchosen: Dialect,
    /// Set once a statement that has a decimal constant has been planned.
    has_decimal_constant: OnceLock<()>,
}

/// The key under which the columns of an INSERT's table are pinned.
pub const TARGET: &str = "target";

/// Only a struct has them.
type FieldNames = Option<Vec<String>>;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Resolved {
    /// An index into the scope's declarations.
    Table(usize),
    View(usize),
    /// A file or folder, named by its location.
    Path(String),
    /// The same in one of the catalog's views, where it does not depend on the client's folder.
    CatalogPath(String),
    InformationSchema(String),
    SystemJobs,
    /// A version of one of the others.
    Older(Box<Resolved>, AsOf),
}

impl Resolved {
    fn key(&self) -> String {
        match self {
            Resolved::Table(index) | Resolved::View(index) => index.to_string(),
            Resolved::Path(name) | Resolved::InformationSchema(name) => name.clone(),
            Resolved::SystemJobs => system_jobs::KEY.into(),
            Resolved::CatalogPath(name) => format!("{name} of the catalog"),
            Resolved::Older(table, as_of) => format!("{}{as_of}", table.key()),
        }
    }

    fn has_files(&self) -> bool {
        matches!(self, Resolved::Table(_) | Resolved::Path(_) | Resolved::CatalogPath(_))
    }
}

pub fn locate(location: &str, folder: Option<&Path>) -> String {
    folder.map_or_else(|| location.to_owned(), |folder| absolute_location(location, folder))
}

/// An input's location may be a pattern, and the name of the folder that is put before it must not become part of that.
pub fn locate_input(location: &str, folder: Option<&Path>) -> Result<String> {
    let located = locate(location, folder);
    let added = located.strip_suffix(location).unwrap_or_default();
    if added.contains('*') || expand_braces(added)? != [added] {
        let problem = format!("{location} is relative to {added}, whose name would be read as a pattern");
        return Err(crate::Error::BadScript(format!("{problem}: rename that folder")));
    }
    Ok(located)
}

pub fn is_path(name: &str) -> bool {
    name.contains(['/', '.'])
}

/// The table as a view of a scan that has this name.
fn scanned_as(name: String, table: Arc<dyn TableSource>) -> DataFusionResult<Arc<dyn TableSource>> {
    let scan = LogicalPlanBuilder::scan(TableReference::bare(name), table, None)?.build()?;
    Ok(provider_as_source(Arc::new(ViewTable::new(scan, None))))
}

impl<'a> Scope<'a> {
    pub fn new(catalog: &'a Script, script: &'a Script, state: &'a SessionState) -> Self {
        let declarations: Vec<_> = catalog.declarations.iter().chain(&script.declarations).collect();
        let view_columns = vec![OnceLock::new(); declarations.len()];
        Scope {
            state,
            catalog,
            script,
            declarations,
            labels: Default::default(),
            clauses: OnceLock::new(),
            view_columns,
            unnested_fields: Default::default(),
            unchosen: Dialect::Unchosen,
            has_decimal_constant: OnceLock::new(),
        }
    }

    pub fn in_state(&self, state: &'a SessionState) -> Self {
        Scope::new(self.catalog, self.script, state)
    }

    /// The scope in which 0.1.0 would have planned the script, unless that has chosen its dialect.
    pub fn as_released(&self) -> Option<Self> {
        let released = || Scope { unchosen: Dialect::Released, ..Scope::new(self.catalog, self.script, self.state) };
        (self.script.dialect == Dialect::Unchosen).then(released)
    }

    /// It tells of the query only once that has been planned.
    pub fn has_decimal_constant(&self) -> bool {
        self.has_decimal_constant.get().is_some()
    }

    /// Pins what the script's query reaches.
    pub async fn pin(&self, folder: Option<&Path>, read: &Read<'_>, stores: &Stores) -> Result<Pinned> {
        let (QueryKind::Rows(query) | QueryKind::Columns(query)) = &self.script.query()?.kind;
        let mut reached = BTreeSet::new();
        self.reach(query, self.declarations.len(), &mut reached);
        let lists_columns = reached.contains(&Resolved::InformationSchema(information_schema::COLUMNS.into()));
        let moment = Moment::new(read, stores);
        // An edit counts as made before the appends that it has not seen. So no other table may be older than its own.
        let target = self.pin_target(folder, &moment).await?;
        let mut pinned = if lists_columns { self.pin_readable(folder, read, stores).await? } else { Pinned::new() };
        pinned.extend(reached.get(&Resolved::SystemJobs).map(|it| (it.key(), system_jobs::without_rows())));
        let locations = reached.iter().flat_map(|it| self.locations_of(it, folder)).flatten().collect_vec();
        lifted_for(moment.expect(&locations)).await;
        for (key, table) in self.pin_all(reached, folder, &moment).await {
            pinned.insert(key, table?);
        }
        pinned.extend(self.script.frames.clone());
        pinned.values().chain(target.iter().map(|it| &it.1)).try_for_each(|it| own_names::refuse_marked_columns(it))?;
        if self.calls_for_file_names() {
            file_names::pin_again(&mut pinned);
        }
        pinned.extend(target);
        Ok(pinned)
    }

    /// The table that the statement changes, if its query needs that, with its key.
    async fn pin_target(&self, folder: Option<&Path>, moment: &Moment<'_>) -> Result<Option<(String, Arc<Table>)>> {
        let (key, table) = match &self.script.query()?.output {
            Some(Output { target: Target::Table(name), assignment: Some(_), .. }) => {
                let definition = path_table::delta(self.location_of(name, folder)?);
                let table = lifted_for(moment.pin(&definition, Sight::Columns)).await?;
                (TARGET, Table::without_rows(table.schema.fields().iter().map(|field| (**field).clone()).collect()))
            }
            Some(Output { target: Target::Table(name), intent: Some(_), .. }) => {
                let location = self.location_of(name, folder)?;
                let (url, definition) = (parse_location(&location)?, path_table::delta(location));
                let mut table = lifted_for(moment.pin_with_places(&definition, &url)).await?;
                // Text that is declared is only text, as it is to a query.
                if self.declared_columns(name)?.is_some() {
                    table.lookalikes.clear();
                }
                (edits::TARGET, table)
            }
            _ => return Ok(None),
        };
        Ok(Some((key.into(), Arc::new(table))))
    }

    /// The locations that the script's query reads by the script's own paths and declarations. None is touched.
    pub fn input_locations(&self, folder: Option<&Path>) -> Result<Vec<String>> {
        let (QueryKind::Rows(query) | QueryKind::Columns(query)) = &self.script.query()?.kind;
        let mut reached = BTreeSet::new();
        self.reach(query, self.declarations.len(), &mut reached);
        reached.iter().map(|it| self.locations_of(it, folder)).flatten_ok().collect()
    }

    fn locations_of(&self, meaning: &Resolved, folder: Option<&Path>) -> Result<Vec<String>> {
        match meaning {
            Resolved::Table(index) => self.definition(*index, folder).map(|table| table.locations),
            Resolved::Path(location) => Ok(vec![locate(location, folder)]),
            Resolved::Older(table, _) => self.locations_of(table, folder),
            _ => Ok(Vec::new()),
        }
    }

    fn calls_for_file_names(&self) -> bool {
        let calls = |text: &str| text.to_lowercase().contains(file_names::FUNCTION);
        [self.catalog, self.script].iter().any(|script| calls(&script.source.text))
            || self.declarations.iter().any(|it| it.is_stored && calls(&it.statement.to_string()))
    }

    /// Pins every declared table that can be read. It is for listings, which one broken table must not spoil.
    pub async fn pin_readable(&self, folder: Option<&Path>, read: &Read<'_>, stores: &Stores) -> Result<Pinned> {
        let declared = (0..self.declarations.len()).map(|index| self.declared(index)).collect();
        let pins = self.pin_all(declared, folder, &Moment::new(read, stores)).await;
        pins.into_iter().map(|(key, table)| Ok(unless_broken(table)?.map(|table| (key, table)))).flatten_ok().collect()
    }

    /// Pins the tables among `meanings`, all at once.
    async fn pin_all(
        &self,
        meanings: BTreeSet<Resolved>,
        folder: Option<&Path>,
        moment: &Moment<'_>,
    ) -> Vec<(String, Result<Arc<Table>>)> {
        let pins = meanings.iter().filter_map(|meaning| {
            let (own, as_of) = match meaning {
                Resolved::Older(own, as_of) => (&**own, Some(as_of)),
                own => (own, None),
            };
            // A declaration is planned here, before the limits are lifted.
            let definition = match own {
                Resolved::Table(index) => ready(self.definition(*index, folder)).left_future(),
                Resolved::Path(location) | Resolved::CatalogPath(location) => {
                    let folder = folder.filter(|_| matches!(own, Resolved::Path(_)));
                    async move { path_table::define(locate_input(location, folder)?, moment.stores).await }
                        .right_future()
                }
                Resolved::View(_) | Resolved::InformationSchema(_) | Resolved::SystemJobs | Resolved::Older(..) => {
                    return None;
                }
            };
            let table = async move {
                let definition = match as_of {
                    Some(as_of) => as_of.apply(definition.await?)?,
                    None => definition.await?,
                };
                Ok(Arc::new(moment.pin(&definition, Sight::Rows).await?))
            };
            Some(table.map(|table| (meaning.key(), table)))
        });
        lifted_for(join_all(pins)).await
    }

    /// Adds what `statement` refers to, directly or through views. Unknown names are left for planning to report.
    fn reach(&self, statement: &Statement, visible: usize, reached: &mut BTreeSet<Resolved>) {
        for meaning in time_travel::versions_in(statement).iter().filter_map(|name| self.resolve_name(name, visible)) {
            if reached.insert(meaning.clone())
                && let Resolved::View(index) = meaning
            {
                self.reach(&self.declarations[index].statement, index, reached);
            }
        }
    }

    fn resolve_name(&self, name: &TableReference, visible: usize) -> Option<Resolved> {
        if let Some((own, as_of)) = time_travel::split(name) {
            return Some(Resolved::Older(self.resolve_name(&own, visible)?.into(), as_of));
        }
        match self.meaning_of(name, visible) {
            Some(index) => Some(self.declared(index)),
            None if name.schema() == Some("information_schema") => {
                Some(Resolved::InformationSchema(name.table().into()))
            }
            None if system_jobs::is_named(name) => Some(Resolved::SystemJobs),
            None if name.schema().is_some() || !is_path(name.table()) => None,
            None if self.is_in_catalog(visible) => Some(Resolved::CatalogPath(name.table().into())),
            None => Some(Resolved::Path(name.table().into())),
        }
    }

    /// The latest declaration of a name among the first `visible`. One with IF NOT EXISTS hides no other.
    fn declaration_of(&self, name: &TableReference, visible: usize) -> Option<usize> {
        let wanted = in_full(name);
        let namesakes = (0..visible).filter(|&index| in_full(&self.declarations[index].name) == wanted);
        namesakes.reduce(|earlier, later| match &self.declarations[later].statement {
            Statement::CreateExternalTable(table) if table.if_not_exists && !self.declarations[earlier].is_stored => {
                earlier
            }
            _ => later,
        })
    }

    /// The declaration that a name means in the statement at `position`. As in other engines, a view reads what has
    /// replaced its table. It may still be built on an earlier view of its own name.
    fn meaning_of(&self, name: &TableReference, position: usize) -> Option<usize> {
        if self.declarations.get(position).is_some_and(|own| own.is_stored) {
            return self.declaration_of(name, self.catalog.declarations.len());
        }
        let then = self.declaration_of(name, position)?;
        match self.declarations.get(position) {
            Some(own) if in_full(&own.name) == in_full(name) => Some(then),
            _ if self.is_in_catalog(position) => self.declaration_of(name, self.catalog.declarations.len()),
            _ => self.declaration_of(name, self.declarations.len()),
        }
    }

    /// DataFusion takes two scans for equal if their tables have one name. So a table whose name may also mean another
    /// is scanned under a name of its own.
    fn unique_name(&self, name: &TableReference, meaning: &Resolved) -> Option<String> {
        match *meaning {
            Resolved::Table(index) => {
                let is_namesake = |other: &&&Declaration| in_full(&other.name) == in_full(name);
                let earlier = self.declarations[..index].iter().filter(is_namesake).count();
                (earlier > 0 || is_path(name.table())).then(|| format!("{name} ({})", earlier + 1))
            }
            Resolved::CatalogPath(_) | Resolved::SystemJobs => Some(meaning.key()),
            Resolved::Older(ref table, ref as_of) => {
                let (own, _) = time_travel::split(name)?;
                let (option, value) = as_of.as_option();
                Some(format!("{} ({option} {value})", self.unique_name(&own, table).unwrap_or(own.to_string())))
            }
            _ => None,
        }
    }

    fn declared(&self, index: usize) -> Resolved {
        match self.declarations[index].statement {
            Statement::CreateExternalTable(_) => Resolved::Table(index),
            _ => Resolved::View(index),
        }
    }

    fn is_in_catalog(&self, index: usize) -> bool {
        index < self.catalog.declarations.len()
    }

    /// Finds the mistakes in declarations of tables that need no I/O to find.
    pub fn check_tables(&self) -> Result<()> {
        let mut tables = (0..self.declarations.len()).filter(|&index| self.declared(index) == Resolved::Table(index));
        tables.try_for_each(|index| self.definition(index, None).map(drop))
    }

    /// Refuses an option or a URL's setting that we do not know, even if the query does not use its table. It may be a key,
    /// and a script that is accepted is stored, and shown to all users.
    pub fn refuse_foreign_settings(&self, folder: Option<&Path>) -> Result<()> {
        for index in self.catalog.declarations.len()..self.declarations.len() {
            if let Statement::CreateExternalTable(table) = &self.declarations[index].statement
                && (!table.options.is_empty() || table.locations.iter().any(|it| it.contains(['?', '@', ';'])))
            {
                self.definition(index, folder)?.check()?;
            }
        }
        Ok(())
    }

    /// `COPY ... TO t` writes the folder `t`. That is refused if `t` is also the name of something else.
    pub fn refuse_copy_to_name(&self, folder: Option<&Path>) -> Result<()> {
        let query = self.script.query()?;
        let Some(Output { target: Target::Location(location, Some(name)), .. }) = &query.output else { return Ok(()) };
        let advice = match self.resolve_name(name, self.declarations.len()) {
            Some(Resolved::Table(index)) => match self.definition(index, folder)?.locations.join(", ") {
                own if Path::new(&own) == Path::new(&locate(location, folder)) => return Ok(()),
                own => format!("a table: write TO '{own}' for that table, or"),
            },
            Some(Resolved::View(_)) => "a view: write".into(),
            _ => return Ok(()),
        };
        let message = format!("COPY writes to a location, but {name} names {advice} TO './{location}' for a folder");
        Err(self.script.source.error_at(query.place, message))
    }

    /// Where the script writes, unless it writes nothing or defines something in the warehouse.
    pub fn output_location(&self, folder: Option<&Path>) -> Result<Option<String>> {
        match self.script.query()?.output.as_ref().map(|output| &output.target) {
            None | Some(Target::Catalog(..)) => Ok(None),
            Some(Target::Location(location, _)) => Ok(Some(locate(location, folder))),
            Some(Target::Table(name)) => self.location_of(name, folder).map(Some),
        }
    }

    /// The location of a table that is to be changed.
    pub fn location_of(&self, name: &TableReference, folder: Option<&Path>) -> Result<String> {
        let problem = match self.resolve_name(name, self.declarations.len()) {
            Some(Resolved::Table(index)) => match self.definition(index, folder)? {
                table if table.format != Format::Delta => {
                    format!("{name} is not a Delta table, so it cannot be changed")
                }
                table if !table.options.is_empty() => format!("{name} is an older version, so it cannot be changed"),
                table => match table.locations.iter().map(|it| expand_braces(it)).flatten_ok().exactly_one() {
                    Ok(location) => return Ok(location?),
                    Err(_) => "a Delta table has one location".into(),
                },
            },
            Some(Resolved::Path(location)) => return Ok(locate(&location, folder)),
            Some(_) => format!("{name} is a view, so it cannot be changed"),
            None => {
                let unknown =
                    self.script.source.error_at(self.script.query()?.place, format!("there is no table named {name}"));
                return Err(unknown.with_code(Code::UnknownTable));
            }
        };
        Err(self.script.source.error_at(self.script.query()?.place, problem))
    }

    fn definition(&self, index: usize, folder: Option<&Path>) -> Result<Definition> {
        let Declaration { statement, place, .. } = self.declarations[index];
        let (script, folder) = if self.is_in_catalog(index) { (self.catalog, None) } else { (self.script, folder) };
        let plan = self.for_statement(index, &Pinned::new()).plan(statement);
        let LogicalPlan::Ddl(DdlStatement::CreateExternalTable(table)) =
            plan.map_err(|error| diagnose(&error, &script.source, *place))?
        else {
            unreachable!("only tables have definitions");
        };
        Ok(Definition {
            locations: table.locations.iter().map(|location| locate_input(location, folder)).collect::<Result<_>>()?,
            format: table.file_type.parse().map_err(|error| script.source.error_at(*place, error))?,
            schema: (!table.schema.fields().is_empty()).then(|| table.schema.inner().clone()),
            partition_columns: table.table_partition_cols.iter().map(|name| column_name(name)).collect(),
            options: table.options.into_iter().collect(),
        })
    }

    /// The script's query, not yet optimized.
    pub fn plan_query(&self, tables: &Pinned) -> Result<LogicalPlan> {
        let view = self.for_statement(self.declarations.len(), tables);
        let plan = match &self.script.query()?.kind {
            QueryKind::Rows(query) => view.plan(query),
            QueryKind::Columns(query) => view.plan(query).and_then(|plan| {
                let columns = information_schema::columns_of_whole_table(&plan);
                information_schema::describe(&*columns.map_or_else(|| self.schema_of(plan), Ok)?)
            }),
        };
        // SELECT INTO and its like are queries to the parser.
        let only_reads = SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
        let plan = plan
            .and_then(|plan| only_reads.verify_plan(&plan).and_then(|()| unnamed_subqueries::hide_added_names(plan)));
        let plan =
            if self.calls_for_file_names() { plan.and_then(|it| file_names::as_columns(it, tables)) } else { plan };
        let plan = plan.map_err(|error| self.diagnose(&error))?;
        let Some(output @ Output { target: Target::Table(name), .. }) = &self.script.query()?.output else {
            return Ok(plan);
        };
        let declared = self.declared_columns(name)?;
        let columns = |key: &str| TargetColumns::new(own_columns(&tables[key]), declared.as_deref());
        let plan = match output {
            Output { assignment: Some(assignment), .. } => columns(TARGET).and_then(|it| assignment.apply(plan, &it)),
            Output { intent: Some(Intent::Edit(actions)), .. } => columns(edits::TARGET).and_then(|columns| {
                let (edits, clauses) = actions.bind(plan, &columns)?;
                self.clauses.get_or_init(|| clauses);
                Ok(edits)
            }),
            _ => Ok(plan),
        };
        plan.map_err(|error| self.diagnose(&error))
    }

    fn declared_columns(&self, table: &TableReference) -> Result<Option<SchemaRef>> {
        match self.resolve_name(table, self.declarations.len()) {
            Some(Resolved::Table(index)) => Ok(self.definition(index, None)?.schema),
            _ => Ok(None),
        }
    }

    pub fn is_copy(&self) -> bool {
        self.script.query.as_ref().is_some_and(|query| query.output.is_some())
    }

    /// Whether it writes a table or Parquet files, which note the text that was inferred.
    pub fn stores_notes(&self) -> bool {
        let output = self.script.query.as_ref().and_then(|query| query.output.as_ref());
        output.is_some_and(|it| it.export.is_none_or(|export| export.format == Format::Parquet))
    }

    /// A plan's types are final only once they have been coerced.
    pub fn schema_of(&self, plan: LogicalPlan) -> DataFusionResult<SchemaRef> {
        Ok(optimizer::analyze(plan, self.state)?.schema().inner().clone())
    }

    pub fn diagnose(&self, error: &DataFusionError) -> Error {
        diagnose(error, &self.script.source, self.script.query.as_ref().map_or(SourceSpan::START, |query| query.place))
    }

    /// The tables and views that a query would see, by name.
    pub fn list(&self, tables: &Pinned) -> Vec<Listing> {
        self.for_statement(self.declarations.len(), tables).list()
    }

    /// The macros that the declaration at `index`, or the query, can call.
    fn macros_for(&self, index: usize) -> Macros<'_> {
        let own = if self.is_in_catalog(index) { &[][..] } else { &self.script.macros };
        Macros::new(&self.catalog.macros, own, self.dialect_at(index), self.unchosen)
    }

    /// The rules for the declaration at `index`, or for the query.
    fn dialect_at(&self, index: usize) -> Dialect {
        match self.declarations.get(index).map_or(self.script.dialect, |it| it.dialect) {
            Dialect::Unchosen => self.unchosen,
            chosen => chosen,
        }
    }

    fn for_statement(&'a self, visible: usize, tables: &'a Pinned) -> StatementScope<'a> {
        StatementScope { scope: self, visible, tables, open_views: Vec::new(), is_under_released: false }
    }
}

/// The scope as one statement sees it.
struct StatementScope<'a> {
    scope: &'a Scope<'a>,
    visible: usize,
    tables: &'a Pinned,
    /// The views through which the query has come to this statement.
    open_views: Vec<usize>,
    /// Whether that query, or one of those views, has the rules of 0.1.0.
    is_under_released: bool,
}

impl StatementScope<'_> {
    fn plan(&self, statement: &Statement) -> DataFusionResult<LogicalPlan> {
        let mut statement = statement.clone();
        let has_older_zone = self.scope.macros_for(self.visible).has_older_zone(&mut statement);
        self.rewrite(&mut statement, &self.scope.labels)?;
        let is_released = self.scope.dialect_at(self.visible) == Dialect::Released;
        if let (Statement::Statement(sql), false) = (&mut statement, is_released) {
            constants_in_syntax::as_decimals(sql);
            if constants_in_syntax::has_decimal(sql) {
                self.scope.has_decimal_constant.get_or_init(|| ());
            }
        }
        let options = ParserOptions::from(&self.options().sql_parser).with_collect_spans(true);
        let plan = SqlToRel::new_with_options(self, options).statement_to_plan(statement)?;
        let is_marked = is_released || self.is_under_released;
        let plan = if is_marked { constants::mark_meetings(plan, is_released)? } else { plan };
        if self.scope.dialect_at(self.visible) != Dialect::Two || has_older_zone {
            changed_zones::refuse(&plan, has_older_zone, self.scope.state)?;
        }
        Ok(plan)
    }

    /// Returns the names of the statement's columns.
    fn rewrite(&self, statement: &mut Statement, labels: &desugar::Labels) -> DataFusionResult<Vec<String>> {
        let has_lambdas = lambdas::syntax::restore(statement)?;
        self.scope.macros_for(self.visible).expand(statement)?;
        let names = desugar::rewrite(statement, self, labels)?;
        if let (Statement::Statement(sql), true) = (statement, has_lambdas) {
            lambdas::syntax::name_variables(sql)?;
        }
        Ok(names)
    }

    fn plan_view(&self, index: usize) -> DataFusionResult<LogicalPlan> {
        match self.in_view(index, |inside, view| inside.plan(view))? {
            LogicalPlan::Ddl(DdlStatement::CreateView(view)) => {
                refuse_units_after_dates(&view.input, &self.scope.declarations[index].doubtful_units)?;
                Ok(Arc::unwrap_or_clone(view.input))
            }
            _ => unreachable!("only views are planned as views"),
        }
    }

    /// Calls `step` with a view's statement, and the scope as that sees it.
    fn in_view<T>(
        &self,
        index: usize,
        step: impl FnOnce(&StatementScope, &Statement) -> DataFusionResult<T>,
    ) -> DataFusionResult<T> {
        let Declaration { name, statement, is_stored, .. } = self.scope.declarations[index];
        if self.open_views.contains(&index) {
            return plan_err!("the view {name} reads itself, through another view; give it another name");
        }
        let open_views = [&self.open_views[..], &[index]].concat();
        let is_under_released = self.is_under_released || self.scope.dialect_at(self.visible) == Dialect::Released;
        match step(&StatementScope { visible: index, open_views, is_under_released, ..*self }, statement) {
            // The error's positions are in the catalog's file, which the script's author does not have.
            Err(error) if self.scope.is_in_catalog(index) => {
                let whose = if *is_stored { "warehouse" } else { "catalog" };
                plan_err!("the {whose}'s view {name} is broken: {}", error.find_root().message())
            }
            outcome => outcome,
        }
    }

    fn list(&self) -> Vec<Listing> {
        let mut listings =
            BTreeMap::from_iter(self.scope.catalog.listings.iter().map(|it| (it.name.clone(), it.clone())));
        for (index, declaration) in self.scope.declarations[..self.visible].iter().enumerate() {
            if declaration.is_stored || self.scope.declaration_of(&declaration.name, self.visible) != Some(index) {
                continue;
            }
            let meaning = self.scope.declared(index);
            let is_view = meaning == Resolved::View(index);
            let schema = match is_view {
                true => self.plan_view(index).and_then(|plan| self.scope.schema_of(plan)).ok(),
                false => self.tables.get(&meaning.key()).map(|table| table.declared_schema()),
            };
            let name = in_full(&declaration.name);
            listings.insert(name.clone(), Listing { name, is_view, schema });
        }
        listings.into_values().collect()
    }
}

impl desugar::Declared for StatementScope<'_> {
    fn dialect(&self) -> Dialect {
        self.scope.dialect_at(self.visible)
    }

    /// A view is not planned for this, since that would double the work at each level of views.
    fn column_names(&self, table: &ObjectName) -> DataFusionResult<Vec<String>> {
        let name = object_name_to_table_reference(table.clone(), true)?;
        let Some(Resolved::View(index)) = self.scope.resolve_name(&name, self.visible) else {
            let schema = self.get_table_source(name).map(|table| table.schema());
            return Ok(schema.iter().flat_map(|schema| schema.fields()).map(|field| field.name().clone()).collect());
        };
        if let Some(known) = self.scope.view_columns[index].get() {
            return Ok(known.clone());
        }
        let names = self.in_view(index, |inside, view| inside.rewrite(&mut view.clone(), &Default::default()))?;
        Ok(self.scope.view_columns[index].get_or_init(|| names).clone())
    }

    /// The answer is kept, since planning the views below again would double the work at each level.
    fn field_names(&self, number: usize, query: Query) -> FieldNames {
        let (key, known) =
            ((self.visible, number), || self.scope.unnested_fields.lock().expect("nothing panics with it"));
        if let Some(names) = known().get(&key) {
            return names.clone();
        }
        let planner = SqlToRel::new_with_options(self, ParserOptions::from(&self.options().sql_parser));
        let plan = planner.sql_statement_to_plan(Sql::Query(query.into())).ok();
        let names = match plan.as_ref().map(|plan| &plan.schema().fields()[..]) {
            Some([column]) if let DataType::Struct(fields) = column.data_type() => {
                Some(fields.iter().map(|field| field.name().clone()).collect())
            }
            _ => None,
        };
        known().insert(key, names.clone());
        names
    }
}

impl ContextProvider for StatementScope<'_> {
    fn get_table_source(&self, name: TableReference) -> DataFusionResult<Arc<dyn TableSource>> {
        if let Some(table) = self.tables.get(edits::TARGET).filter(|_| name.table() == edits::TARGET) {
            return Ok(Arc::new(PinnedTable(table.clone())));
        }
        if let Some(frame) = self.scope.script.frames.get(name.table())
            && !self.scope.is_in_catalog(self.visible)
        {
            return Ok(Arc::new(PinnedTable(frame.clone())));
        }
        if let Some((own, _)) = time_travel::split(&name) {
            match self.scope.resolve_name(&own, self.visible) {
                Some(table) if table.has_files() => {}
                // This says that there is no such table, unless it is a data frame.
                None if let Err(unknown) = self.get_table_source(own.clone()) => return Err(unknown),
                _ => return plan_err!("{own} takes no AS OF: only a Delta table has versions"),
            }
        }
        let meaning = self.scope.resolve_name(&name, self.visible);
        let plan = match &meaning {
            Some(Resolved::View(index)) => self.plan_view(*index)?,
            Some(Resolved::InformationSchema(table)) => {
                information_schema::table(table, &self.scope.catalog.schemas, &self.list())?
            }
            _ => match meaning.as_ref().and_then(|meaning| Some((meaning, self.tables.get(&meaning.key())?))) {
                Some((meaning, table)) => {
                    let table = Arc::new(PinnedTable(table.clone()));
                    return match self.scope.unique_name(&name, meaning) {
                        Some(unique) => scanned_as(unique, table),
                        None => Ok(table),
                    };
                }
                None => {
                    let known = self.scope.declarations[..self.visible].iter().map(|known| known.name.table());
                    let stored =
                        self.scope.catalog.listings.iter().filter(|it| it.name.schema == in_full(&name).schema);
                    let known = known.chain(stored.map(|known| &*known.name.table));
                    let hint = match suggest(name.table(), known) {
                        hint if !hint.is_empty() && name.schema().is_none() => hint,
                        _ => format!("; to read a file or folder, write './{name}'"),
                    };
                    return coded_err(Code::UnknownTable, format!("there is no table named {name}{hint}"));
                }
            },
        };
        Ok(provider_as_source(Arc::new(ViewTable::new(plan, None))))
    }

    fn get_table_function_source(&self, name: &str, arguments: Vec<Expr>) -> DataFusionResult<Arc<dyn TableSource>> {
        // DataFusion passes the name as it was written.
        let (state, name) = (self.scope.state, name.to_lowercase());
        let Some(function) = state.table_functions().get(&name) else {
            return plan_err!("there is no table function named {name}; to read a file, write FROM 'its/path'");
        };
        let arguments = series_arguments::evaluate(arguments, state)?;
        let rows = function.create_table_provider_with_args(TableFunctionArgs::new(&arguments, state))?;
        // The name must differ wherever the rows do: see `unique_name`.
        scanned_as(format!("{name}({})", arguments.iter().join(", ")), provider_as_source(rows))
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> DataFusionResult<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(name, schema))))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        fn planners(dialect: Dialect) -> Vec<Arc<dyn ExprPlanner>> {
            let ours: [Arc<dyn ExprPlanner>; _] = [
                Arc::new(desugar::FieldOrOuterColumn),
                Arc::new(unnested_structs::RefuseMarked),
                Arc::new(ambiguous_call_names::SpellOut),
                Arc::new(subscripts::AsWritten),
                Arc::new(Division(dialect)),
                Arc::new(Typing),
            ];
            [&ours, reweave_functions::session_state().expr_planners()].concat()
        }
        static PLANNERS: LazyLock<HashMap<Dialect, Vec<Arc<dyn ExprPlanner>>>> =
            LazyLock::new(|| [Dialect::Released, Dialect::Unchosen, Dialect::Two].map(|it| (it, planners(it))).into());
        &PLANNERS[&self.scope.dialect_at(self.visible)]
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        static PLANNERS: LazyLock<[Arc<dyn RelationPlanner>; 1]> =
            LazyLock::new(|| [Arc::new(unique_keys::ForgetInBrackets)]);
        &*PLANNERS
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(Typing))
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        self.scope.state.scalar_functions().get(name).cloned().map(fixes::for_planning)
    }

    fn get_higher_order_meta(&self, name: &str) -> Option<Arc<HigherOrderUDF>> {
        self.scope.state.higher_order_functions().get(name).cloned()
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        self.scope.state.aggregate_functions().get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.scope.state.window_functions().get(name).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        self.scope.state.config_options()
    }

    fn udf_names(&self) -> Vec<String> {
        self.scope.state.scalar_functions().keys().cloned().collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        self.scope.state.higher_order_functions().keys().cloned().collect()
    }

    fn udaf_names(&self) -> Vec<String> {
        self.scope.state.aggregate_functions().keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        self.scope.state.window_functions().keys().cloned().collect()
    }
}
