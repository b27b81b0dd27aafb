//! `LIKE` with several pieces of text between its `%`s, such as `'%late%parcel%'`.
//!
//! Arrow compiles a regular expression for each batch. It is enough to find each piece after the one before.
//!
//! Invariant: the results are Arrow's. A pattern with a `_` or an escape is left to it.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::physical_expr::expressions::{LikeExpr, Literal};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use itertools::Itertools;
use memchr::memmem::Finder;

pub(crate) fn by_pieces(expression: PhysicalExprRef, schema: &Schema) -> Result<PhysicalExprRef> {
    let replace = |part: PhysicalExprRef| {
        if let Some(like) = part.downcast_ref::<LikeExpr>()
            && let Some(pattern) = Pattern::of(like)
            && like.expr().data_type(schema)? == DataType::Utf8
        {
            let is_negated = like.negated();
            let body = move |texts: &[ColumnarValue]| {
                let test = |text: &str| pattern.matches(text) != is_negated;
                let results = BooleanArray::from_unary(texts[0].to_array(1)?.as_string::<i32>(), test);
                Ok(ColumnarValue::Array(Arc::new(results)))
            };
            let function =
                create_udf("like", vec![DataType::Utf8], DataType::Boolean, Volatility::Immutable, Arc::new(body));
            let (texts, result) = (vec![like.expr().clone()], part.return_field(schema)?);
            let call = ScalarFunctionExpr::new("like", function.into(), texts, result, Arc::default());
            return Ok(Transformed::yes(Arc::new(call) as _));
        }
        Ok(Transformed::no(part))
    };
    expression.transform_up(replace).data()
}

struct Pattern {
    prefix: String,
    middle: Vec<Finder<'static>>,
    suffix: String,
}

impl Pattern {
    fn of(like: &LikeExpr) -> Option<Self> {
        let pattern = like.pattern().downcast_ref::<Literal>()?.value().try_as_str()??;
        let pieces = pattern.split('%').collect_vec();
        let has_several = pieces.iter().filter(|piece| !piece.is_empty()).count() > 1;
        let [prefix, middle @ .., suffix] = &pieces[..] else { return None };
        (has_several && !like.case_insensitive() && !pattern.contains(['_', '\\'])).then(|| Self {
            prefix: prefix.to_string(),
            middle: middle.iter().map(|piece| Finder::new(piece).into_owned()).collect(),
            suffix: suffix.to_string(),
        })
    }

    fn matches(&self, text: &str) -> bool {
        // `memcmp` of empty text is very slow on some processors.
        let rest = if self.prefix.is_empty() { Some(text) } else { text.strip_prefix(&self.prefix) };
        let rest = if self.suffix.is_empty() { rest } else { rest.and_then(|rest| rest.strip_suffix(&self.suffix)) };
        let Some(mut rest) = rest.map(str::as_bytes) else { return false };
        self.middle
            .iter()
            .all(|piece| piece.find(rest).inspect(|at| rest = &rest[at + piece.needle().len()..]).is_some())
    }
}
