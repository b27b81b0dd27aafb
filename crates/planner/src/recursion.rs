//! Plans `WITH RECURSIVE`. Each round runs a stage or more over the rows that the last round added, until one adds none,
//! or until a `LIMIT` that reads them has enough.

use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::{LogicalPlan, RecursiveQuery};
use futures::future::try_join_all;
use itertools::Itertools;
use reweave_operators::{Aggregate, Emit, Join, JoinKind};

use crate::Planner;
use crate::fragment::Fragment;

/// With UNION, each round of a recursion reads the rows of all before it. Once those are in this many places they are
/// stored together, or the plans would grow with the square of the rounds.
const MAX_ROUNDS_APART: usize = 16;

/// What becomes of a recursion's rows. By default all are wanted as they are.
#[derive(Default)]
pub(crate) struct Reader {
    /// The filters and projections that they pass, the last first.
    steps: Vec<LogicalPlan>,
    /// How many are enough, after those.
    wanted: Option<u64>,
}

impl Planner<'_> {
    /// Lowers a plan of which only the first `wanted` rows are read.
    pub(crate) async fn lower_first_rows(&self, plan: &LogicalPlan, wanted: u64) -> Result<Fragment> {
        let goes_by_row = |step: &LogicalPlan| {
            matches!(step, LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_))
        };
        let chain = std::iter::successors(Some(plan), |step| goes_by_row(step).then(|| step.inputs()[0]));
        let chain = chain.take_while(|step| !self.repeated.contains(step)).collect_vec();
        let [above @ .., LogicalPlan::RecursiveQuery(query)] = &chain[..] else {
            return self.enough_rows(self.lower(plan).await?, wanted).await;
        };
        let steps = try_join_all(above.iter().map(|step| self.with_subquery_values(step))).await?;
        self.lower_recursion(query, Reader { steps, wanted: Some(wanted) }).await
    }

    fn read(&self, rows: Fragment, reader: &Reader) -> Result<Fragment> {
        reader.steps.iter().rev().try_fold(rows, |rows, step| match step {
            LogicalPlan::Filter(it) => rows.filter(&self.compile_condition(&it.predicate, it.input.schema())?),
            LogicalPlan::Projection(it) => {
                rows.project(it.expr.iter().map(|value| self.compile(value, it.input.schema())).try_collect()?)
            }
            _ => Ok(rows),
        })
    }

    pub(crate) async fn lower_recursion(&self, plan: &RecursiveQuery, reader: Reader) -> Result<Fragment> {
        let mut added = self.lower(&plan.static_term).await?;
        let columns = (0..added.types().len()).collect_vec();
        let mut all: Option<Fragment> = None;
        let (is_filtered, mut found) = (reader.steps.iter().any(|it| matches!(it, LogicalPlan::Filter(_))), 0);
        let max_rounds = self.settings.options.max_recursion();
        for _ in 0..=max_rounds {
            if plan.is_distinct {
                added = self
                    .reduce(added, Aggregate { keys: columns.clone(), calls: Vec::new(), emit: Emit::Values }, &[])
                    .await?;
                if let Some(all) = &all {
                    let keys = [columns.clone(), columns.clone()];
                    let join = Join { kind: JoinKind::Anti, keys, null_equals_null: true, condition: None, build: 1 };
                    added = self.join([added, all.clone()], [u64::MAX; 2], &join, &[]).await?;
                }
            }
            let (round, count) = self.materialize(added).await?;
            // As in other engines, the repeated part runs once even if it starts from no rows. An aggregate then gives one.
            let may_end = all.is_some();
            let so_far = all.map_or(Ok(round.clone()), |all| all.union(round.clone()))?;
            if may_end && count == 0 && self.is_empty(&round, "check the end").await? {
                return self.read(so_far, &reader);
            }
            found += if is_filtered { self.materialize(self.read(round.clone(), &reader)?).await?.1 } else { count };
            if let Some(wanted) = reader.wanted.filter(|&wanted| found >= wanted) {
                let (first, _) = self.materialize(self.read(so_far.clone(), &reader)?).await?;
                if self.has_rows(&first, wanted).await? {
                    return Ok(first);
                }
            }
            all = Some(match plan.is_distinct && so_far.groups.len() >= MAX_ROUNDS_APART {
                true => self.materialize(so_far).await?.0,
                false => so_far,
            });
            let mut inner = self.clone();
            inner.work_tables.push((plan.name.clone(), round));
            added = inner.lower(&plan.recursive_term).await?;
        }
        exec_err!(
            "the recursive query {} has not ended after {max_rounds} rounds; the option max_recursion allows more",
            plan.name
        )
    }
}
