//! Reorders a tree of inner joins, if the order in which it was written is likely to cost several times as much.
//!
//! Runtime filters already bring a selective table's keys to the others, whatever the order. What is left to avoid is a
//! join that multiplies rows, as that of customers and suppliers by their nation does. Keys that are equal to each
//! other form an equivalence *class*, which is assumed to have as many values as its smallest table has rows,
//! unless statistics show fewer. The order is greedy: the join that gives the fewest rows comes next.
//!
//! Outer joins are never moved, and nor are joins whose conditions are volatile or may fail.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, DFSchema, JoinConstraint, JoinType, NullEquality, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, Projection};
use itertools::Itertools;
use reweave_sql::{may_fail, without_null};

use crate::estimate::{Domain, Estimate, estimate};

const MAX_TABLES: usize = 24;
/// Estimates are rough, so the written order stays unless it seems to cost this many times as much as the best.
const MIN_GAIN: f64 = 3.0;

/// A set of the tree's leaves, with a bit for each.
type Tables = u32;
/// The two sides of each join. A join is listed after those that make its sides.
type Order = Vec<[Tables; 2]>;
/// One side of an equality, and the table that it reads.
type Key<'a> = (&'a Expr, Tables);

#[derive(Default)]
struct Graph<'a> {
    leaves: Vec<&'a LogicalPlan>,
    estimates: Vec<Estimate>,
    equalities: Vec<[Key<'a>; 2]>,
    classes: Vec<Vec<Key<'a>>>,
    /// At most how many values each key has, which is infinite where statistics do not tell.
    distinct: HashMap<Key<'a>, f64>,
    conditions: Vec<(&'a Expr, Tables)>,
    written: Order,
}

pub fn reorder_joins(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let plan = plan.transform_down_with_subqueries(without_useless_padding)?.data;
    let reorder = |plan: LogicalPlan| {
        if !matches!(plan, LogicalPlan::Join(_)) {
            return Ok(Transformed::no(plan));
        }
        let (mut graph, tree) = (Graph::default(), with_ordinary_keys(&plan));
        if graph.add(tree.as_ref().unwrap_or(&plan)).is_none() || graph.leaves.len() < 3 {
            return Ok(Transformed::no(plan));
        }
        graph.estimates = graph.leaves.iter().map(|leaf| estimate(leaf, state)).try_collect()?;
        let greedy = graph.greedy_order();
        let keeps_order = graph.cost(&graph.written) <= MIN_GAIN * graph.cost(&greedy);
        // A cost counts on the keys that others imply, which a join has only once it is built anew.
        let has_all_keys = graph.written.iter().all(|&sides| graph.implied_keys(sides).next().is_none());
        if keeps_order && has_all_keys || !graph.has_distinct_names() {
            return Ok(Transformed::no(plan));
        }
        let order = if keeps_order { graph.written.clone() } else { greedy };
        let joined = graph.build(Tables::MAX >> (Tables::BITS - graph.leaves.len() as u32), &order, plan.schema())?;
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::new_from_schema(joined, plan.schema().clone()))))
    };
    plan.transform_down_with_subqueries(reorder).data()
}

/// The tree of inner joins, if some take NULLs for equal, with two ordinary keys for each of theirs: whether it is NULL,
/// and its value or else any. They cost more, and pass on no runtime filter, so only a better order is worth them.
fn with_ordinary_keys(plan: &LogicalPlan) -> Option<LogicalPlan> {
    match plan {
        LogicalPlan::Projection(only) if only.expr.iter().all(|it| matches!(it, Expr::Column(_))) => {
            let input = with_ordinary_keys(&only.input)?.into();
            Projection::try_new_with_schema(only.expr.clone(), input, only.schema.clone())
                .ok()
                .map(LogicalPlan::Projection)
        }
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner => {
            let [left, right] = [&join.left, &join.right].map(|side| with_ordinary_keys(side).map(Arc::new));
            let is_null_safe = join.null_equality == NullEquality::NullEqualsNull;
            (is_null_safe || left.is_some() || right.is_some()).then_some(())?;
            let (left, right) =
                (left.unwrap_or_else(|| join.left.clone()), right.unwrap_or_else(|| join.right.clone()));
            let mut ordinary = Join { left, right, null_equality: NullEquality::NullEqualsNothing, ..join.clone() };
            if is_null_safe {
                let keys = |key: &Expr| Some([key.clone().is_null(), without_null(key, &join.schema)?]);
                let pairs = join.on.iter().map(|(left, right)| Some(keys(left)?.into_iter().zip(keys(right)?)));
                ordinary.on = pairs.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect();
            }
            is_movable(&ordinary).then_some(LogicalPlan::Join(ordinary))
        }
        _ => None,
    }
}

/// At most how many values a key has. One that is computed has no more than its columns have together.
fn values_of_key(key: &Expr, leaf: &LogicalPlan) -> f64 {
    let columns = key.column_refs().into_iter().map(|column| leaf.schema().maybe_index_of_column(column));
    let of_columns = columns
        .collect::<Option<Vec<_>>>()
        .map_or(f64::INFINITY, |it| Domain::of(leaf, &it.into_iter().sorted().collect_vec()).distinct);
    of_columns.min(if matches!(key.get_type(leaf.schema()), Ok(DataType::Boolean)) { 2.0 } else { f64::INFINITY })
}

/// An inner join drops the rows whose key is NULL. So an outer join below it need not pad that key's side with NULLs, and
/// as an inner join it can be reordered, and can pass on runtime filters.
fn without_useless_padding(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    fn unpad(plan: &mut Arc<LogicalPlan>, key: &Column) {
        if !plan.schema().has_column(key) {
            return;
        }
        match Arc::make_mut(plan) {
            LogicalPlan::Projection(only) if only.expr.contains(&Expr::Column(key.clone())) => {
                unpad(&mut only.input, key)
            }
            LogicalPlan::Join(join) if matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::Right) => {
                let is_left = join.left.schema().has_column(key);
                if join.join_type == if is_left { JoinType::Right } else { JoinType::Left } {
                    join.join_type = JoinType::Inner;
                }
                unpad(if is_left { &mut join.left } else { &mut join.right }, key)
            }
            _ => {}
        }
    }
    if let LogicalPlan::Join(join) = &mut plan
        && is_movable(join)
    {
        for (left, right) in &join.on {
            left.try_as_col().into_iter().for_each(|key| unpad(&mut join.left, key));
            right.try_as_col().into_iter().for_each(|key| unpad(&mut join.right, key));
        }
    }
    Ok(Transformed::yes(plan))
}

impl<'a> Graph<'a> {
    /// Adds a tree's leaves, keys and conditions to the graph, and returns its tables. Returns `None` if it cannot be
    /// reordered.
    fn add(&mut self, plan: &'a LogicalPlan) -> Option<Tables> {
        let mut below = plan;
        while let LogicalPlan::Projection(projection) = below
            && projection.expr.iter().all(|it| matches!(it, Expr::Column(_)))
        {
            below = &projection.input;
        }
        let join = match below {
            LogicalPlan::Join(join) if is_movable(join) => join,
            _ => {
                self.leaves.push(plan);
                return (self.leaves.len() <= MAX_TABLES).then(|| 1 << (self.leaves.len() - 1));
            }
        };
        let sides = [self.add(&join.left)?, self.add(&join.right)?];
        for (left, right) in &join.on {
            let keys = [left, right].map(|key| (key, self.tables_of(key)));
            if keys.iter().any(|(_, tables)| tables.count_ones() != 1) {
                return None;
            }
            let merged = self.classes.extract_if(.., |class| keys.iter().any(|key| class.contains(key)));
            let merged = merged.flatten().chain(keys).unique().collect();
            self.classes.push(merged);
            self.equalities.push(keys);
            for (key, table) in keys {
                let leaf = self.leaves[table.trailing_zeros() as usize];
                self.distinct.insert((key, table), values_of_key(key, leaf));
            }
        }
        for condition in join.filter.iter().flat_map(split_conjunction) {
            // A condition that reads fewer than two tables belongs to no particular join, so it stays where these two
            // sides meet.
            let tables = Some(self.tables_of(condition)).filter(|tables| tables.count_ones() > 1);
            self.conditions.push((condition, tables.unwrap_or(sides[0] | sides[1])));
        }
        self.written.push(sides);
        Some(sides[0] | sides[1])
    }

    fn tables_of(&self, expression: &Expr) -> Tables {
        let columns = expression.column_refs();
        let is_read = |leaf: &&LogicalPlan| columns.iter().any(|column| leaf.schema().has_column(column));
        self.leaves.iter().positions(is_read).map(|leaf| 1 << leaf).sum()
    }

    /// Whether all the leaves' columns have different names. They may not, if a projection between two joins had hidden
    /// one.
    fn has_distinct_names(&self) -> bool {
        self.leaves.iter().try_fold(DFSchema::empty(), |all, leaf| all.join(leaf.schema())).is_ok()
    }

    fn estimates_of(&self, tables: Tables) -> impl Iterator<Item = &Estimate> {
        self.estimates.iter().enumerate().filter(move |(leaf, _)| tables & 1 << leaf != 0).map(|(_, estimate)| estimate)
    }

    /// For each class that has a key on both sides, one key from each side.
    fn shared_classes(&self, sides: [Tables; 2]) -> impl Iterator<Item = (&Vec<Key<'a>>, [Key<'a>; 2])> {
        self.classes.iter().filter_map(move |class| {
            let [left, right] = sides.map(|side| class.iter().find(|(_, table)| table & side != 0));
            Some((class, [*left?, *right?]))
        })
    }

    /// The equalities between the two sides that were not written, but follow from others.
    fn implied_keys(&self, sides: [Tables; 2]) -> impl Iterator<Item = [Key<'a>; 2]> {
        let is_between = move |[a, b]: &[Key; 2]| sides.iter().all(|side| (a.1 | b.1) & side != 0);
        let is_written =
            move |class: &Vec<Key<'a>>| self.equalities.iter().any(|keys| is_between(keys) && class.contains(&keys[0]));
        self.shared_classes(sides).filter(move |(class, _)| !is_written(class)).map(|(_, keys)| keys)
    }

    /// The estimated number of rows from joining these tables in this order.
    fn rows(&self, tables: Tables, order: &Order) -> f64 {
        match order.iter().find(|[left, right]| left | right == tables) {
            Some(&sides) => self.joined_rows(sides, order),
            None => {
                self.estimates_of(tables).map(|estimate| estimate.unfiltered_rows.max(1.0) * estimate.selectivity).sum()
            }
        }
    }

    fn joined_rows(&self, sides: [Tables; 2], order: &Order) -> f64 {
        let sizes = |tables| self.estimates_of(tables).map(|estimate| estimate.unfiltered_rows.max(1.0));
        let values_of = |class: &Vec<Key<'a>>| {
            let distinct = class.iter().map(|key| self.distinct[key]).fold(1.0, f64::max);
            class.iter().flat_map(|(_, table)| sizes(*table)).fold(distinct, f64::min)
        };
        let values: f64 = self.shared_classes(sides).map(|(class, _)| values_of(class)).product();
        // Several keys together are assumed to be a foreign key, which has no more values than the smaller side has
        // rows.
        let [left, right] = sides.map(|side| sizes(side).fold(1.0, f64::max));
        self.rows(sides[0], order) * self.rows(sides[1], order) / values.min(left).min(right)
    }

    /// The cost of an order is the number of rows that are read, plus the number that its joins give.
    fn cost(&self, order: &Order) -> f64 {
        let read: f64 = self.estimates.iter().map(|estimate| estimate.unfiltered_rows.max(1.0)).sum();
        read + order.iter().map(|&sides| self.joined_rows(sides, order)).sum::<f64>()
    }

    fn greedy_order(&self) -> Order {
        let (mut parts, mut order) = ((0..self.leaves.len()).map(|leaf| 1 << leaf).collect_vec(), Order::new());
        while parts.len() > 1 {
            let pairs = parts.iter().copied().array_combinations::<2>();
            let ranked = pairs
                .map(|sides| (self.shared_classes(sides).next().is_none(), self.joined_rows(sides, &order), sides));
            let (.., sides) =
                ranked.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).expect("there are two parts");
            parts.retain(|part| !sides.contains(part));
            parts.push(sides[0] | sides[1]);
            order.push(sides);
        }
        order
    }

    /// Joins these tables, and keeps the columns that the `result` or a later join needs.
    fn build(&self, tables: Tables, order: &Order, result: &DFSchema) -> Result<Arc<LogicalPlan>> {
        let Some(&sides) = order.iter().find(|[left, right]| left | right == tables) else {
            return Ok(Arc::new(self.leaves[tables.trailing_zeros() as usize].clone()));
        };
        let is_first_met = |used: Tables| used & !tables == 0 && sides.iter().all(|side| used & side != 0);
        let written = self.equalities.iter().copied().filter(|[a, b]| is_first_met(a.1 | b.1));
        let on = written
            .chain(self.implied_keys(sides))
            .map(|[a, b]| if a.1 & sides[0] != 0 { (a.0.clone(), b.0.clone()) } else { (b.0.clone(), a.0.clone()) });
        let filter = conjunction(self.conditions.iter().filter(|(_, used)| is_first_met(*used)).map(|it| it.0.clone()));
        let (left, right) = (self.build(sides[0], order, result)?, self.build(sides[1], order, result)?);
        let (kind, nulls) = (JoinType::Inner, NullEquality::NullEqualsNothing);
        let join = Join::try_new(left, right, on.collect(), filter, kind, JoinConstraint::On, nulls, false)?;

        let open_classes = self.classes.iter().filter(|class| class.iter().any(|(_, table)| table & tables == 0));
        let later = open_classes.flatten().chain(self.conditions.iter().filter(|(_, used)| used & !tables != 0));
        let needed = later.flat_map(|(expression, _)| expression.column_refs()).collect_vec();
        let kept = join
            .schema
            .columns()
            .into_iter()
            .filter(|column| result.has_column(column) || needed.iter().any(|it| it.name == column.name));
        Ok(LogicalPlan::Projection(Projection::try_new(
            kept.map(Expr::Column).collect(),
            LogicalPlan::Join(join).into(),
        )?)
        .into())
    }
}

fn is_movable(join: &Join) -> bool {
    let mut expressions = join.on.iter().flat_map(|(left, right)| [left, right]).chain(&join.filter);
    let is_plain = join.join_type == JoinType::Inner && join.null_equality == NullEquality::NullEqualsNothing;
    is_plain && !expressions.any(|part| part.is_volatile() || may_fail(part, &join.schema))
}
