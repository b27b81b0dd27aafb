//! What kind of server this is, by the numbers of `SqlInfo` in FlightSql.proto, and which types it has.

use std::collections::BTreeMap;

use arrow_flight::error::Result;
use arrow_flight::sql::XdbcDataType::{self, *};
use arrow_flight::sql::metadata::{
    SqlInfoData, SqlInfoDataBuilder, XdbcTypeInfo, XdbcTypeInfoData, XdbcTypeInfoDataBuilder,
};
use arrow_flight::sql::{Nullable, Searchable};

const TEXTS: &[(u32, &str)] = &[
    (0, "Reweave"),                 // the server's name
    (1, env!("CARGO_PKG_VERSION")), // its version
    (2, arrow::ARROW_VERSION),
    (504, "\""),      // quotes a name
    (513, "\\"),      // escapes a wildcard in a pattern
    (529, "schema"),  // our word for a schema
    (531, "catalog"), // and for a catalog
];
/// The facts that are true: support for SQL, for cancelling, and for the syntax of ordinary queries.
const TRUE: &[u32] = &[4, 9, 506, 515, 516, 518, 520, 521, 523, 524, 532, 539];
/// The facts that are false: being read-only, and support for Substrait, making catalogs, procedures,
/// transactions that write, batches and named parameters.
const FALSE: &[u32] = &[3, 5, 11, 500, 519, 527, 536, 537, 556, 563, 565, 566, 572, 573, 574, 575, 576];
/// Those that are true with a warehouse: support for ingestion, and for making and dropping schemas and tables.
const OF_WAREHOUSE: &[u32] = &[10, 501, 502];
/// The facts that are 0: the limits, since there are none, and the level of isolation, since each statement sees the newest commits.
const ZERO: &[u32] =
    &[541, 542, 543, 544, 545, 546, 547, 548, 549, 550, 551, 552, 553, 554, 555, 557, 558, 559, 560, 561, 562];
pub const TRANSACTIONS: u32 = 8;
const CHOICES: &[(u32, i32)] = &[
    (TRANSACTIONS, 1), // they only read, without savepoints
    (503, 3),          // unquoted names are put in lower case
    (507, 0),          // nulls sort high
    (522, 0b11),       // GROUP BY takes any column
    (525, 0b1),        // ODBC's minimum grammar
    (526, 0b1),        // entry-level SQL-92
    (528, 0b110),      // all outer joins
    (533, 0),          // no procedures, indexes or privileges in schemas
    (534, 0),          // nor in catalogs
    (535, 0),          // no cursors
    (538, 0b1111),     // all kinds of subquery
    (540, 0b11),       // UNION and UNION ALL
];
/// The conversions that CONVERT can do: none.
const CONVERSIONS: u32 = 517;

/// The types that a tool may name in a CAST, and what goes before a quoted literal of each.
const TYPES: &[(&str, XdbcDataType, Option<&str>)] = &[
    ("BOOLEAN", XdbcBit, None),
    ("TINYINT", XdbcTinyint, None),
    ("SMALLINT", XdbcSmallint, None),
    ("INTEGER", XdbcInteger, None),
    ("BIGINT", XdbcBigint, None),
    ("DECIMAL", XdbcDecimal, None),
    ("REAL", XdbcReal, None),
    ("DOUBLE", XdbcDouble, None),
    ("VARCHAR", XdbcVarchar, Some("'")),
    ("BYTEA", XdbcVarbinary, Some("X'")),
    ("DATE", XdbcDate, Some("DATE '")),
    ("TIME", XdbcTime, Some("TIME '")),
    ("TIMESTAMP", XdbcTimestamp, Some("TIMESTAMP '")),
];

pub fn facts(has_warehouse: bool) -> Result<SqlInfoData> {
    let mut facts = SqlInfoDataBuilder::new();
    TEXTS.iter().for_each(|&(fact, text)| facts.append(fact, text));
    TRUE.iter().for_each(|&fact| facts.append(fact, true));
    OF_WAREHOUSE.iter().for_each(|&fact| facts.append(fact, has_warehouse));
    FALSE.iter().for_each(|&fact| facts.append(fact, false));
    ZERO.iter().for_each(|&fact| facts.append(fact, 0_i64));
    CHOICES.iter().for_each(|&(fact, choice)| facts.append(fact, choice));
    facts.append(CONVERSIONS, BTreeMap::new());
    facts.build()
}

pub fn types() -> Result<XdbcTypeInfoData> {
    let mut types = XdbcTypeInfoDataBuilder::new();
    for &(name, data_type, prefix) in TYPES {
        types.append(XdbcTypeInfo {
            type_name: name.into(),
            data_type,
            sql_data_type: data_type,
            literal_prefix: prefix.map(str::to_owned),
            literal_suffix: prefix.map(|_| "'".into()),
            nullable: Nullable::NullabilityNullable,
            case_sensitive: data_type == XdbcVarchar,
            searchable: if data_type == XdbcVarchar { Searchable::Full } else { Searchable::Basic },
            ..Default::default()
        });
    }
    types.build()
}
