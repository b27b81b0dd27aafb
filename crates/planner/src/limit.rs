//! Plans sorts and limits.
//!
//! A global sort is a range [partitioning](crate::partition) with no key, and then a sort in each task. The result is
//! in order when it is taken task after task, so there is no final merge. A limit keeps that order.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{self, FetchType, LogicalPlan, Operator as Comparison, SkipType};
use datafusion::physical_expr::expressions::BinaryExpr;
use reweave_operators::{Bound, Frame, Node, Operator, Units, Window, WindowCall, WindowFunction};

use crate::Planner;
use crate::columns::{Columns, column, literal};
use crate::cuts::Distribution;
use crate::fragment::{Fragment, TaskGroup, unshrunk};
use crate::nodes::{extend, width_of};
use crate::partition::KeyGroups;
use crate::window::{evaluating, has_unnest};

impl Planner<'_> {
    /// Plans a sort, and leaves out the first `skip` of the rows that it fetches.
    pub(crate) async fn lower_sort(&self, plan: &logical_expr::Sort, skip: u64) -> Result<Fragment> {
        let fetch = plan.fetch.map(|fetch| fetch as u64);
        let rows = self.lower_top_rows(plan).await?;
        let width = rows.types().len();
        let mut columns = Columns::all(self, plan.input.schema(), rows.types());
        let order = columns.add_order(&plan.expr)?;
        let mut rows = rows.project(columns.expressions)?;

        let sort = |rows| extend(rows, Operator::Sort { keys: order.clone(), fetch }, &[]);
        let first_bytes = fetch.map_or(u64::MAX, |fetch| fetch.saturating_mul(width_of(rows.types())));
        if first_bytes <= self.settings.flush_bytes() / 4 {
            let bytes = rows.bytes.min(first_bytes.saturating_mul(rows.task_count()));
            rows = Fragment { bytes, ..rows.map(sort).step("top rows") };
        }
        if let [group] = &mut rows.groups[..]
            && group.tasks.len() == 1
            && rows.bytes <= self.settings.task_bytes(0)
            && !may_multiply(&group.node)
        {
            // The rows are few and in one task already, so they need no shuffle. A sampling task must then sort them
            // all too.
            *group = TaskGroup::new(group.node.clone(), group.tasks.clone(), unshrunk);
        } else {
            let keeps_order_of_ties = has_unnest(&plan.input)?;
            let distribution = Distribution { order: order.clone(), keeps_order_of_ties, ..Distribution::default() };
            rows = self.partition(rows, &distribution).await?.read();
        }
        let sorted = rows.map(sort).step("sort").truncate(width);
        self.limit(Fragment { ordered: true, ..sorted }, skip, fetch.map(|end| end - skip)).await
    }

    pub(crate) async fn lower_limit(&self, plan: &logical_expr::Limit) -> Result<Fragment> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) = (plan.get_skip_type()?, plan.get_fetch_type()?)
        else {
            return not_impl_err!("LIMIT and OFFSET must be constants");
        };
        // The sort below knows where the limit ends. It applies the limit itself, so that the rows are not counted
        // twice.
        if let LogicalPlan::Sort(sort) = &*plan.input
            && sort.fetch == fetch.map(|fetch| fetch.saturating_add(skip))
            && !self.repeated.contains(&plan.input)
            && let LogicalPlan::Sort(sort) = self.with_subquery_values(&plan.input).await?
        {
            let planner = self.lowering(&plan.input);
            return Ok(planner.label(planner.lower_sort(&sort, skip as u64).await?));
        }
        let rows = match fetch {
            Some(fetch) => self.lower_first_rows(&plan.input, fetch.saturating_add(skip) as u64).await?,
            None => self.lower(&plan.input).await?,
        };
        self.limit(rows, skip as u64, fetch.map(|fetch| fetch as u64)).await
    }

    /// Applies `OFFSET skip LIMIT fetch`. It counts rows task after task, so it keeps any order that they have.
    pub(crate) async fn limit(&self, mut rows: Fragment, skip: u64, fetch: Option<u64>) -> Result<Fragment> {
        let limited = |rows: Fragment, skip, fetch| rows.map(|rows| extend(rows, Operator::Limit { skip, fetch }, &[]));
        let end = fetch.map(|fetch| fetch.saturating_add(skip));
        if skip == 0 && fetch.is_none() {
            return Ok(rows);
        }
        let max_bytes = end.map_or(u64::MAX, |end| end.saturating_mul(width_of(rows.types())));
        rows.bytes = rows.bytes.min(max_bytes.saturating_mul(rows.task_count()));
        if rows.task_count() == 1 {
            // A smaller copy of the task would pass other rows than the limit does.
            let TaskGroup { node, tasks, .. } = rows.groups.remove(0);
            rows.groups.push(TaskGroup::new(node, tasks, unshrunk));
            return Ok(limited(rows, skip, fetch));
        }
        let ordered = rows.ordered;
        let stored = self.store(limited(rows, 0, end)).await?;
        let slices = self.even_slices(&stored, 0);
        if slices.len() == 1 {
            return Ok(Fragment { ordered, ..limited(stored.read_by(&slices), skip, fetch).step("limit") });
        }

        // The rows are too many for one task. So they are treated as one hot key, numbered by `row_number()`, and
        // filtered.
        let frame = Frame { units: Units::Rows, start: Bound::Unbounded, end: Bound::Current };
        let call = WindowCall {
            function: WindowFunction::RowNumber,
            arguments: Vec::new(),
            filter: None,
            frame,
            ordered: false,
        };
        let window = Window { keys: Vec::new(), order: Vec::new(), calls: vec![call] };
        let (width, splits) = (stored.types.len(), vec![stored.split(0..1, slices.len(), &[])]);
        let key_groups = KeyGroups { exchange: Arc::new(stored), groups: vec![slices], sources: Vec::new(), splits };
        let neighbours =
            self.summarize_neighbours(&key_groups, &window).await?.expect("a summary of counts is never too large");
        let mut rows = evaluating(&window, &key_groups, &neighbours, &[DataType::Int64])?.step("limit");
        for (comparison, bound) in [(Comparison::Gt, skip), (Comparison::LtEq, end.unwrap_or(u64::MAX))] {
            let bound = literal(i64::try_from(bound).unwrap_or(i64::MAX));
            rows = rows.filter(&(Arc::new(BinaryExpr::new(column(width), comparison, bound)) as _))?;
        }
        Ok(Fragment { ordered, ..rows.truncate(width) })
    }
}

/// Whether the operators can give many more rows than were estimated.
fn may_multiply(node: &Node) -> bool {
    matches!(node.operator, Operator::Join(_) | Operator::Values(_) | Operator::Unnest(_))
        || node.inputs.iter().any(may_multiply)
}
