//! Walks the logical plan. Operators that work a row at a time join the tasks below them; the others have modules.

use std::sync::Arc;

use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::{DFSchema, Result, internal_datafusion_err, not_impl_err};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{EmptyRelation, Filter, LogicalPlan, TableScan, Unnest};
use datafusion::physical_plan::ExecutionPlan;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use itertools::Itertools;
use reweave_operators::{Expression, Node, Operator, Task};
use reweave_sql::{predicate_of, scanned_table};
use reweave_tables::{FilePart, Table, spread_over_stores};

use crate::Planner;
use crate::fragment::{Fragment, Strand, whole};
use crate::nodes::{node, types_of};
use crate::runtime_filter::RuntimeFilter;

/// How much smaller than a scan task its sampling task is.
const SAMPLING_TASK_DIVISOR: u64 = 4;
const MOST_SAMPLED_FILES: usize = 16_384;

impl Planner<'_> {
    pub(crate) fn lower<'a>(&'a self, plan: &'a LogicalPlan) -> BoxFuture<'a, Result<Fragment>> {
        self.lower_filtered(plan, &[])
    }

    /// Hands each runtime filter to the inputs that can take it, and applies the others here.
    pub(crate) fn lower_filtered<'a>(
        &'a self,
        plan: &'a LogicalPlan,
        filters: &'a [RuntimeFilter],
    ) -> BoxFuture<'a, Result<Fragment>> {
        async move {
            let (is_shared, inputs) = (self.is_shared(plan, filters)?, 0..plan.inputs().len());
            let (sinking, staying): (Vec<_>, Vec<_>) = filters.iter().partition(|it| !is_shared && it.sinks(plan));
            let below = inputs.map(|input| sinking.iter().filter_map(|it| it.below(plan, input)).collect());

            let bound = match plan {
                LogicalPlan::TableScan(scan) if !is_shared => self.with_key_conditions(scan, filters).await?,
                _ => self.with_subquery_values(plan).await?,
            };
            let rows = self.lower_operator(&bound, &below.collect_vec()).await?;
            let rows = Fragment { last_operator: self.costs.position_of(plan), ..self.describe(plan, rows)? };
            if is_shared { self.share(rows).await?.0 } else { rows }.with_runtime_filters(staying)
        }
        .boxed()
    }

    /// Takes the runtime filters for each input. Each arm is boxed, so that a deep plan needs little stack.
    fn lower_operator<'a>(
        &'a self,
        plan: &'a LogicalPlan,
        filters: &'a [Vec<RuntimeFilter>],
    ) -> BoxFuture<'a, Result<Fragment>> {
        match plan {
            LogicalPlan::TableScan(scan) => self.lower_scan(scan).boxed(),
            LogicalPlan::Values(_) | LogicalPlan::EmptyRelation(_) => self.lower_constant(plan).boxed(),
            LogicalPlan::SubqueryAlias(alias) => self.lower_filtered(&alias.input, &filters[0]),
            LogicalPlan::Subquery(subquery) => self.lower(&subquery.subquery),
            LogicalPlan::Repartition(repartition) => self.lower(&repartition.input),
            LogicalPlan::Projection(projection) => Box::pin(async move {
                let expressions =
                    projection.expr.iter().map(|expression| self.compile(expression, projection.input.schema()));
                let expressions = expressions.try_collect()?;
                self.lower_filtered(&projection.input, &filters[0]).await?.project(expressions)
            }),
            LogicalPlan::Filter(filter) => self.lower_filter(filter, &filters[0]).boxed(),
            LogicalPlan::Union(union) => Box::pin(async move {
                let inputs =
                    union.inputs.iter().zip(filters).map(|(input, filters)| self.lower_filtered(input, filters));
                let mut inputs = try_join_all(inputs).await?.into_iter();
                let first = inputs.next().ok_or_else(|| internal_datafusion_err!("a union of nothing"))?;
                inputs.try_fold(first, Fragment::union)
            }),
            LogicalPlan::Unnest(unnest) => self.lower_unnest(unnest).boxed(),
            LogicalPlan::Join(join) => self.lower_join(join, filters).boxed(),
            LogicalPlan::Aggregate(aggregate) => self.lower_aggregate(aggregate, &filters[0]).boxed(),
            LogicalPlan::Window(window) => self.lower_window(window, None).boxed(),
            LogicalPlan::Sort(sort) => self.lower_sort(sort, 0).boxed(),
            LogicalPlan::Limit(limit) => self.lower_limit(limit).boxed(),
            LogicalPlan::RecursiveQuery(query) => self.lower_recursion(query).boxed(),
            other => Box::pin(async { not_impl_err!("a job cannot contain {}", other.display()) }),
        }
    }

    /// A window that is directly below, but for a choice of columns, is told of the filter.
    async fn lower_filter(&self, filter: &Filter, runtime_filters: &[RuntimeFilter]) -> Result<Fragment> {
        let below = match &*filter.input {
            LogicalPlan::Projection(only) if only.expr.iter().all(|it| it.try_as_col().is_some()) => &only.input,
            _ => &filter.input,
        };
        let is_shared = self.repeated.contains(below) || self.repeated.contains(&filter.input);
        let rows = if matches!(**below, LogicalPlan::Window(_)) && !is_shared {
            let LogicalPlan::Window(window) = self.with_subquery_values(below).await? else { unreachable!() };
            let columns = filter.input.schema().columns();
            let columns: Vec<_> = columns.iter().map(|column| window.schema.index_of_column(column)).try_collect()?;
            self.lower_window(&window, Some(&filter.predicate))
                .await?
                .select(&columns)
                .with_runtime_filters(runtime_filters)?
        } else {
            self.lower_filtered(&filter.input, runtime_filters).await?
        };
        rows.filter(&self.compile(&filter.predicate, filter.input.schema())?)
    }

    async fn lower_scan(&self, scan: &TableScan) -> Result<Fragment> {
        if let Some(table) = scanned_table(scan) {
            return self.scan_files(table, scan);
        }
        let provider = source_as_provider(&scan.source)?;
        let all_columns = match provider.downcast_ref::<CteWorkTable>().map(CteWorkTable::name) {
            Some(name) => {
                let found = self.work_tables.iter().rfind(|(known, _)| known == name);
                found.ok_or_else(|| internal_datafusion_err!("{name} is used outside its query"))?.1.clone()
            }
            // DataFusion forgets the projection of a series when it encodes one.
            None => single_task(provider.scan(self.state, None, &[], scan.fetch).await?)?,
        };
        Ok(scan.projection.iter().fold(all_columns, |rows, columns| rows.select(columns)))
    }

    fn scan_files(&self, table: &Table, scan: &TableScan) -> Result<Fragment> {
        let projection = &scan.projection.clone().unwrap_or_else(|| (0..table.schema.fields().len()).collect());
        let predicate = predicate_of(table, &scan.filters, self.state)?;
        let files = table.files_matching(predicate.as_ref());
        let task_bytes = self.settings.scan_task_bytes(table.scan_bytes(&files), table.grain);
        let tasks_of = |parts: Vec<Vec<FilePart>>| {
            let task = |files: Vec<FilePart>| Task {
                bytes: files.iter().map(FilePart::bytes).sum(),
                files,
                ..Task::default()
            };
            parts.into_iter().map(task).pad_using(1, |_| Task::default()).collect_vec()
        };
        let operator = Operator::Scan {
            layout: table.layout.clone(),
            predicate: predicate.as_ref().map(Expression::new).transpose()?,
            skip_malformed: self.settings.options.skip_malformed,
        };
        let types = projection.iter().map(|&column| table.schema.field(column).data_type().clone()).collect();
        let node = Node { operator, inputs: Vec::new(), columns: projection.clone(), types };
        // Cutting up every file of a huge table, to keep a few of the parts, would be most of the planner's memory.
        let some_files = files.iter().copied().step_by(1 + files.len() / MOST_SAMPLED_FILES).collect_vec();
        let smaller = tasks_of(table.divide(&some_files, task_bytes / SAMPLING_TASK_DIVISOR));
        let is_remote = files.iter().any(|file| file.url.has_host());
        let parts = table.divide(&files, task_bytes);
        let mut tasks = tasks_of(if is_remote { spread_over_stores(parts) } else { parts });
        if is_remote {
            level_sizes(&mut tasks, task_bytes);
        }
        let strand = Strand::with_sampling_tasks_from(node, tasks, &smaller);
        Ok(Fragment::new(vec![strand], table.decoded_bytes(&files, projection)).step("scan"))
    }

    async fn lower_constant(&self, plan: &LogicalPlan) -> Result<Fragment> {
        single_task(self.state.query_planner().create_physical_plan(plan, self.state).await?)
    }

    pub(crate) async fn one_row(&self) -> Result<Fragment> {
        let row = EmptyRelation { produce_one_row: true, schema: Arc::new(DFSchema::empty()) };
        self.lower_constant(&LogicalPlan::EmptyRelation(row)).await
    }

    async fn lower_unnest(&self, unnest: &Unnest) -> Result<Fragment> {
        let operator = Operator::Unnest(reweave_operators::Unnest {
            lists: unnest.list_type_columns.iter().map(|(column, list)| (*column, list.depth)).collect(),
            structs: unnest.struct_type_columns.clone(),
            keeps_null: unnest.options.preserve_nulls(),
            keeps_empty: unnest.options.expand_empty_as_null(),
        });
        let types = types_of(unnest.schema.fields());
        Ok(self.lower(&unnest.input).await?.map(|rows| node(operator.clone(), vec![rows], types.clone())))
    }
}

/// Gives the tasks that are more than half full one size, their mean. The scheduler starts larger tasks first, and would
/// otherwise bring together those of the stores whose files happen to fill tasks best.
fn level_sizes(tasks: &mut [Task], task_bytes: u64) {
    let full = tasks.iter_mut().filter(|task| task.bytes > task_bytes / 2 && task.bytes <= task_bytes).collect_vec();
    let mean = full.iter().map(|task| task.bytes).sum::<u64>() / full.len().max(1) as u64;
    full.into_iter().for_each(|task| task.bytes = mean);
}

fn single_task(plan: Arc<dyn ExecutionPlan>) -> Result<Fragment> {
    let types = types_of(plan.schema().fields());
    let values = node(Operator::Values(datafusion_proto::bytes::physical_plan_to_bytes(plan)?), Vec::new(), types);
    Ok(Fragment::new(vec![Strand::new(values, vec![Task::default()], whole)], 0))
}
