//! Exact `median`, `percentile_cont` and `percentile_disc` without holding a group's values in one place.
//!
//! Windows give each value its position in its group, and the group's size. The GROUP BY then keeps just the two
//! values around the wanted position, beside whatever else it computes, and a projection interpolates between them.
//! A window can be split across machines, and `max` has a small state.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::execution::FunctionRegistry;
use datafusion::functions::math::expr_fn::{ceil, floor};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::min_max::{max, max_udaf};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    Aggregate, AggregateUDF, Expr, ExprFunctionExt, ExprSchemable, GroupingSet, LogicalPlan, LogicalPlanBuilder,
    WindowFrame, cast, ident, lit, when,
};
use datafusion::optimizer::OptimizerConfig;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use itertools::Itertools;

use crate::plans::{columns_of, fresh_column, project_as};

pub fn is_percentile(function: &AggregateUDF) -> bool {
    matches!(function.name(), "median" | "percentile_cont" | "percentile_disc")
}

pub fn by_position(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
    let schema = aggregate.input.schema();
    let percentiles: Vec<_> = aggregate.aggr_expr.iter().map(|call| Percentile::of(call, schema)).try_collect()?;
    if percentiles.iter().all(Option::is_none) || node.expressions().iter().any(Expr::is_volatile) {
        return Ok(Transformed::no(node));
    }
    let mut rewrite =
        Rewrite { input: aggregate.input.clone().into(), rankings: Vec::new(), calls: Vec::new(), config };
    let mut values: Vec<_> = columns_of(&aggregate.schema).collect();
    let results = values.iter_mut().skip(aggregate.group_expr_len()?);
    for ((call, percentile), result) in aggregate.aggr_expr.iter().zip(percentiles).zip(results) {
        match percentile {
            None => rewrite.calls.push(call.clone()),
            Some(percentile) => *result = rewrite.in_each_grouping(&percentile, &aggregate.group_expr)?,
        }
    }
    let plan = Aggregate::try_new(rewrite.input.build()?.into(), aggregate.group_expr.clone(), rewrite.calls)?;
    let coercer = ExprSimplifier::new(SimplifyContext::default());
    let values = values.into_iter().map(|value| coercer.coerce(value, &plan.schema)).try_collect()?;
    project_as(LogicalPlan::Aggregate(plan).into(), values, &aggregate.schema)
}

struct Percentile {
    /// The value to rank, which is NULL for rows that a FILTER leaves out.
    value: Expr,
    distinct: bool,
    /// How far the wanted value is from the first to the last, from 0 to 1.
    fraction: f64,
    is_descending: bool,
    /// Whether the result is always one of the values, and never interpolated.
    is_discrete: bool,
    result: DataType,
}

impl Percentile {
    fn of(call: &Expr, schema: &DFSchema) -> Result<Option<Percentile>> {
        let Expr::AggregateFunction(AggregateFunction { func, params }) = call.clone().unalias_nested().data else {
            return Ok(None);
        };
        if !is_percentile(&func) || params.args[0].get_type(schema)?.is_null() {
            return Ok(None);
        }
        let fraction = match params.args.get(1) {
            None => 0.5,
            Some(Expr::Literal(ScalarValue::Float64(Some(fraction @ 0.0..=1.0)), _)) => *fraction,
            Some(_) => return plan_err!("a percentile must be a constant from 0 to 1"),
        };
        let value = params.args[0].clone();
        Ok(Some(Percentile {
            value: params.filter.map_or(Ok(value.clone()), |filter| when(*filter, value).end())?,
            distinct: params.distinct,
            fraction,
            is_descending: params.order_by.first().is_some_and(|order| !order.asc),
            is_discrete: func.name() == "percentile_disc",
            result: call.get_type(schema)?,
        }))
    }

    /// Where it lies among `size` values, counting from 0 at the least.
    fn index(&self, size: Expr) -> Expr {
        let size = cast(size, DataType::Float64);
        let last = size.clone() - lit(1.0);
        if !self.is_discrete {
            return lit(if self.is_descending { 1.0 - self.fraction } else { self.fraction }) * last;
        }
        // As doubles, 0.07 * 100 is just over 7. And a fraction of 0 means the first value too.
        let fraction = (self.fraction * (1.0 - 1e-15)).max(f64::MIN_POSITIVE);
        let index = ceil(lit(fraction) * size) - lit(1.0);
        if self.is_descending { last - index } else { index }
    }

    /// The value `weight` of the way from `low` to `high`.
    fn interpolate(&self, low: Expr, high: Expr, weight: Expr) -> Result<Expr> {
        let between = match self.result.is_decimal() {
            // Only a median keeps decimals, and it has given them a place for the half.
            true => (low.clone() + high.clone()) / lit(2),
            false => {
                let [low, high] = [low.clone(), high.clone()].map(|value| cast(value, DataType::Float64));
                low * (lit(1.0) - weight.clone()) + high * weight
            }
        };
        when(low.clone().eq(high), low).otherwise(cast(between, self.result.clone()))
    }
}

struct Rewrite<'a> {
    /// The aggregate's input, with the windows so far.
    input: LogicalPlanBuilder,
    rankings: Vec<(Ranked, Ranking)>,
    /// The new aggregate's functions.
    calls: Vec<Expr>,
    config: &'a dyn OptimizerConfig,
}

/// Percentiles that agree in this share their windows.
#[derive(Clone, PartialEq)]
struct Ranked {
    keys: Vec<Expr>,
    value: Expr,
    distinct: bool,
}

#[derive(Clone)]
struct Ranking {
    /// Each row's position in its group, counted from 1, with NULLs last.
    position: Expr,
    /// The last position that is not a NULL's.
    size: Expr,
}

impl Rewrite<'_> {
    /// With grouping sets a row has a position in each set, and a group takes the result that belongs to its own.
    fn in_each_grouping(&mut self, percentile: &Percentile, groups: &[Expr]) -> Result<Expr> {
        let [Expr::GroupingSet(grouping)] = groups else {
            return self.in_groups(percentile, groups.iter().map(|key| key.clone().unalias()).collect());
        };
        let all_keys = grouping.distinct_expr();
        let sets = match grouping.clone() {
            GroupingSet::Rollup(keys) => (0..=keys.len()).map(|length| keys[..length].to_vec()).collect(),
            GroupingSet::Cube(keys) => keys.into_iter().powerset().collect(),
            GroupingSet::GroupingSets(sets) => sets,
        };
        // The low bits of the id are set for the keys that are left out, the first key highest.
        let id = cast(ident(Aggregate::INTERNAL_GROUPING_ID), DataType::UInt64) & lit(!(u64::MAX << all_keys.len()));
        let mut result = lit(ScalarValue::try_from(&percentile.result)?);
        for set in sets {
            let left_out = all_keys.iter().fold(0, |bits, key| bits << 1 | u64::from(!set.contains(key)));
            result = when(id.clone().eq(lit(left_out)), self.in_groups(percentile, set)?).otherwise(result)?;
        }
        Ok(result)
    }

    fn in_groups(&mut self, percentile: &Percentile, keys: Vec<Expr>) -> Result<Expr> {
        let value = percentile.value.clone();
        let Ranking { position, size } =
            self.rank(Ranked { keys, value: value.clone(), distinct: percentile.distinct })?;
        let wanted = |size| percentile.index(size);
        let value_at = |index: Expr| {
            max(value.clone()).filter(position.clone().eq(cast(index, DataType::Int64) + lit(1i64))).build()
        };
        let low = self.call("low", value_at(floor(wanted(size.clone())))?);
        if percentile.is_discrete {
            return Ok(low);
        }
        let high = self.call("high", value_at(ceil(wanted(size.clone())))?);
        let index = wanted(self.call("size", max(size)));
        percentile.interpolate(low, high, index.clone() - floor(index))
    }

    fn rank(&mut self, ranked: Ranked) -> Result<Ranking> {
        if let Some((_, ranking)) = self.rankings.iter().find(|(known, _)| *known == ranked) {
            return Ok(ranking.clone());
        }
        let Ranked { keys, value, distinct } = ranked.clone();
        let order = vec![value.clone().sort(true, false)];
        let numbering = reweave_functions::session_state()
            .udwf(if distinct { "dense_rank" } else { "row_number" })?
            .call(Vec::new());
        let position = self.window("position", numbering.partition_by(keys.clone()).order_by(order).build()?)?;
        let size = match distinct {
            true => WindowFunction::new(max_udaf(), vec![when(value.is_not_null(), position.clone()).end()?]),
            false => WindowFunction::new(count_udaf(), vec![value]),
        };
        let size =
            self.window("size", Expr::from(size).partition_by(keys).window_frame(WindowFrame::new(None)).build()?)?;
        let ranking = Ranking { position, size };
        self.rankings.push((ranked, ranking.clone()));
        Ok(ranking)
    }

    fn window(&mut self, purpose: &str, call: Expr) -> Result<Expr> {
        let column = fresh_column(purpose, self.config);
        self.input = self.input.clone().window([call.alias(&column.name)])?;
        Ok(column.into())
    }

    fn call(&mut self, purpose: &str, call: Expr) -> Expr {
        let column = fresh_column(purpose, self.config);
        self.calls.push(call.alias(&column.name));
        column.into()
    }
}
