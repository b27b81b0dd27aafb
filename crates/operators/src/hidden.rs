//! The memory that an expression takes without its result showing it: copies of constants, and compiled patterns.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::physical_expr::expressions::{BinaryExpr, Literal};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use itertools::Itertools;

use crate::batches::{BATCH_ROWS, WORST_BATCH_BYTES};

/// Smaller constants may be thousands, in a list after IN, and are not copied there.
const WIDE_CONSTANT_BYTES: usize = 1 << 10;
/// What a class such as `\w` compiles to, and what the library allows a whole pattern.
const CLASS_BYTES: usize = 64 << 10;
const MOST_PATTERN_BYTES: usize = 10 << 20;

/// How many rows these may be given at once. Most functions begin by copying a constant for each.
pub(crate) fn rows_for_constants<'a>(expressions: impl IntoIterator<Item = &'a PhysicalExprRef>) -> usize {
    fn constant_bytes(expression: &PhysicalExprRef) -> usize {
        match expression.downcast_ref::<Literal>() {
            Some(literal) => Some(literal.value().size()).filter(|&bytes| bytes >= WIDE_CONSTANT_BYTES).unwrap_or(0),
            None => expression.children().into_iter().map(constant_bytes).sum(),
        }
    }
    let bytes: usize = expressions.into_iter().map(constant_bytes).sum();
    (WORST_BATCH_BYTES / bytes.max(1)).clamp(1, BATCH_ROWS)
}

/// A regular expression that comes from a column is compiled for each distinct value, and all are kept until the batch
/// ends. This has them weighed first, so that a batch with too many is tried again with fewer rows.
pub(crate) fn with_patterns_weighed(expression: PhysicalExprRef, input: &Schema) -> Result<PhysicalExprRef> {
    let weighed = |node: PhysicalExprRef| {
        let operator = node.downcast_ref::<BinaryExpr>().map(BinaryExpr::op);
        let is_match = matches!(operator, Some(RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch))
            || node.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| call.name().starts_with("regexp_"));
        if !is_match || node.children()[1].downcast_ref::<Literal>().is_some() {
            return Ok(Transformed::no(node));
        }
        let mut arguments = node.children().into_iter().cloned().collect_vec();
        let (name, text) = ("patterns", arguments[1].data_type(input)?);
        let function = create_udf(name, vec![text.clone()], text.clone(), Volatility::Immutable, Arc::new(weigh));
        let (patterns, field) = (vec![arguments[1].clone()], Field::new(name, text, true).into());
        arguments[1] = Arc::new(ScalarFunctionExpr::new(name, function.into(), patterns, field, Arc::default()));
        node.with_new_children(arguments).map(Transformed::yes)
    };
    expression.transform_up(weighed).data()
}

fn weigh(arguments: &[ColumnarValue]) -> Result<ColumnarValue> {
    if let ColumnarValue::Array(patterns) = &arguments[0] {
        let patterns = cast(patterns, &DataType::Utf8)?;
        let bytes = patterns.as_string::<i32>().iter().flatten().unique().map(compiled_bytes).sum();
        reweave_functions::budget::demand("regular expressions from a column", bytes)?;
    }
    Ok(arguments[0].clone())
}

/// A high guess: every count in braces is taken to repeat the whole pattern.
fn compiled_bytes(pattern: &str) -> usize {
    let once = (pattern.matches(['\\', '[']).count() * CLASS_BYTES) + (pattern.len() + 64) * 64;
    let count = |braced: &str| braced.split('}').next()?.split(',').filter_map(|n| n.trim().parse().ok()).max();
    let counts = pattern.split('{').skip(1).filter_map(count);
    counts.fold(once, |bytes, count: usize| bytes.saturating_mul(count.max(1))).min(MOST_PATTERN_BYTES)
}
