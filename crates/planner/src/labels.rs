//! Names a stage's operators for people, in the script's own words.
//!
//! A node knows its columns only by position. So it is labelled when it leaves the hands of the logical operator that
//! made it: when that operator has been lowered, or when it runs a stage. Labels are no part of a stage's fingerprint.

use std::collections::HashMap;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, ident};
use itertools::Itertools;
use reweave_operators::{Branch, Emit, Node, Operator, Profile, Task};
use reweave_protocol::api::OperatorStatus;
use reweave_tables::{File, Table};
use serde::{Deserialize, Serialize};

use crate::Planner;
use crate::fragment::Fragment;
use crate::window::sharing_a_sort;

/// Labels go into the job log, and an `IN` list may have any length.
const MAX_LABEL_CHARS: usize = 1000;
const LINE_WIDTH: usize = 80;

impl<'a> Planner<'a> {
    /// A planner whose new nodes belong to the top operator of `plan`.
    pub(crate) fn lowering(&self, plan: &'a LogicalPlan) -> Self {
        Self { operator: Some(plan), ..self.clone() }
    }

    /// Labels the nodes that have no label yet.
    pub(crate) fn label(&self, mut rows: Fragment) -> Fragment {
        let mut nodes = rows.groups.iter_mut().map(|group| &mut group.node).collect_vec();
        while let Some(node) = nodes.pop() {
            if node.label.is_none() {
                node.label = Some(label_of(&node.operator, self.operator).into());
                nodes.extend(&mut node.inputs);
            }
        }
        rows
    }
}

fn label_of(operator: &Operator, plan: Option<&LogicalPlan>) -> String {
    let name = match operator {
        Operator::Scan { .. } => "scan",
        Operator::Read { .. } | Operator::Held(_) => "read",
        Operator::Recurse(_) => "rounds of a recursion",
        Operator::Values(_) => "values",
        Operator::Unnest(_) => "unnest",
        Operator::Project(_) => "project",
        Operator::Patch(_) => "apply the edits",
        Operator::UntilSecondEdit => "look for a row that is edited twice",
        Operator::Number => "number the rows",
        Operator::TaskIndex => "number the task",
        Operator::LocateReaches(_) => "find where frames end",
        Operator::Filter(_) => "filter",
        Operator::Limit { .. } => "limit",
        Operator::Sort { .. } => "sort",
        Operator::Join(it) if it.is_range_join() => "range join",
        Operator::Join(_) => "join",
        Operator::BuildBloomFilter(_) => "build a Bloom filter",
        Operator::TestBloomFilter(_) => "test a Bloom filter",
        Operator::Aggregate(it) if it.calls.is_empty() => "distinct",
        Operator::Aggregate(it) if matches!(it.emit, Emit::Values) => "aggregate",
        Operator::Aggregate(_) => "partial aggregate",
        Operator::BlankRepeats { .. } => "keep each distinct value once",
        Operator::Window(_) => "window",
        Operator::Summarize(_) | Operator::SummarizeTallies { .. } => "summarize a window",
        Operator::AddTallies(_) => "add up counts",
        Operator::RankLimit { .. } => "top rows of each key",
    };
    match (operator, plan) {
        (Operator::Filter(_), Some(LogicalPlan::Filter(filter))) => format!("{name} {}", show(&filter.predicate)),
        (Operator::Sort { fetch, .. }, Some(LogicalPlan::Sort(sort))) => {
            let kept = fetch.map(|fetch| format!(", keeping {fetch}")).unwrap_or_default();
            format!("{name} by {}{kept}", sort.expr.iter().map(|key| key.with_expr(show(&key.expr))).format(", "))
        }
        (Operator::Project(_), Some(LogicalPlan::Projection(projection))) => {
            format!("{name} {}", projection.expr.iter().filter(|it| it.try_as_col().is_none()).map(show).format(", "))
        }
        (Operator::Join(_), Some(LogicalPlan::Join(join))) => {
            let keys = join.on.iter().map(|(left, right)| format!("{} = {}", show(left), show(right)));
            let conditions =
                keys.chain(join.filter.iter().map(|it| show(it).to_string())).pad_using(1, |_| "true".into());
            format!("{} {name} on {}", join.join_type.to_string().to_lowercase(), conditions.format(" AND "))
        }
        (Operator::Aggregate(_), Some(LogicalPlan::Aggregate(it))) => {
            let [calls, keys] = [&it.aggr_expr, &it.group_expr].map(|list| list.iter().map(show).join(", "));
            format!("{name} [{calls}] by [{keys}]")
        }
        (Operator::Window(_), Some(LogicalPlan::Window(window))) if let Ok((input, _)) = sharing_a_sort(window) => {
            let calls = window.schema.fields().iter().skip(input.schema().fields().len());
            format!("{name} {}", calls.map(|call| call.name()).format(", "))
        }
        _ => name.to_owned(),
    }
}

/// The expression for display. A call that the optimizer put in, such as `checked_add(a, b)`, is shown by the name of its
/// result, which is what the script wrote.
fn show(expression: &Expr) -> Expr {
    let shown = expression.clone().transform_up(|part| {
        let Expr::ScalarFunction(call) = &part else { return Ok(Transformed::no(part)) };
        let name = part.schema_name().to_string();
        Ok(match call.args.len() {
            _ if name.starts_with(call.name()) => Transformed::no(part),
            1 => Transformed::yes(ident(name)),
            _ => Transformed::yes(ident(format!("({name})"))),
        })
    });
    shown.expect("nothing above fails").data
}

pub(crate) fn scan_label(scan: &TableScan, table: &Table, files: &[&File]) -> String {
    let (read, all) = (files.len(), table.files.len() + table.skipped_files);
    let size = bytesize::ByteSize(files.iter().map(|file| file.size).sum());
    let columns = scan.projected_schema.fields().iter().map(|field| field.name()).format(", ");
    format!("scan {}: reads {read} of {all} files ({size}), skips {}, for [{columns}]", scan.table_name, all - read)
}

/// A stage's operators, drawn as one tree for each kind of task, from its sink down.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OperatorTrees {
    /// One for each operator, in the order of a task's profile. A long label has several lines.
    pub labels: Vec<String>,
    /// For each branch, the position of its first label. Branches that look alike share theirs.
    pub starts: Vec<usize>,
}

impl OperatorTrees {
    pub(crate) fn new(branches: &[Branch], tasks: &[Task], sink: &str) -> Self {
        let tasks = tasks.iter().into_group_map_by(|task| task.branch);
        let (mut trees, mut known) = (Self::default(), HashMap::new());
        for (index, branch) in (0..).zip(branches) {
            let tasks = tasks.get(&index).map_or(&[][..], Vec::as_slice);
            let stages_of = |read: usize| tasks.iter().filter_map(move |task| Some(task.reads.get(read)?.stage));
            let mut reads = (0..).map(|read| stages_of(read).dedup().unique().join(", "));
            let mut labels = vec![sink.to_owned()];
            draw(&branch.node, ["", ""], &mut reads, &mut labels);
            trees.starts.push(*known.entry(labels).or_insert_with_key(|labels| {
                trees.labels.extend_from_slice(labels);
                trees.labels.len() - labels.len()
            }));
        }
        trees
    }

    /// The sums of no profiles.
    pub fn empty_sums(&self) -> Vec<OperatorStatus> {
        self.labels.iter().map(|label| OperatorStatus { label: label.clone(), ..Default::default() }).collect()
    }

    pub fn add_profile(&self, sums: &mut [OperatorStatus], profile: &Profile) {
        let start = self.starts.get(profile.branch as usize).copied().unwrap_or_default();
        for (sum, metrics) in sums[start..].iter_mut().zip(&profile.operators) {
            sum.rows += metrics.rows;
            sum.time_us += metrics.time_us;
            sum.spilled_bytes += metrics.spilled_bytes;
        }
    }
}

/// `first` comes before the node's first line, and `margin` before all others. `reads` names the stage of each read.
fn draw(node: &Node, [first, margin]: [&str; 2], reads: &mut dyn Iterator<Item = String>, labels: &mut Vec<String>) {
    let label: String = match node.operator {
        Operator::Read { .. } => format!("read stage {}", reads.next().unwrap_or_default()),
        _ => node.label.iter().flat_map(|label| label.chars()).take(MAX_LABEL_CHARS).collect(),
    };
    let fill = |line: String, word: String| match line.len() + word.len() < LINE_WIDTH {
        true => Ok(format!("{line} {word}")),
        false => Err((line, word)),
    };
    let lines = label.split_whitespace().map(String::from).coalesce(fill);
    labels.push(format!("{first}{}", lines.format(&format!("\n{margin}    "))));
    for (index, input) in node.inputs.iter().enumerate() {
        let [first, rest] = match node.inputs.len() {
            1 => ["", ""],
            count if index + 1 == count => ["└─ ", "   "],
            _ => ["├─ ", "│  "],
        };
        draw(input, [&format!("{margin}{first}"), &format!("{margin}{rest}")], reads, labels);
    }
}
