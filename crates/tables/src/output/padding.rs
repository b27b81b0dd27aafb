//! Spark reads a CHAR(n) with spaces up to its width, so whoever plans a constraint must know those widths.

use arrow::datatypes::{Field, Schema};
use itertools::Itertools;
use serde_json::Value;

use super::ConditionKind;
use super::header::DECLARED_TYPE;
use crate::delta::Header;

/// The table's columns, each with its type as Spark declared it, if that is noted.
pub(super) fn with_declared_types(columns: &Schema, table: &Header) -> Schema {
    let logged: Value = table.schema_text().parse().unwrap_or_default();
    let noted = columns.fields().iter().enumerate().map(|(at, column)| {
        let declared = logged["fields"][at]["metadata"][DECLARED_TYPE].as_str();
        (**column).clone().with_metadata(declared.map(|it| (DECLARED_TYPE.into(), it.into())).into_iter().collect())
    });
    Schema::new(noted.collect_vec())
}

impl ConditionKind {
    /// The width to which such a condition sees the column padded.
    pub fn width_of(self, column: &Field) -> Option<u32> {
        let declared = column.metadata().get(DECLARED_TYPE).filter(|_| self == ConditionKind::Constraint)?;
        declared.strip_prefix("char(")?.strip_suffix(')')?.parse().ok()
    }
}
