//! Keys that may fail, such as a cast of text, in a join that has other keys or conditions to exclude rows by.
//!
//! A key is computed before any rows are paired, but must fail only for a row that has a partner by the other
//! conditions. So the join takes such a key as NULL where it fails, and one more stage looks for those rows. Usually
//! there are none. Otherwise they alone are joined without these keys, which are then tested as conditions.
//!
//! A [lenient](reweave_sql::lenient) equality is such a key too. Its failing pairs are a part of the result, and a
//! filter further up judges those that get there.

use std::sync::Arc;

use datafusion::common::{DFSchema, JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::{
    can_hash, conjunction, disjunction, find_valid_equijoin_key_pair, split_conjunction,
};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Filter, Join, LogicalPlan, Operator, binary_expr};
use itertools::Itertools;
use reweave_sql::{may_fail, may_only_overflow, or_null, original_of_lenient};

use crate::Planner;
use crate::fragment::Fragment;
use crate::runtime_filter::RuntimeFilter;

pub(crate) struct RiskyKeys {
    /// The join on all keys, of which the risky ones are NULL where they fail.
    pub keyed: Join,
    /// An inner join on the other keys, which has the risky ones among its conditions.
    unkeyed: Join,
    /// For each side that has a risky key, the test of whether one fails.
    fails: [Option<Expr>; 2],
}

impl Planner<'_> {
    pub(crate) async fn lower_join(&self, plan: &Join, filters: &[Vec<RuntimeFilter>]) -> Result<Fragment> {
        let Some(RiskyKeys { keyed, mut unkeyed, fails }) = RiskyKeys::of(plan)? else {
            return Ok(self.lower_join_on_keys(plan, filters, Default::default()).await?.0);
        };
        let (mut joined, has_failures) = self.lower_join_on_keys(&keyed, filters, fails.clone()).await?;
        for (side, fails) in fails.into_iter().enumerate().filter(|&(side, _)| has_failures[side]) {
            let (mut failing, fails) = (unkeyed.clone(), fails.expect("only a risky key fails"));
            keep_rows(&mut failing, side, fails.clone())?;
            // A pair of two failing rows must be made only once.
            keep_rows(&mut unkeyed, side, !fails)?;
            let pairs = self.lower_join_on_keys(&failing, filters, Default::default()).await?.0;
            if plan.join_type == JoinType::Inner {
                joined = joined.union(pairs)?;
            } else {
                // No filter comes after this join's condition, so any such pair fails the job here.
                self.is_empty(&pairs, "test the pairs whose keys fail").await?;
            }
        }
        Ok(joined)
    }
}

fn keep_rows(join: &mut Join, side: usize, condition: Expr) -> Result<()> {
    let rows = if side == 0 { &mut join.left } else { &mut join.right };
    *rows = Arc::new(LogicalPlan::Filter(Filter::try_new(condition, rows.clone())?));
    Ok(())
}

impl RiskyKeys {
    pub fn of(join: &Join) -> Result<Option<Self>> {
        let sides = [&**join.left.schema(), &**join.right.schema()];
        let is_risky = |(left, right): &(Expr, Expr)| may_fail(left, sides[0]) || may_fail(right, sides[1]);
        let (mut risky, mut sure): (Vec<_>, Vec<_>) = join.on.iter().cloned().partition(is_risky);
        // Without any other key, each failing row would be paired with all rows. A null-safe equality that stands alone may
        // have been written as a condition, which needs a pair to fail. Its first pair ends the job.
        let is_lone_condition =
            join.null_equality == NullEquality::NullEqualsNull && join.on.len() == 1 && join.filter.is_none();
        if sure.is_empty() && !risky.is_empty() && !is_lone_condition {
            sure.push(risky.remove(0));
        }
        let (equality, takes_equalities) = match join.null_equality {
            NullEquality::NullEqualsNothing => (Operator::Eq, true),
            NullEquality::NullEqualsNull => (Operator::IsNotDistinctFrom, false),
        };
        let as_condition =
            |(left, right): &(Expr, Expr)| binary_expr(left.clone().unalias(), equality, right.clone().unalias());
        let all_conditions = conjunction(join.filter.clone().into_iter().chain(risky.iter().map(as_condition)));
        let mut others = Vec::new();
        for condition in join.filter.iter().flat_map(split_conjunction) {
            match lenient_key(condition, sides)?.filter(|_| takes_equalities) {
                Some(key) => risky.push(key),
                None => others.push(condition.clone()),
            }
        }
        if risky.is_empty() {
            return Ok(None);
        }

        let (mut on, mut fails) = (sure.clone(), [Vec::new(), Vec::new()]);
        for mut key in risky.into_iter().map(<[Expr; 2]>::from) {
            for (side, value) in key.iter_mut().enumerate().filter(|(side, value)| may_fail(value, sides[*side])) {
                let bare = std::mem::take(value).unalias();
                // A value that does not fit equals none that does. The left side's test finds any other partner.
                if !(side == 1 && takes_equalities && may_only_overflow(&bare, sides[side])) {
                    fails[side].push(or_null(&bare.clone().is_null(), sides[side])?.is_null());
                }
                *value = or_null(&bare, sides[side])?;
            }
            on.push(key.into());
        }
        let (left, right, nulls) = (join.left.clone(), join.right.clone(), join.null_equality);
        let kind = JoinType::Inner;
        Ok(Some(Self {
            keyed: Join { on: on.into_iter().unique().collect(), filter: conjunction(others), ..join.clone() },
            unkeyed: Join::try_new(left, right, sure, all_conditions, kind, join.join_constraint, nulls, false)?,
            fails: fails.map(disjunction),
        }))
    }
}

fn lenient_key(condition: &Expr, [one, other]: [&DFSchema; 2]) -> Result<Option<(Expr, Expr)>> {
    let Some(Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })) = original_of_lenient(condition) else {
        return Ok(None);
    };
    let key = find_valid_equijoin_key_pair(left, right, one, other)?;
    Ok(key.filter(|(left, _)| left.get_type(one).is_ok_and(|it| can_hash(&it))))
}
