//! The columns of the table that a statement changes.
//!
//! Invariant: a declared column means to a change what it does to a query, or the change is refused.

use datafusion::arrow::datatypes::{DataType, Fields, Schema};
use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::Ident;
use itertools::Itertools;

use crate::syntax::{differ_only_in_case, name_among};

pub struct TargetColumns {
    /// As the table's log has them.
    pub stored: Fields,
    /// The positions among those of the columns that `SELECT *` shows, each with its name there.
    shown: Vec<(usize, String)>,
}

const REMEDY: &str = "to change the table, declare it without columns";

impl TargetColumns {
    pub fn new(stored: Fields, declared: Option<&Schema>) -> Result<Self> {
        let Some(declared) = declared else {
            return Ok(Self { shown: stored.iter().map(|it| it.name().clone()).enumerate().collect(), stored });
        };
        let shown = declared.fields().iter().map(|column| {
            let (name, shown_as) = (column.name(), column.data_type());
            match stored.iter().find_position(|it| differ_only_in_case(it.name(), name)) {
                Some((at, own)) if reads_alike(own.data_type(), shown_as) => Ok((at, name.clone())),
                Some((_, own)) => {
                    plan_err!("{name} is declared as {shown_as}, but stored as {}; {REMEDY}", own.data_type())
                }
                None => plan_err!("{name} is declared, but not stored; {REMEDY}"),
            }
        });
        Ok(Self { shown: shown.try_collect()?, stored })
    }

    pub fn position(&self, written: &Ident) -> Result<usize> {
        let shown = self.shown.iter().map(|(at, name)| (*at, name));
        let mut known = shown.chain(self.stored.iter().map(|it| it.name()).enumerate());
        let name = name_among(written, known.clone().map(|(_, name)| name))?;
        known.find(|it| *it.1 == name).map_or_else(|| plan_err!("the table has no column {written}"), |it| Ok(it.0))
    }

    /// The columns that values go to if the statement lists none.
    pub fn unlisted(&self) -> Result<Vec<usize>> {
        let positions = self.shown.iter().map(|(at, _)| *at).collect_vec();
        match (0..self.stored.len()).find(|at| !positions.contains(at)) {
            Some(at) => plan_err!("{} is stored, but not declared; {REMEDY}", self.stored[at].name()),
            None => Ok(positions),
        }
    }
}

/// Whether a declared type changes no value and no condition. One type of integer for another at most fails.
fn reads_alike(stored: &DataType, declared: &DataType) -> bool {
    use DataType::{Decimal128, List, Map, Struct, Timestamp};
    match (stored, declared) {
        (List(one), List(other)) => reads_alike(one.data_type(), other.data_type()),
        (Map(..), Map(..)) => stored.equals_datatype(declared),
        (Struct(one), Struct(other)) => {
            one.len() == other.len()
                && one.iter().zip(other).all(|(one, other)| {
                    differ_only_in_case(one.name(), other.name()) && reads_alike(one.data_type(), other.data_type())
                })
        }
        (Timestamp(unit, zone), Timestamp(declared_unit, declared_zone)) => {
            unit <= declared_unit && zone.is_some() == declared_zone.is_some()
        }
        (Decimal128(_, scale), Decimal128(_, declared_scale)) => scale == declared_scale,
        _ => stored == declared || stored.is_signed_integer() && declared.is_signed_integer(),
    }
}
