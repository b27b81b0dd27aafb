//! Tells the scheduler which parts of files a stage's tasks read, so that it can send them to the caches that have those.

use reweave_operators::{Node, Operator, Task};
use reweave_planner::Stage;
use reweave_scheduler::{FileSpan, MOST_CACHED_PARTS};
use reweave_tables::{FilePart, Format};

/// It is empty if the stage has no files, or too many.
pub fn spans_of(stage: &Stage) -> Vec<Vec<FileSpan>> {
    let span = |part: &FilePart| {
        let range = part.range_of(u16::MAX.into());
        FileSpan { file: part.file.identity(), start: range.start as u16, end: range.end as u16, bytes: part.bytes() }
    };
    let spans = |task: &Task| match is_cacheable(&stage.plan.branches[task.branch as usize].node) {
        true => task.files.iter().map(span).collect(),
        false => Vec::new(),
    };
    let parts: usize = stage.tasks.iter().map(|task| task.files.len()).sum();
    if (1..=MOST_CACHED_PARTS).contains(&parts) { stage.tasks.iter().map(spans).collect() } else { Vec::new() }
}

fn is_cacheable(node: &Node) -> bool {
    match &node.operator {
        Operator::Scan { layout, .. } => matches!(layout.format, Format::Parquet | Format::Delta),
        // It replaces the files that it reads.
        Operator::Patch(_) => false,
        _ => node.inputs.iter().any(is_cacheable),
    }
}
