//! `coalesce` and BETWEEN for operands that are too large to copy. Their usual forms write an operand twice, so that
//! nested ones would double with each level.

use datafusion::arrow::array::AsArray;
use datafusion::arrow::compute::kernels::zip::zip;
use datafusion::arrow::compute::{and_kleene, is_null};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr_common::datum::apply_cmp;
use std::sync::Arc;

use crate::numbers::canonical;
use crate::simple::{Body::Arrays, Naming, Simple, as_first, cast};

/// A task does not call this, but evaluates each argument only for the rows that need it.
pub const FIRST_KNOWN: Simple = Simple {
    name: "first_known",
    naming: Naming::Call,
    result: as_first,
    body: Arrays(|values, result| {
        let mut later = values[1..].iter();
        later.try_fold(values[0].clone(), |known, next| Ok(zip(&is_null(&known)?, &cast(next, result)?, &known)?))
    }),
};

/// `is_between(value, low, high)`, which must all have one type.
pub const IS_BETWEEN: Simple = Simple {
    name: "is_between",
    naming: Naming::Call,
    result: |arguments| (arguments.len() == 3).then_some(DataType::Boolean),
    body: Arrays(|values, _| {
        let value = ColumnarValue::Array(canonical(&values[0])?);
        let test = |operator, bound| -> Result<_> {
            apply_cmp(operator, &value, &ColumnarValue::Array(canonical(bound)?))?.into_array(values[0].len())
        };
        let (low, high) = (test(Operator::GtEq, &values[1])?, test(Operator::LtEq, &values[2])?);
        Ok(Arc::new(and_kleene(low.as_boolean(), high.as_boolean())?))
    }),
};
