//! Builds the tree of operators that a task runs, and works out the column types that each gives.
//!
//! Nodes know columns by position and never by name, so that equal subplans make equal stages.

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExprRef;
use itertools::Itertools;
use reweave_operators::{Aggregate, Emit, Expression, Join, JoinKind, Node, Operator, schema_of};
use reweave_shuffle::typical_width;

use crate::columns::{columns_in, narrowed, position_of};

pub fn node(operator: Operator, inputs: Vec<Node>, types: Vec<DataType>) -> Node {
    Node { operator, inputs, columns: (0..types.len()).collect(), types, label: None }
}

/// A node that reads shuffled rows of these types, from the task's next read.
pub fn reader(stored: &[DataType]) -> Node {
    node(Operator::Read { stored: stored.to_vec() }, Vec::new(), stored.to_vec())
}

/// An operator that gives its input's columns, and then those `added`.
pub fn extend(input: Node, operator: Operator, added: &[DataType]) -> Node {
    let types = [&input.types, added].concat();
    node(operator, vec![input], types)
}

/// Keeps these columns. It adds no operator, so the columns that are left out are never built.
pub fn select(input: Node, columns: &[usize]) -> Node {
    let types = columns.iter().map(|&column| input.types[column].clone()).collect();
    Node { columns: columns.iter().map(|&column| input.columns[column]).collect(), types, ..input }
}

/// Evaluates each list of expressions on each row, so several lists multiply the rows. The lists must agree in their
/// types.
pub fn project(input: Node, lists: &[Vec<PhysicalExprRef>]) -> Result<Node> {
    if let [list] = lists
        && let Some(columns) = list.iter().map(position_of).collect::<Option<Vec<_>>>()
    {
        return Ok(select(input, &columns));
    }
    let schema = schema_of(&input.types);
    let types = lists[0].iter().map(|expression| expression.data_type(&schema)).try_collect()?;
    let used = columns_in(lists.iter().flatten());
    let encode = |list: &Vec<_>| list.iter().map(|expression| Expression::new(&narrowed(expression, &used)?)).collect();
    let lists = lists.iter().map(encode).collect::<Result<_>>()?;
    Ok(node(Operator::Project(lists), vec![select(input, &used)], types))
}

pub fn types_of(fields: &[FieldRef]) -> Vec<DataType> {
    fields.iter().map(|field| field.data_type().clone()).collect()
}

/// The bytes that a typical row of these types takes in memory.
pub fn width_of(types: &[DataType]) -> u64 {
    types.iter().map(typical_width).sum::<u64>().max(1)
}

pub fn aggregate_node(input: Node, aggregate: &Aggregate) -> Result<Node> {
    let mut types = aggregate.keys.iter().map(|&key| input.types[key].clone()).collect_vec();
    for call in &aggregate.calls {
        match aggregate.emit {
            Emit::Values => types.push(call.function.result_type()?),
            _ => types.extend(call.function.state_types()?),
        }
    }
    Ok(node(Operator::Aggregate(aggregate.clone()), vec![input], types))
}

/// Drops repeated rows within a task. With `flush_bytes` it forgets the rows it has seen at that size, so some repeats
/// stay.
pub fn distinct(input: Node, flush_bytes: Option<u64>) -> Node {
    if input.types.is_empty() {
        return extend(input, Operator::Limit { skip: 0, fetch: Some(1) }, &[]);
    }
    let emit = flush_bytes.map_or(Emit::Values, Emit::partial);
    let aggregate = Aggregate { keys: (0..input.types.len()).collect(), calls: Vec::new(), emit };
    extend(input, Operator::Aggregate(aggregate), &[])
}

/// Joins two inputs in one task. `is_hot` says that they are slices of a hot key, where the right side has many equal
/// rows.
pub fn join_node([left, mut right]: [Node; 2], join: Join, is_hot: bool) -> Node {
    let mut types = left.types.clone();
    match join.kind {
        JoinKind::Mark => types.push(DataType::Boolean),
        kind if kind.gives_pairs() => types.extend_from_slice(&right.types),
        _ => {}
    }
    // A hash join visits every matching pair, even where one match is enough. So the right side's repeats are dropped
    // first.
    if !join.kind.gives_pairs() && (join.condition.is_none() || is_hot) {
        right = distinct(right, None);
    }
    node(Operator::Join(join), vec![left, right], types)
}
