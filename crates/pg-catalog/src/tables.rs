//! The catalog's tables. A number of a schema or a table is a hash of its name, so it outlasts a restart.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::arrow::array::RecordBatch;
use datafusion::common::{Result, ScalarValue};
use datafusion::sql::sqlparser::keywords::{RESERVED_FOR_COLUMN_ALIAS, RESERVED_FOR_TABLE_ALIAS};
use reweave_sql::{DEFAULT_CATALOG, DEFAULT_SCHEMA, Listing};

use crate::Inquirer;
use crate::types::{self, Type};

/// The number of the schema `pg_catalog`, and the least of anything that a user makes.
const CATALOG_OID: i64 = 11;
const FIRST_OID: u32 = 16_384;

/// Each table's columns, with the kind of each after a colon: `s`mallint, `i`nteger, `o`id, `b`oolean, or else text. A row may
/// leave out the last ones, which then have the value after `=`, or NULL.
const TABLES: &[(&str, &str)] = &[
    (
        "pg_attribute",
        "attrelid:o attname atttypid:o attlen:s attnum:s atttypmod:i attnotnull:b attisdropped:b=false \
         atthasdef:b=false attidentity= attgenerated= attcollation:o=0 attacl",
    ),
    (
        "pg_class",
        "oid:o relname relnamespace:o relkind relpersistence=p relhasindex:b=false relispartition:b=false \
         reltablespace:o=0 relam:o=0 relowner:o relacl",
    ),
    ("pg_database", "datname oid:o=16384 datallowconn:b=true datistemplate:b=false encoding:i=6"),
    ("pg_get_keywords", "word"),
    ("pg_namespace", "oid:o nspname nspowner:o nspacl"),
    ("pg_settings", "name setting"),
    (
        "pg_type",
        "oid:o typname typlen:s typelem:o typarray:o typinput typnamespace:o=11 typtype=b typdelim=, typrelid:o=0 \
         typbasetype:o=0 typtypmod:i=-1 typnotnull:b=false typisdefined:b=true typdefault",
    ),
];

/// These never have rows. A query that needs one of their rows is not planned, so few of their columns are wanted.
const EMPTY_TABLES: &[(&str, &str)] = &[
    ("pg_am", "oid:o amname"),
    ("pg_attrdef", "oid:o adrelid:o adnum:s adbin"),
    ("pg_constraint", "oid:o conname conrelid:o contype"),
    ("pg_description", "objoid:o classoid:o objsubid:i description"),
    ("pg_enum", "oid:o enumtypid:o enumlabel"),
    ("pg_index", "indexrelid:o indrelid:o indisprimary:b"),
    ("pg_inherits", "inhrelid:o inhparent:o"),
    ("pg_proc", "oid:o proname pronamespace:o"),
    ("pg_roles", "oid:o rolname"),
];

pub fn exists(table: &str) -> bool {
    columns_of(table).is_some()
}

pub fn is_empty(table: &str) -> bool {
    EMPTY_TABLES.iter().any(|it| it.0 == table)
}

/// Whether its rows come from the warehouse.
pub fn lists(table: &str) -> bool {
    matches!(table, "pg_namespace" | "pg_class" | "pg_attribute")
}

fn columns_of(table: &str) -> Option<&'static str> {
    TABLES.iter().chain(EMPTY_TABLES).find(|it| it.0 == table).map(|it| it.1)
}

pub struct Contents<'a> {
    pub inquirer: &'a Inquirer,
    /// The schemas of the search path that exist.
    pub path: Vec<String>,
    schemas: BTreeMap<&'a str, i64>,
    /// By schema and name, with whether each is a view.
    relations: BTreeMap<(&'a str, &'a str), (i64, bool)>,
    with_columns: &'a [Listing],
}

macro_rules! row {
    ($($value:expr),*) => { vec![$(ScalarValue::from($value)),*] };
}

impl<'a> Contents<'a> {
    pub fn new(inquirer: &'a Inquirer, stored: &'a [String], all: &'a [Listing], with_columns: &'a [Listing]) -> Self {
        let mut taken = BTreeSet::new();
        let mut number = |name: String| {
            let hashes = (0..).map(|seed| twox_hash::XxHash32::oneshot(seed, name.as_bytes()) >> 1);
            i64::from(hashes.into_iter().find(|&it| it > FIRST_OID && taken.insert(it)).expect("the seeds do not end"))
        };
        let ours = || all.iter().filter(|it| &*it.name.catalog == DEFAULT_CATALOG);
        let names = ours().map(|it| &*it.name.schema).chain(stored.iter().map(|it| &**it)).chain([DEFAULT_SCHEMA]);
        let schemas = BTreeSet::from_iter(names).into_iter().map(|name| (name, number(name.into())));
        let schemas = schemas.chain([("pg_catalog", CATALOG_OID)]).collect();
        let relations =
            ours().map(|it| ((&*it.name.schema, &*it.name.table), (number(it.name.to_string()), it.is_view)));
        let (relations, path) = (relations.collect(), inquirer.path.existing(stored, all));
        Contents { inquirer, path, schemas, relations, with_columns }
    }

    /// The number of one of the catalog's own tables.
    pub fn oid_of_own(table: &str) -> Option<usize> {
        TABLES.iter().chain(EMPTY_TABLES).position(|it| it.0 == table).map(|at| 10_000 + at)
    }

    pub fn table(&self, name: &str) -> Result<Option<RecordBatch>> {
        let Some(columns) = columns_of(name) else { return Ok(None) };
        let rows = self.rows(name);
        let columns = columns.split_whitespace().enumerate().map(|(at, column)| {
            let (column, usual) = column.split_once('=').map_or((column, None), |(it, usual)| (it, Some(usual)));
            let (name, kind) = column.split_once(':').unwrap_or((column, ""));
            let example = match kind {
                "s" => ScalarValue::from(0_i16),
                "i" => 0_i32.into(),
                "o" => 0_i64.into(),
                "b" => false.into(),
                _ => "".into(),
            };
            let usual = ScalarValue::from(usual).cast_to(&example.data_type())?;
            let values = rows.iter().map(|row| row.get(at).unwrap_or(&usual).clone());
            Ok((name, ScalarValue::iter_to_array([example].into_iter().chain(values))?.slice(1, rows.len()), true))
        });
        Ok(Some(RecordBatch::try_from_iter_with_nullable(columns.collect::<Result<Vec<_>>>()?)?))
    }

    fn rows(&self, table: &str) -> Vec<Vec<ScalarValue>> {
        match table {
            "pg_attribute" => self.with_columns.iter().flat_map(|it| self.attributes(it)).flatten().collect(),
            "pg_class" => Vec::from_iter(self.relations.iter().map(|(&(schema, name), &(oid, is_view))| {
                row![oid, name, self.schemas[schema], if is_view { "v" } else { "r" }]
            })),
            "pg_database" => vec![row![DEFAULT_CATALOG]],
            "pg_get_keywords" => {
                let words = RESERVED_FOR_COLUMN_ALIAS.iter().chain(RESERVED_FOR_TABLE_ALIAS);
                let words: BTreeSet<_> = words.map(|word| format!("{word:?}").to_lowercase()).collect();
                words.into_iter().map(|word| row![word]).collect()
            }
            "pg_namespace" => self.schemas.iter().map(|(&name, &oid)| row![oid, name]).collect(),
            "pg_settings" => self.inquirer.settings.iter().map(|(name, value)| row![&**name, &**value]).collect(),
            "pg_type" => Vec::from_iter(types::ALL.iter().flat_map(|it| {
                let (oid, array_oid) = (i64::from(it.oid), i64::from(it.array_oid));
                let scalar = row![oid, it.name, it.size, 0_i64, array_oid, format!("{}in", it.name)];
                [scalar, row![array_oid, format!("_{}", it.name), -1_i16, oid, 0_i64, "array_in"]]
            })),
            _ => Vec::new(),
        }
    }

    /// A table that cannot be read just now has none.
    fn attributes(&self, Listing { name, schema, .. }: &Listing) -> Option<Vec<Vec<ScalarValue>>> {
        let relation = self.relations.get(&(&*name.schema, &*name.table));
        let (table, is_view) = *relation.filter(|_| &*name.catalog == DEFAULT_CATALOG)?;
        Some(Vec::from_iter(schema.as_ref()?.fields().iter().zip(1..i16::MAX).map(|(column, number)| {
            let (its, is_not_null) = (Type::of(column.data_type()), !is_view && !column.is_nullable());
            row![table, &**column.name(), i64::from(its.oid()), its.size(), number, its.modifier, is_not_null]
        })))
    }
}
