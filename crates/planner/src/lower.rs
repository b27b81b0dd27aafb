//! Walks the logical plan, and turns each operator into operators of tasks.
//!
//! Scans and constants start a fragment. Operators that work a row at a time are added to the tasks below them. Those
//! that need rows moved have modules of their own.

use std::sync::Arc;

use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::{Column, DFSchema, Result, internal_datafusion_err, not_impl_err};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{EmptyRelation, Expr, Filter, LogicalPlan, TableScan, Unnest};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, try_join};
use itertools::Itertools;
use reweave_operators::{Expression, Node, Operator, Task};
use reweave_sql::{predicate_of, scanned_table, scans_text};
use reweave_tables::{File, FilePart, Table, spread_over_stores};

use crate::Planner;
use crate::fragment::{Fragment, TaskGroup, unshrunk};
use crate::labels::scan_label;
use crate::nodes::{node, types_of};
use crate::runtime_filter::RuntimeFilter;
use crate::used_fields::used_paths;

/// A sampling task of a scan is this many times smaller than its real tasks.
const SAMPLING_TASK_DIVISOR: u64 = 4;
const MAX_SAMPLED_FILES: usize = 16_384;
/// A scan of fewer bytes than this ends within about a second, so halving it would cost more than it saves.
const MIN_HALVED_BYTES: u64 = 384 << 20;

impl Planner<'_> {
    pub(crate) fn lower<'a>(&'a self, plan: &'a LogicalPlan) -> BoxFuture<'a, Result<Fragment>> {
        self.lower_filtered(plan, &[])
    }

    /// Lowers `plan`, whose rows must pass these runtime filters. Each filter is pushed into the inputs that can take
    /// it, or else applied here.
    pub(crate) fn lower_filtered<'a>(
        &'a self,
        plan: &'a LogicalPlan,
        filters: &'a [RuntimeFilter],
    ) -> BoxFuture<'a, Result<Fragment>> {
        async move {
            let (is_materialized, inputs) = (self.is_materialized(plan, filters)?, 0..plan.inputs().len());
            let (pushed, staying): (Vec<_>, Vec<_>) =
                filters.iter().partition(|it| !is_materialized && it.can_push_into(plan));
            let below = inputs.map(|input| pushed.iter().filter_map(|it| it.below(plan, input)).collect());
            let below: Vec<Vec<_>> = below.collect();

            let bound = match plan {
                LogicalPlan::TableScan(scan) if !is_materialized => self.with_key_conditions(scan, filters).await?,
                LogicalPlan::Filter(filter) if runs_beside_subqueries(filter) => plan.clone(),
                _ => self.with_subquery_values(plan).await?,
            };
            let planner = self.lowering(plan);
            let rows = planner.label(planner.lower_operator(&bound, &below).await?);
            let rows = Fragment { last_operator: self.costs.position_of(plan), ..rows };
            let rows = if is_materialized { self.materialize(rows).await?.0 } else { rows };
            Ok(Planner { operator: None, ..planner }.label(rows.with_runtime_filters(staying)?))
        }
        .boxed()
    }

    /// `filters` has the runtime filters for each input. Each arm is boxed, so that a deep plan needs little stack.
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
            LogicalPlan::RecursiveQuery(query) => self.lower_recursion(query, Default::default()).boxed(),
            other => Box::pin(async { not_impl_err!("a job cannot contain {}", other.display()) }),
        }
    }

    /// If a window is directly below, apart from a choice of columns, it is told of the filter, so that it can drop
    /// rows early.
    async fn lower_filter(&self, filter: &Filter, runtime_filters: &[RuntimeFilter]) -> Result<Fragment> {
        if runs_beside_subqueries(filter) {
            let plan = LogicalPlan::Filter(filter.clone());
            let (bound, rows) =
                try_join!(self.with_subquery_values(&plan), self.lower_filtered(&filter.input, runtime_filters))?;
            return rows.filter(&self.compile_condition(&bound.expressions()[0], filter.input.schema())?);
        }
        let below = match &*filter.input {
            LogicalPlan::Projection(only) if only.expr.iter().all(|it| it.try_as_col().is_some()) => &only.input,
            _ => &filter.input,
        };
        let is_materialized = self.repeated.contains(below) || self.repeated.contains(&filter.input);
        let rows = if matches!(**below, LogicalPlan::Window(_)) && !is_materialized {
            let LogicalPlan::Window(window) = self.with_subquery_values(below).await? else { unreachable!() };
            let columns = filter.input.schema().columns();
            let columns: Vec<_> = columns.iter().map(|column| window.schema.index_of_column(column)).try_collect()?;
            let planner = self.lowering(below);
            let rows = planner.lower_window(&window, Some(&filter.predicate)).await?;
            planner.label(rows.select(&columns).with_runtime_filters(runtime_filters)?)
        } else {
            self.lower_filtered(&filter.input, runtime_filters).await?
        };
        rows.filter(&self.compile_condition(&filter.predicate, filter.input.schema())?)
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
        // Where row groups are skipped, a few neighbouring tasks get all the work, so there had better be many.
        let is_clustered = |column: &Column| table.value_ranges.get(&column.name).is_some_and(|it| it.is_clustered);
        let may_skip = scan.filters.iter().flat_map(Expr::column_refs).any(is_clustered);
        let task_bytes =
            self.scan_task_bytes(table, &files, (!scans_text(scan) && !may_skip).then_some(&projection[..]));
        let tasks_of = |parts: Vec<Vec<FilePart>>| {
            let task = |files: Vec<FilePart>| Task {
                bytes: files.iter().map(FilePart::bytes).sum(),
                files,
                ..Task::default()
            };
            parts.into_iter().map(task).pad_using(1, |_| Task::default()).collect_vec()
        };
        let operator = Operator::Scan {
            layout: table.layout.for_reading(|| used_paths(self.query))?,
            predicate: predicate.as_ref().map(Expression::new).transpose()?,
            skip_malformed: self.settings.options.skip_malformed,
        };
        let types = projection.iter().map(|&column| table.schema.field(column).data_type().clone()).collect();
        let label = Some(scan_label(scan, table, &files).into());
        let node = Node { operator, inputs: Vec::new(), columns: projection.clone(), types, label };
        // Only some files are divided for sampling, because dividing all of a huge table would take most of the
        // planner's memory.
        let some_files = files.iter().copied().step_by(1 + files.len() / MAX_SAMPLED_FILES).collect_vec();
        let smaller = tasks_of(table.divide(&some_files, task_bytes / SAMPLING_TASK_DIVISOR));
        let is_remote = files.iter().any(|file| file.url.has_host());
        let parts = table.divide(&files, task_bytes);
        let mut tasks = tasks_of(if is_remote { spread_over_stores(parts) } else { parts });
        if is_remote {
            level_sizes(&mut tasks, task_bytes);
        }
        halve_last_tasks(&mut tasks, task_bytes, self.settings.slots as usize);
        let group = TaskGroup::with_sampling_tasks_from(node, tasks, &smaller);
        Ok(Fragment::new(vec![group], table.decoded_bytes(&files, projection)).step("scan"))
    }

    /// Each large file is divided by itself, which may leave a few tasks for a last wave. Slightly larger tasks avoid that.
    fn scan_task_bytes(&self, table: &Table, files: &[&File], decoded_columns: Option<&[usize]>) -> u64 {
        let decoded = decoded_columns.map(|columns| table.decoded_bytes(files, columns));
        let even = self.settings.scan_task_bytes(table.scan_bytes(files), decoded, table.row_group_bytes);
        let slots = self.settings.slots.max(1) as usize;
        if files.len() > slots || self.settings.options.task_bytes.is_some() {
            return even;
        }
        let duration = |&bytes: &u64| table.divide(files, bytes).len().div_ceil(slots) as u64 * bytes;
        (32..48).map(|part| even * part / 32).min_by_key(duration).unwrap_or(even)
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

/// Whether the filter has a subquery, and its input has stages of its own that do not depend on the filter.
fn runs_beside_subqueries(filter: &Filter) -> bool {
    let mut steps = std::iter::successors(Some(&*filter.input), |step| step.inputs().first().copied());
    let first_stage =
        steps.find(|it| matches!(it, LogicalPlan::Aggregate(_) | LogicalPlan::Join(_) | LogicalPlan::Window(_)));
    filter.predicate.contains_scalar_subquery() && !matches!(first_stage, None | Some(LogicalPlan::Window(_)))
}

/// Gives the tasks that are more than half full one size, their mean. The scheduler starts larger tasks first, and would
/// otherwise bring together those of the stores whose files happen to fill tasks best.
fn level_sizes(tasks: &mut [Task], task_bytes: u64) {
    let full = tasks.iter_mut().filter(|task| task.bytes > task_bytes / 2 && task.bytes <= task_bytes).collect_vec();
    let mean = full.iter().map(|task| task.bytes).sum::<u64>() / full.len().max(1) as u64;
    full.into_iter().for_each(|task| task.bytes = mean);
}

/// Makes the last tasks of a large scan smaller and smaller, so that all slots end at about the same time although
/// their cores differ in speed. Each size gets half of the work that remains, which is known as *factoring*.
fn halve_last_tasks(tasks: &mut Vec<Task>, mut task_bytes: u64, slots: usize) {
    while task_bytes >= MIN_HALVED_BYTES && tasks.len() >= 4 * slots {
        for mut task in tasks.split_off(tasks.len() - 2 * slots) {
            // The pieces of a file fit together only as they were divided, so a task is cut between its files.
            if task.files.len() > 1 {
                task.bytes /= 2;
                let files = task.files.drain(..task.files.len() / 2).collect();
                tasks.push(Task { files, ..task.clone() });
            }
            tasks.push(task);
        }
        task_bytes /= 2;
    }
}

pub(crate) fn single_task(plan: Arc<dyn ExecutionPlan>) -> Result<Fragment> {
    let types = types_of(plan.schema().fields());
    let values = node(Operator::Values(datafusion_proto::bytes::physical_plan_to_bytes(plan)?), Vec::new(), types);
    Ok(Fragment::new(vec![TaskGroup::new(values, vec![Task::default()], unshrunk)], 0))
}

#[test]
fn the_last_tasks_of_a_large_scan_are_halved_and_read_the_same_files() {
    let part = |number: usize| -> FilePart {
        let file = serde_json::json!({
            "url": format!("s3://in/{number}"), "size": 1, "partition_values": [], "scan_bytes": 1, "is_splittable": false
        });
        serde_json::from_value(serde_json::json!({ "file": file, "piece": 0, "pieces": 1 })).unwrap()
    };
    let files = (0..160).map(part).collect_vec();
    let mebibytes = |task_bytes: u64, slots| {
        let task = |files: &[FilePart]| Task { files: files.to_vec(), bytes: task_bytes, ..Task::default() };
        let mut tasks = files.chunks(16).map(task).collect_vec();
        halve_last_tasks(&mut tasks, task_bytes, slots);
        assert!(tasks.iter().flat_map(|task| &task.files).eq(&files));
        tasks.iter().map(|task| task.bytes >> 20).dedup_with_count().collect_vec()
    };
    assert_eq!(mebibytes(1 << 30, 2), [(6, 1024), (4, 512), (8, 256)]);
    assert_eq!(mebibytes(1 << 28, 2), [(10, 256)]);
    assert_eq!(mebibytes(1 << 30, 3), [(10, 1024)]);
}
