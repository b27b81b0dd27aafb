//! What one script needs of the warehouse, as of one version of its catalog. It is kept with the job, so that a successor plans
//! the same query whatever has been dropped since.
//!
//! The warehouse is asked only for names that neither the script nor `--catalog` declares, and that no built-in function has. So
//! nothing that a user stores changes what others' scripts mean, and a script that needs no warehouse does not wait for one.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::TableReference;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{Expr, FunctionArguments, Statement as Sql, VisitMut};
use reweave_storage::{Stores, show_location};
use reweave_warehouse::{Entry, Key, Kind, Read, Snapshot};
use serde::{Deserialize, Serialize};

use super::browse::Wanted;
use super::{key_of, literal, spelled};
use crate::information_schema::{COLUMNS, Listing};
use crate::limits::lifted_for;
use crate::script::{QueryKind, Script, Target, parse_text};
use crate::source::Source;
use crate::syntax::{each_expression, name_of_call, tables_in};
use crate::{Catalog, Dialect, Error, Result};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Excerpt {
    /// A CREATE for each entry that the script reaches.
    pub(super) declarations: Vec<(String, Dialect)>,
    /// For `information_schema`, and to suggest a name.
    listings: Vec<Listing>,
    schemas: Vec<String>,
    /// The query that runs in place of the last statement's own.
    pub query: Option<String>,
}

/// What a script uses and does not declare.
pub(super) struct Reached {
    /// It lacks its listing.
    pub excerpt: Excerpt,
    /// What that would have to hold.
    listing: Option<Wanted>,
    pub from_catalog: BTreeSet<Key>,
    /// The names that the warehouse was asked for.
    pub sought: BTreeSet<Key>,
}

/// One question's access to the warehouse. It reads the catalog once at most.
pub struct Reader<'a> {
    pub catalog: &'a Catalog,
    pub stores: &'a Stores,
    pub(super) snapshot: Option<Snapshot>,
}

impl<'a> Reader<'a> {
    pub fn new(catalog: &'a Catalog, stores: &'a Stores) -> Self {
        Reader { catalog, stores, snapshot: None }
    }

    pub fn read(&self) -> Read<'a> {
        Read::new(&self.catalog.user, self.catalog.warehouse.as_deref(), self.snapshot.clone(), self.stores)
    }

    /// There is none without a warehouse.
    pub async fn snapshot(&mut self) -> Result<Option<Snapshot>> {
        if let (None, Some(warehouse)) = (&self.snapshot, &self.catalog.warehouse) {
            self.snapshot = Some(lifted_for(warehouse.read(self.stores)).await?);
        }
        Ok(self.snapshot.clone())
    }

    pub async fn excerpt_for(&mut self, script: &Script) -> Result<Excerpt> {
        if self.catalog.warehouse.is_none() {
            return Ok(Excerpt::default());
        }
        let Reached { mut excerpt, listing, .. } = self.declarations_for(script).await?;
        if let Some(wanted) = listing {
            (excerpt.schemas, excerpt.listings) = self.list(&wanted).await?;
        }
        Ok(excerpt)
    }

    pub(super) async fn declarations_for(&mut self, script: &Script) -> Result<Reached> {
        let (mut excerpt, mut from_catalog) = (Excerpt::default(), BTreeSet::new());
        let (mut mentions, in_catalog) = (Mentions::of(script), declared_in(&self.catalog.script));
        let mut wanted: Vec<Key> = mentions.keys().difference(&declared_in(script)).cloned().collect();
        // The script's own view or function may be built on the one whose name it takes.
        let is_own_table = |key: &Key| {
            let mut namesakes = script.declarations.iter().filter(|it| key_of(&it.name).as_ref() == Some(key));
            namesakes.any(|it| matches!(&it.statement, Statement::CreateExternalTable(table) if !table.if_not_exists))
        };
        from_catalog.extend(mentions.keys().into_iter().filter(|key| in_catalog.contains(key) && !is_own_table(key)));
        let mut sought = BTreeSet::new();
        let mut lacks_table = false;
        while let Some(key) = wanted.pop() {
            if in_catalog.contains(&key) {
                from_catalog.insert(key);
                continue;
            }
            if matches!(&key, Key::Function(name) if is_built_in(name) && !was_built_in_later(name))
                || !sought.insert(key.clone())
            {
                continue;
            }
            let Some(snapshot) = self.snapshot().await? else { continue };
            let Some(entry) = snapshot.get(&key)? else {
                lacks_table |= matches!(key, Key::Relation(..));
                continue;
            };
            let text = declaration(&key, &entry, &snapshot)?;
            let further = Mentions::of(&Script::parse_declarations(Source::new(text.clone()))?);
            wanted.extend(further.keys());
            mentions.tables.extend(further.tables);
            excerpt.declarations.push((text, entry.dialect.unwrap_or(Dialect::Released)));
        }
        mentions.tables.retain(|table| table.schema() == Some("information_schema"));
        let with_columns = mentions.tables.iter().any(|table| table.table() == COLUMNS);
        let listing = match mentions.tables.len() {
            0 => lacks_table.then(Wanted::default),
            1 => Some(Wanted { with_columns, ..Wanted::by(script) }),
            _ => Some(Wanted { with_columns, ..Wanted::default() }),
        };
        Ok(Reached { excerpt, listing, from_catalog, sought })
    }
}

impl Excerpt {
    /// Puts its query into the script, and returns all that is declared before the script: `--catalog`, and then its own part.
    pub fn apply(&self, catalog: &Arc<Script>, script: &mut Script) -> Result<Arc<Script>> {
        if let Some((query, text)) = script.query.as_mut().zip(self.query.as_ref()) {
            query.kind = QueryKind::Rows(parse_text(text).map_err(|error| Error::BadScript(error.message().into()))?);
        }
        if self.declarations.is_empty() && self.listings.is_empty() && self.schemas.is_empty() {
            return Ok(catalog.clone());
        }
        let mut all = Script {
            source: catalog.source.clone(),
            declarations: catalog.declarations.clone(),
            macros: catalog.macros.clone(),
            listings: self.listings.clone(),
            schemas: self.schemas.clone(),
            ..Script::default()
        };
        for (text, dialect) in &self.declarations {
            let mut stored = Script::parse_declarations(Source::new(text.clone()))?.in_dialect(*dialect);
            stored.declarations.iter_mut().for_each(|declaration| declaration.is_stored = true);
            all.declarations.extend(stored.declarations);
            all.macros.extend(stored.macros);
        }
        Ok(Arc::new(all))
    }
}

pub(super) fn declaration(key: &Key, entry: &Entry, snapshot: &Snapshot) -> Result<String> {
    let kind = if entry.kind == Kind::Table { "EXTERNAL TABLE".into() } else { entry.kind.to_string().to_uppercase() };
    let rest = match snapshot.location_of(entry)? {
        Some(location) => format!("STORED AS DELTA LOCATION {}", literal(&show_location(&location))),
        None if let Some(((clauses, _), location)) = entry.files().zip(snapshot.registered_location(entry)) => {
            format!("{clauses} LOCATION {}", literal(&location))
        }
        None => entry.sql.clone().unwrap_or_default(),
    };
    Ok(format!("CREATE {kind} {} {rest}", spelled(key)))
}

/// Whether no new function may have the name. One that 31fb1c37 has stored is called wherever the word is no part of SQL.
pub(super) fn is_reserved(function: &str) -> bool {
    is_built_in(function) || matches!(function, "cube" | "rollup" | "user")
}

/// A function that an earlier release stored under such a name keeps it, and its answers. To ask the warehouse for every built-in
/// name would make every query depend on it.
pub(super) fn was_built_in_later(function: &str) -> bool {
    const NAMES: &str = "printf regexp_extract_all strptime time_bucket to_json try_strptime typeof \
                         constant_key digest_of_value held_by_double meets_as_double of_one_sort";
    NAMES.split(' ').any(|name| name == function)
}

fn is_built_in(function: &str) -> bool {
    /// These are no functions, but in some places the parser makes calls of them.
    const WORDS: &str = "current_catalog current_user session_user unnest unnest_outer";
    static NAMES: std::sync::LazyLock<BTreeSet<String>> = std::sync::LazyLock::new(|| {
        let state = reweave_functions::session_state();
        let of_rows = state.scalar_functions().keys().chain(state.higher_order_functions().keys());
        of_rows.chain(state.aggregate_functions().keys()).chain(state.window_functions().keys()).cloned().collect()
    });
    NAMES.contains(function) || WORDS.split(' ').any(|word| word == function)
}

pub fn declared_in(script: &Script) -> BTreeSet<Key> {
    let functions = script.macros.iter().map(|function| Key::Function(function.name.clone()));
    script.declarations.iter().filter_map(|declared| key_of(&declared.name)).chain(functions).collect()
}

/// The tables, views and functions that a script's statements name.
#[derive(Default)]
pub struct Mentions {
    pub tables: Vec<TableReference>,
    functions: BTreeSet<String>,
}

impl Mentions {
    pub fn of(script: &Script) -> Self {
        let mut mentions = Mentions::default();
        let views = script.declarations.iter().filter_map(|declaration| match &declaration.statement {
            Statement::Statement(sql) if let Sql::CreateView(view) = &**sql => {
                Some(Statement::Statement(Sql::Query(view.query.clone()).into()))
            }
            _ => None,
        });
        for mut statement in views.chain(script.query.iter().flat_map(|query| query.kind.statements()).cloned()) {
            mentions.tables.extend(tables_in(&statement));
            if let Statement::Statement(sql) = &mut statement {
                mentions.add_calls(sql);
            }
        }
        script.macros.iter().for_each(|function| mentions.add_calls(&mut function.body.clone()));
        if let Some(Target::Table(table) | Target::Location(_, Some(table))) =
            script.query.as_ref().and_then(|it| it.output.as_ref()).map(|it| &it.target)
        {
            mentions.tables.push(table.clone());
        }
        mentions
    }

    fn add_calls(&mut self, tree: &mut impl VisitMut) {
        each_expression(tree, |part| {
            if let Expr::Function(call) = part
                && call.args != FunctionArguments::None
            {
                self.functions.insert(name_of_call(call));
            }
        });
    }

    pub fn keys(&self) -> BTreeSet<Key> {
        self.tables.iter().filter_map(key_of).chain(self.functions.iter().cloned().map(Key::Function)).collect()
    }

    /// Why what has these mentions would mean something else to other scripts than to this one.
    pub fn tie_to(&self, script: &Script) -> Option<String> {
        let is_relative = |path: &str| crate::scope::is_path(path) && !path.starts_with('/') && !path.contains("://");
        let relative = self.tables.iter().find(|table| table.schema().is_none() && is_relative(table.table()));
        let own = self.keys().intersection(&declared_in(script)).next().cloned();
        let own = own.map(|key| format!("it uses {key}, which only this script or session declares"));
        own.or(relative.map(|path| format!("it reads '{}', which is a relative path", path.table())))
    }
}
