//! Attempts as bars, by worker and time.
//!
//! Invariant: a timeline has a few thousand bars however large the job. Past [`MAX_ROWS`], a row is a group of
//! workers. Past [`MAX_ATTEMPTS`], a bar is a stretch of time in which its row was about equally busy. Zooming in
//! undoes both.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::trace::{Attempt, Trace, Worker};

const MAX_ROWS: usize = 40;
const MAX_ATTEMPTS: usize = 3000;
const MAX_RERUNS: usize = 200;
/// A summarized row is divided into this many intervals of time, each drawn in one of this many shades.
const COLUMNS: u64 = 250;
const SHADES: f64 = 5.0;

/// The part to show: Unix times, and workers in the order of their names.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Zoom {
    pub from_ms: Option<u64>,
    pub to_ms: Option<u64>,
    pub first: Option<usize>,
    pub count: Option<usize>,
}

#[derive(Serialize)]
pub struct Timeline<'a> {
    pub from_ms: u64,
    pub to_ms: u64,
    pub rows: Vec<Row>,
    pub bars: Vec<Bar<'a>>,
    pub incidents: Vec<IncidentMark>,
    pub takeovers_ms: &'a [u64],
    /// The first few reruns that are in view. `rerun_count` counts all of those.
    pub reruns: Vec<Caption<'a>>,
    pub rerun_count: usize,
}

#[derive(Serialize)]
pub struct Row {
    pub label: String,
    pub first: usize,
    pub count: usize,
    /// How many bars may lie side by side.
    pub lanes: usize,
}

#[derive(Default, Serialize)]
pub struct Bar<'a> {
    pub row: usize,
    pub lane: usize,
    pub from_ms: u64,
    pub to_ms: u64,
    pub stage: u32,
    /// The fraction of the row's slots that were at work.
    pub busy: f64,
    pub is_rerun: bool,
    /// The attempt that the bar shows, unless it stands for many.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attempt: Option<Caption<'a>>,
}

#[derive(Serialize)]
pub struct Caption<'a> {
    pub stage: u32,
    pub task: u32,
    pub number: u32,
    pub worker: &'a str,
    pub is_running: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stopped: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub why: Option<&'a str>,
}

#[derive(Serialize)]
pub struct IncidentMark {
    pub row: usize,
    pub from_ms: u64,
    pub to_ms: u64,
    pub text: String,
    /// Whether the worker was given up, or has not come back.
    pub is_loss: bool,
}

/// An attempt in view, cut to fit it.
struct Placed<'a> {
    attempt: &'a Attempt,
    row: usize,
    lane: usize,
    time: Range<u64>,
}

pub fn timeline(trace: &Trace, job_ms: Range<u64>, zoom: Zoom) -> Timeline<'_> {
    let from_ms = zoom.from_ms.unwrap_or(0).min(job_ms.end).max(job_ms.start);
    let to_ms = zoom.to_ms.unwrap_or(u64::MAX).min(job_ms.end).max(from_ms + 1);
    let first = zoom.first.unwrap_or(0);
    let mut shown: Vec<(usize, &Worker)> = trace.workers.iter().enumerate().collect();
    // Names are sorted by length first, so that w9 comes before w10.
    shown.sort_unstable_by_key(|(_, worker)| (worker.name.len(), &worker.name));
    let shown: Vec<_> = shown.into_iter().skip(first).take(zoom.count.unwrap_or(usize::MAX)).collect();

    let (mut rows, mut incidents) = (Vec::new(), Vec::new());
    let mut row_and_lane = vec![None; trace.workers.len()];
    let per_row = shown.len().div_ceil(MAX_ROWS).max(1);
    for (row, group) in shown.chunks(per_row).enumerate() {
        let mut lanes = 0;
        for &(index, worker) in group {
            row_and_lane[index] = Some((row, lanes));
            lanes += worker.slots.len();
            incidents.extend(marks(worker, row, from_ms..to_ms));
        }
        let label = match group {
            [(_, only)] => only.name.to_string(),
            _ => format!("{} +{}", group[0].1.name, group.len() - 1),
        };
        rows.push(Row { label, first: first + row * per_row, count: group.len(), lanes });
    }

    let place = |attempt| {
        let &Attempt { worker, slot, start_ms, .. } = attempt;
        let ((row, lane), time) = (row_and_lane[worker]?, start_ms.max(from_ms)..attempt.until_ms(to_ms).min(to_ms));
        (time.start <= time.end).then_some(Placed { attempt, row, lane: lane + slot, time })
    };
    let placed: Vec<Placed> = trace.attempts.iter().filter_map(place).collect();
    let bars = if placed.len() <= MAX_ATTEMPTS {
        placed.iter().map(|it| Bar { attempt: Some(caption(trace, it.attempt)), lane: it.lane, ..it.bar() }).collect()
    } else {
        let bars = summarize(&placed, &rows, from_ms..to_ms);
        rows.iter_mut().for_each(|row| row.lanes = 1);
        bars
    };
    let reruns = placed.iter().filter(|it| it.attempt.why.is_some());
    let rerun_count = reruns.clone().count();
    let reruns = reruns.take(MAX_RERUNS).map(|it| caption(trace, it.attempt)).collect();
    Timeline { from_ms, to_ms, rows, bars, incidents, takeovers_ms: &trace.takeovers_ms, reruns, rerun_count }
}

impl Placed<'_> {
    fn bar(&self) -> Bar<'static> {
        let (from_ms, to_ms, is_rerun) = (self.time.start, self.time.end, self.attempt.why.is_some());
        Bar { row: self.row, from_ms, to_ms, stage: self.attempt.stage, busy: 1.0, is_rerun, ..Bar::default() }
    }
}

fn caption<'a>(trace: &'a Trace, attempt: &'a Attempt) -> Caption<'a> {
    let &Attempt { stage, task, number, .. } = attempt;
    let (worker, is_running) = (&*trace.workers[attempt.worker].name, attempt.end_ms.is_none());
    Caption {
        stage,
        task,
        number,
        worker,
        is_running,
        stopped: attempt.stopped.as_deref(),
        why: attempt.why.as_deref(),
    }
}

fn marks(worker: &Worker, row: usize, view: Range<u64>) -> impl Iterator<Item = IncidentMark> {
    worker.incidents.iter().filter_map(move |incident| {
        let (from_ms, to_ms) = (incident.from_ms, incident.to_ms.unwrap_or(u64::MAX).min(view.end));
        let (text, is_loss) =
            (format!("{} {}", worker.name, incident.describe()), incident.is_lost || incident.to_ms.is_none());
        (from_ms.max(view.start) <= to_ms).then_some(IncidentMark { row, from_ms, to_ms, text, is_loss })
    })
}

/// One interval of time in one summarized row.
#[derive(Clone, Copy, Default)]
struct Cell {
    busy_ms: u64,
    /// The stage of the attempt that fills the most of it, and how much that is.
    stage: u32,
    longest_ms: u64,
}

fn summarize(placed: &[Placed], rows: &[Row], view: Range<u64>) -> Vec<Bar<'static>> {
    let cell_ms = (view.end - view.start).div_ceil(COLUMNS);
    let column_of = |time_ms: u64| (time_ms - view.start) / cell_ms;
    let edge_ms = |column: u64| (view.start + column * cell_ms).min(view.end);
    let mut grid = vec![vec![Cell::default(); COLUMNS as usize + 1]; rows.len()];
    for Placed { attempt, row, time, .. } in placed {
        for column in column_of(time.start)..=column_of(time.end) {
            let cell = &mut grid[*row][column as usize];
            let overlap_ms = time.end.min(edge_ms(column + 1)) - time.start.max(edge_ms(column));
            cell.busy_ms += overlap_ms;
            (cell.longest_ms, cell.stage) = (cell.longest_ms, cell.stage).max((overlap_ms, attempt.stage));
        }
    }

    let mut bars = Vec::new();
    for (row, cells) in grid.iter().enumerate() {
        let full_ms = (cell_ms * rows[row].lanes as u64) as f64;
        let look = |cell: &Cell| (cell.stage, (cell.busy_ms as f64 / full_ms * SHADES).ceil().min(SHADES) / SHADES);
        let mut column = 0;
        for alike in cells.chunk_by(|a, b| look(a) == look(b)) {
            let ((stage, busy), from_ms) = (look(&alike[0]), edge_ms(column));
            column += alike.len() as u64;
            if busy > 0.0 {
                bars.push(Bar { row, from_ms, to_ms: edge_ms(column), stage, busy, ..Bar::default() });
            }
        }
    }
    // Reruns are too rare to colour a cell, and too important to leave out. They are drawn on top, one to a cell.
    let mut marked = BTreeSet::new();
    let reruns =
        placed.iter().filter(|it| it.attempt.why.is_some() && marked.insert((it.row, column_of(it.time.start))));
    bars.extend(reruns.map(Placed::bar));
    bars
}
