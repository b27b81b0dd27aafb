//! Where a time without a zone meets one in a named zone, DataFusion reads it by that zone's clocks, so that one instant does
//! not equal itself. The session's zone is UTC, so such a time, date or text is first cast to that.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, cast};
use reweave_functions::casts::{has_part, items_of};
use reweave_functions::times::UTC;

use crate::dialect::typing::has_own_zone;

pub fn read_as_utc(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    let gains_zone =
        |from: &DataType, to: &DataType| has_own_zone(to) && !matches!(from, DataType::Timestamp(_, Some(_)));
    if let Expr::Cast(Cast { expr, field }) = part
        && has_part(&expr.get_type(schema)?, field.data_type(), gains_zone)
    {
        **expr = cast(std::mem::take(expr), in_utc(field.data_type().clone()));
    }
    Ok(())
}

/// The same type, with UTC in place of each zone.
fn in_utc(mut given: DataType) -> DataType {
    let change = |field: &FieldRef| Arc::new((**field).clone().with_data_type(in_utc(field.data_type().clone())));
    match &mut given {
        DataType::Timestamp(_, Some(zone)) => *zone = UTC.into(),
        DataType::Struct(fields) => *fields = fields.iter().map(change).collect(),
        other => items_of(other).into_iter().for_each(|items| *items = change(items)),
    }
    given
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT TIMESTAMP '1970-01-01' = from_unixtime(0, 'Asia/Tokyo')", "false", "true");
}
