//! Plans aggregates, so that no key is too large for the task that finishes it.
//!
//! Each task first reduces its own rows to partial states, so a hot key reaches the shuffle as about one row from each
//! task. `DISTINCT` becomes a grouping of its own, by the keys *and* the value, which spreads a hot key's values
//! evenly. The plain calls beside it are computed in the same pass. Grouping sets, and several different `DISTINCT`s, copy each row once for each set, with NULL in the columns
//! that the set must not see. Many `DISTINCT`s are [stacked](crate::stacked_calls), so that the copies stay narrow.
//!
//! Functions whose state grows with their rows, such as `array_agg`, are split only if they have [one order](crate::sorted_lists).
//! Otherwise each key is shuffled whole to one task.

use std::ops::Range;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_err, not_impl_err};
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{self, AggregateUDF, Expr, GroupingSet, lit};
use datafusion::physical_expr::PhysicalExprRef;
use itertools::Itertools;
use reweave_operators::{Aggregate, Argument, Call, Emit, Feed, Function, Operator, narrow};
use reweave_shuffle::SortKey;

use crate::Planner;
use crate::columns::{Columns, column, literal, name_of, null};
use crate::cuts::Distribution;
use crate::distinct_values::{self, is_total, skips_nulls};
use crate::exchange::by_hash;
use crate::fragment::{Fragment, TaskGroup, first_bucket, unshrunk};
use crate::nodes::{aggregate_node, extend, project, reader};
use crate::partition::KeyGroups;
use crate::runtime_filter::RuntimeFilter;
use crate::sorted_lists::common_order;
use crate::stacked_calls::MANY_DISTINCTS;

/// A partial aggregate is assumed to make its input this many times smaller.
pub const SHRINKAGE: u64 = 8;

/// Whether a group's state stays small, and can be put together from parts in any order.
pub fn is_algebraic(function: &AggregateUDF) -> bool {
    !matches!(function.name(), "array_agg" | "string_agg" | "median" | "percentile_cont" | "nth_value")
}

/// Where a key is kept whole, DISTINCT is left to the function's accumulator, and most of DataFusion's ignore it.
pub fn check_distinct(function: &Function) -> Result<()> {
    const OBEYING: [&str; 7] = ["count", "sum", "avg", "array_agg", "string_agg", "median", "percentile_cont"];
    const UNAFFECTED: [&str; 9] =
        ["min", "max", "bit_and", "bit_or", "bool_and", "bool_or", "first_value", "last_value", "approx_distinct"];
    let name = function.name.as_str();
    if function.distinct && !OBEYING.contains(&name) && !UNAFFECTED.contains(&name) {
        return not_impl_err!(
            "{name} takes no DISTINCT in a moving frame, or beside an aggregate such as string_agg; \
             compute it in a query of its own"
        );
    }
    Ok(())
}

/// An aggregate call whose arguments and filter are columns of its input.
pub struct Term {
    pub function: Function,
    pub columns: Vec<usize>,
    pub filter: Option<usize>,
}

impl Term {
    pub fn call(&self) -> Call {
        Call {
            function: self.function.clone(),
            feed: Feed::Values { columns: self.columns.clone(), filter: self.filter },
        }
    }

    /// The call's own order, by the columns of its input.
    pub fn order(&self) -> Vec<SortKey> {
        self.function.order.iter().map(|key| SortKey { column: self.columns[key.column], ..*key }).collect()
    }

    pub fn inputs(&self) -> Vec<usize> {
        self.columns.iter().copied().chain(self.filter).collect()
    }

    /// Renumbers the call for an input that has its arguments and its filter side by side, from the column `first` on.
    fn move_to(&mut self, first: usize) {
        self.columns.iter_mut().chain(&mut self.filter).zip(first..).for_each(|(column, moved)| *column = moved);
    }
}

impl Planner<'_> {
    pub(crate) async fn lower_aggregate(
        &self,
        plan: &logical_expr::Aggregate,
        filters: &[RuntimeFilter],
    ) -> Result<Fragment> {
        let rows = self.lower_filtered(&plan.input, filters).await?;
        if rows.are_many_pairs
            && let Some(groups) = self.aggregate_before_join(plan).await?
        {
            return Ok(groups);
        }
        self.aggregate(plan, rows).await
    }

    /// Aggregates the rows of the plan's input.
    pub(crate) async fn aggregate(&self, plan: &logical_expr::Aggregate, rows: Fragment) -> Result<Fragment> {
        let mut calls: Vec<_> = plan.aggr_expr.iter().map(|it| aggregate_in(it).cloned()).try_collect()?;
        for call in calls.iter_mut().filter(|call| call.func.order_sensitivity().is_insensitive()) {
            call.params.order_by.clear();
        }
        distinct_values::share(&mut calls, plan.input.schema());
        let key_expressions = grouping_set_to_exprlist(&plan.group_expr)?;
        let sets = grouping_sets(&plan.group_expr, &key_expressions);
        let mut names = key_expressions.iter().map(|key| name_of(key)).collect_vec();

        // A copy of a row must not count for the calls that it was not made for. So if rows are copied, every call gets
        // a filter, unless the NULL in its place does as well.
        let distincts =
            calls.iter().filter(|call| call.params.distinct).map(|call| (&call.params.args, &call.params.order_by));
        let draws = distincts.clone().any(|(values, _)| values.iter().any(Expr::is_volatile));
        let blanks_rows = sets.is_some() || draws || distincts.unique().count() > 1;
        let mut columns = Columns::none(self, plan.input.schema(), rows.types());
        let mut keys = columns.add_all(key_expressions.iter().copied())?;
        let terms: Vec<Term> =
            calls.iter().map(|call| term(call, &mut columns, blanks_rows && !skips_nulls(call))).try_collect()?;
        let mut rows = Fragment { ordered: false, ..rows.project(columns.expressions)? };
        let mut plain_calls = terms.iter().map(Term::call).collect_vec();
        if let Some(sets) = sets {
            let nulls: Vec<_> = rows.types().iter().map(null).try_collect()?;
            let mut blank = self.one_row().await?.project(nulls)?;
            if calls.iter().all(|call| is_algebraic(&call.func) && !call.params.distinct) {
                // Each task first groups by all the keys, so that it copies its groups for each set and not its rows.
                let emit = Emit::partial(self.settings.flush_bytes());
                let finest = Aggregate { keys, calls: plain_calls, emit };
                let reduced = |rows: Fragment| rows.try_map(|rows| aggregate_node(rows, &finest));
                (rows, blank) = (reduced(rows)?, reduced(blank)?);
                Aggregate { keys, calls: plain_calls, .. } = merging(&finest, emit)?;
            }
            let (id_type, first) = (plan.schema.field(keys.len()).data_type(), rows.types().len());
            rows = expand_sets(rows, blank, &keys, &sets, id_type)?;
            keys = (first..rows.types().len()).collect();
            names.push("grouping".to_owned());
        }

        if let Some(call) = calls.iter().find(|call| !is_algebraic(&call.func)) {
            let those = |algebraic| terms.iter().zip(&calls).filter(move |it| is_algebraic(&it.1.func) == algebraic);
            let [lists, others] = [false, true].map(|algebraic| those(algebraic).map(|it| it.0).collect_vec());
            if let Some(order) = common_order(&lists, &others) {
                let aggregate = Aggregate { keys, calls: plain_calls, emit: Emit::Values };
                return self.aggregate_in_order(rows, aggregate, order, names).await;
            }
            let whole_keys_for = Some(call.func.name().to_owned());
            let distribution = Distribution { keys, key_names: names, whole_keys_for, ..Distribution::default() };
            return self.aggregate_whole_keys(rows, distribution, &calls, terms).await;
        }
        let calls = match value_sets(&terms).len() {
            0 => plain_calls,
            MANY_DISTINCTS.. => return self.aggregate_stacked(rows, &keys, &terms, &names).await,
            _ => {
                let calls;
                (rows, calls) = self.deduplicate(rows, &keys, terms, &names, true).await?;
                keys = (0..keys.len()).collect();
                calls
            }
        };
        self.reduce(rows, Aggregate { keys, calls, emit: Emit::Values }, &names).await
    }

    /// Groups by the keys and the DISTINCT values. Returns those groups, and the calls that finish the job on them. A value
    /// passes a call's filter if any of its rows does. Without `copies_rows`, each row must have values for only one `DISTINCT`.
    pub(crate) async fn deduplicate(
        &self,
        rows: Fragment,
        keys: &[usize],
        mut terms: Vec<Term>,
        names: &[String],
        copies_rows: bool,
    ) -> Result<(Fragment, Vec<Call>)> {
        let (types, value_sets) = (rows.types().to_vec(), value_sets(&terms));
        // The new columns are the keys, then each set of DISTINCT values, and then each plain call's inputs. Each but
        // the keys belongs to one copy of the row, and is NULL in the others.
        let mut layout: Vec<(usize, Option<usize>)> = keys.iter().map(|&key| (key, None)).collect();
        let mut starts = Vec::new();
        for (copy, values) in value_sets.iter().enumerate() {
            starts.push(layout.len());
            layout.extend(values.iter().map(|&value| (value, Some(copy))));
        }
        let grouped = layout.len();
        let values = if can_part_states_from_values(&terms)? { grouped - keys.len() } else { 0 };
        let mut plain = Vec::new();
        for term in &mut terms {
            let copy = value_sets.iter().position(|values| *values == term.columns).filter(|_| term.function.distinct);
            let (inputs, first) =
                (if copy.is_some() { Vec::from_iter(term.filter) } else { term.inputs() }, layout.len());
            layout.extend(inputs.into_iter().map(|input| (input, copy.or(Some(0)))));
            term.move_to(copy.map_or(first, |copy| starts[copy]));
            plain.extend(if copy.is_some() { term.filter.map(|_| is_any_true(first)) } else { Some(term.call()) });
        }
        let list = |copy: usize| -> Result<Vec<PhysicalExprRef>> {
            let shown = |&(source, owner): &(usize, Option<usize>)| match owner.is_none_or(|owner| owner == copy) {
                true => Ok(column(source)),
                false => null(&types[source]),
            };
            layout.iter().map(shown).collect()
        };
        let lists = match copies_rows {
            true => (0..value_sets.len()).map(list).try_collect()?,
            false => vec![layout.iter().map(|&(source, _)| column(source)).collect()],
        };

        let by_value = Aggregate { keys: (0..grouped).collect(), calls: plain, emit: Emit::States };
        let mut merges = merging(&by_value, Emit::States)?.calls.into_iter();
        let finish = |mut term: Term| match std::mem::take(&mut term.function.distinct) {
            true if term.filter.is_none() => Some(term.call()),
            true => {
                let Feed::States(passes) = merges.next()?.feed else { return None };
                Some(Term { filter: Some(passes[0]), ..term }.call())
            }
            false => merges.next(),
        };
        let calls = terms.into_iter().filter_map(finish).collect();
        let names = names.iter().cloned().pad_using(grouped, |_| "value".to_owned()).collect_vec();
        let rows = rows.try_map(|rows| project(rows, &lists))?;
        Ok((self.reduce_with_values(rows, by_value, values, &names).await?, calls))
    }

    /// Runs an aggregate of algebraic calls over all the rows.
    pub(crate) async fn reduce(&self, rows: Fragment, aggregate: Aggregate, names: &[String]) -> Result<Fragment> {
        self.reduce_with_values(rows, aggregate, 0, names).await
    }

    /// The same, with `values` as in [`Emit::Partial`]. If there are any, the groups whose values are NULL may repeat.
    async fn reduce_with_values(
        &self,
        rows: Fragment,
        aggregate: Aggregate,
        values: usize,
        names: &[String],
    ) -> Result<Fragment> {
        let emit = Emit::Partial { flush_bytes: self.settings.flush_bytes(), values };
        let partial = Aggregate { emit, ..aggregate.clone() };
        let bytes = if aggregate.keys.is_empty() { 0 } else { rows.bytes / SHRINKAGE };
        let states = Fragment { bytes, ..rows.try_map(|rows| aggregate_node(rows, &partial))?.step("aggregate") };
        let finish = merging(&aggregate, aggregate.emit)?;
        let key_groups = self.shuffle_states(states, &finish, names, None).await?;

        // After a repartition, a bucket may hold only a part of a key. A sampling task that read it alone would give
        // false rows.
        let shrink = if key_groups.was_repartitioned() { unshrunk } else { first_bucket };
        let node = |aggregate: &Aggregate| aggregate_node(reader(&key_groups.exchange.types), aggregate);
        let blank_repeats = Operator::BlankRepeats { keys: finish.keys.len() - values, values };
        let whole =
            if values > 0 { extend(reader(&key_groups.exchange.types), blank_repeats, &[]) } else { node(&finish)? };
        let (finished, hot) = (TaskGroup::new(whole, key_groups.whole_tasks(), shrink), key_groups.hot_tasks());
        if hot.is_empty() {
            return Ok(key_groups.fragment(vec![finished]).step("merge"));
        }

        // Even one row from each task can be too much, if the tasks are many or the states large. So each piece of such
        // a key is merged by itself, and the results are shuffled once more.
        let hot = TaskGroup::new(node(&merging(&aggregate, Emit::States)?)?, hot, shrink);
        let merged = key_groups.fragment(vec![hot]).step("merge");
        let last = self.shuffle_states(merged, &finish, names, Some("an aggregate".to_owned())).await?;
        let mut rows =
            Fragment { splits: Vec::new(), ..last.read().try_map(|states| aggregate_node(states, &finish))? };
        rows.groups.extend(Some(finished).filter(|group| !group.tasks.is_empty()));
        Ok(Fragment { bytes: key_groups.exchange.bytes, ..rows.step("merge") })
    }

    async fn shuffle_states(
        &self,
        states: Fragment,
        finish: &Aggregate,
        names: &[String],
        whole_keys_for: Option<String>,
    ) -> Result<KeyGroups> {
        let (total, keys) = (states.bytes, finish.keys.clone());
        let routing = by_hash(keys.clone(), self.settings.for_slots(states.slots).buckets(total, states.peak_bytes));
        let distribution = Distribution { keys, key_names: names.to_vec(), whole_keys_for, ..Distribution::default() };
        self.partition_exchange(self.exchange(states, routing, total).await?, &distribution).await
    }

    async fn aggregate_whole_keys(
        &self,
        mut rows: Fragment,
        mut distribution: Distribution,
        calls: &[AggregateFunction],
        mut terms: Vec<Term>,
    ) -> Result<Fragment> {
        terms.iter().try_for_each(|term| check_distinct(&term.function))?;
        // If only totals see a repeated row, each task merges its repeats. So a hot key with few values need not fit a task
        // with all its rows.
        let mut merges = Vec::new().into_iter();
        if terms.iter().all(|term| term.function.distinct || is_total(&term.function.name)) {
            let (held, totals): (Vec<_>, Vec<_>) = terms.iter_mut().partition(|term| term.function.distinct);
            let values = held.into_iter().flat_map(|term| term.columns.iter_mut().chain(&mut term.filter));
            let partial = Aggregate {
                keys: narrow(distribution.keys.iter_mut().chain(values)),
                calls: totals.iter().map(|term| term.call()).collect(),
                emit: Emit::partial(self.settings.flush_bytes()),
            };
            rows = rows.try_map(|rows| aggregate_node(rows, &partial))?;
            merges = merging(&partial, Emit::Values)?.calls.into_iter();
        }
        // `string_agg` asks for sorted rows, but sorts them by itself.
        let needs_order =
            |function: &AggregateUDF| function.order_sensitivity().hard_requires() && function.name() != "string_agg";
        let presorted = calls.iter().zip(&terms).filter(|(call, _)| needs_order(&call.func));
        let orders = presorted.map(|(_, term)| term.order()).filter(|order| !order.is_empty()).dedup().collect_vec();
        let mut rows = self.partition(rows, &distribution).await?.read();
        match &orders[..] {
            [] => {}
            [keys] => rows = rows.map(|rows| extend(rows, Operator::Sort { keys: keys.clone(), fetch: None }, &[])),
            _ => {
                return not_impl_err!(
                    "these aggregates need their rows in different orders; compute them in separate queries"
                );
            }
        }
        let finish = |term: &Term| (!term.function.distinct).then(|| merges.next()).flatten().unwrap_or(term.call());
        let aggregate =
            Aggregate { keys: distribution.keys, calls: terms.iter().map(finish).collect(), emit: Emit::Values };
        Ok(rows.try_map(|rows| aggregate_node(rows, &aggregate))?.step("aggregate"))
    }
}

/// Appends, for each set, the keys with NULL for those that are not in it, and the set's id. `blank` is one row that
/// counts for no call.
fn expand_sets(
    rows: Fragment,
    blank: Fragment,
    keys: &[usize],
    sets: &[Vec<bool>],
    id_type: &DataType,
) -> Result<Fragment> {
    let types = rows.types().to_vec();
    let (mut lists, mut totals) = (Vec::new(), Vec::new());
    for (index, set) in sets.iter().enumerate() {
        // This is DataFusion's numbering, which `grouping()` decodes. It has a bit for each absent key, and above
        // those, how often the same set has come before.
        let repeat = sets[..index].iter().filter(|earlier| *earlier == set).count() as u64;
        let id = set.iter().fold(repeat, |id, &present| id << 1 | u64::from(!present));
        let id = literal(ScalarValue::from(id).cast_to(id_type)?);
        let shown =
            keys.iter().zip(set).map(|(&key, &present)| if present { Ok(column(key)) } else { null(&types[key]) });
        let list: Vec<_> =
            (0..types.len()).map(|index| Ok(column(index))).chain(shown).chain([Ok(id)]).try_collect()?;
        // The grand total has a row even if the input has none.
        totals.extend((!set.contains(&true)).then(|| list.clone()));
        lists.push(list);
    }
    let expanded = rows.try_map(|rows| project(rows, &lists))?;
    if totals.is_empty() { Ok(expanded) } else { expanded.union(blank.try_map(|row| project(row, &totals))?) }
}

/// The different lists of columns that the `DISTINCT` calls take.
pub fn value_sets(terms: &[Term]) -> Vec<Vec<usize>> {
    terms.iter().filter(|term| term.function.distinct).map(|term| term.columns.clone()).unique().collect()
}

/// Whether the plain calls' states may travel beside NULL in place of the `DISTINCT` values, and would gain by it. A
/// `DISTINCT`'s filter has a state for each value. Counts alone take next to no room, and other states must be small when empty.
fn can_part_states_from_values(terms: &[Term]) -> Result<bool> {
    let (distinct, plain): (Vec<_>, Vec<_>) = terms.iter().partition(|term| term.function.distinct);
    let skips_nulls = |term: &&Term| is_total(&term.function.name) && term.inputs().len() == 1;
    let states: Vec<_> = plain.iter().map(|term| term.function.state_types()).flatten_ok().try_collect()?;
    Ok(distinct.iter().all(skips_nulls)
        && plain.iter().any(|term| term.function.name != "count")
        && states.iter().all(|state| state.is_primitive() || matches!(state, DataType::Boolean | DataType::Utf8)))
}

/// A call whose one state is its result.
fn is_any_true(column: usize) -> Call {
    let arguments = vec![Argument { data_type: DataType::Boolean, constant: None }];
    let function =
        Function { name: "bool_or".into(), arguments, order: Vec::new(), distinct: false, ignore_nulls: false };
    Call { function, feed: Feed::Values { columns: vec![column], filter: None } }
}

pub fn aggregate_in(expression: &Expr) -> Result<&AggregateFunction> {
    match expression {
        Expr::Alias(alias) => aggregate_in(&alias.expr),
        Expr::AggregateFunction(call) => Ok(call),
        other => internal_err!("{other} is not an aggregate"),
    }
}

fn term(call: &AggregateFunction, columns: &mut Columns, always_filter: bool) -> Result<Term> {
    let params = &call.params;
    let (mut positions, mut order) = (columns.add_all(&params.args)?, columns.add_order(&params.order_by)?);
    if params.distinct && order.iter().any(|key| key.column != positions[0]) {
        return not_impl_err!("{} with DISTINCT can be ordered only by its own value", call.func.name());
    }
    for key in &mut order {
        positions.push(std::mem::replace(&mut key.column, positions.len()));
    }
    let filter = params.filter.as_deref().cloned().or_else(|| always_filter.then(|| lit(true)));
    let function = Function {
        name: call.func.name().to_owned(),
        arguments: columns.arguments(&positions)?,
        order,
        distinct: params.distinct,
        ignore_nulls: params.null_treatment == Some(NullTreatment::IgnoreNulls),
    };
    Ok(Term { function, columns: positions, filter: filter.map(|filter| columns.add(&filter)).transpose()? })
}

/// For each set, which of the keys are in it.
fn grouping_sets(group_by: &[Expr], keys: &[&Expr]) -> Option<Vec<Vec<bool>>> {
    let sets: Vec<Vec<&Expr>> = match group_by {
        [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => sets.iter().map(|set| set.iter().collect()).collect(),
        [Expr::GroupingSet(GroupingSet::Rollup(all))] => {
            (0..=all.len()).map(|count| all[..count].iter().collect()).collect()
        }
        [Expr::GroupingSet(GroupingSet::Cube(all))] => all.iter().powerset().collect(),
        _ => return None,
    };
    Some(sets.iter().map(|set| keys.iter().map(|key| set.contains(key)).collect()).collect())
}

/// The aggregate that merges the partial states which `aggregate` gives.
pub fn merging(aggregate: &Aggregate, emit: Emit) -> Result<Aggregate> {
    let mut states: Range<usize> = 0..aggregate.keys.len();
    let keys = states.clone().collect();
    let merge = |call: &Call| {
        states = states.end..states.end + call.function.state_types()?.len();
        Ok(Call { function: call.function.clone(), feed: Feed::States(states.clone().collect()) })
    };
    Ok(Aggregate { keys, calls: aggregate.calls.iter().map(merge).collect::<Result<_>>()?, emit })
}
