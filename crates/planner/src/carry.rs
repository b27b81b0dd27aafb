//! Gives each piece of a window's hot key the summaries of all the others, in four short reads.
//!
//! Reading every other summary would cost pieces squared, and a sliding frame times the pieces. So neighbours form
//! groups. A piece reads the summaries of its own group, one that condenses all the groups before, and one for all
//! those after. Those two come from asking the same question of the groups, and so on until one group is left.
//!
//! ```text
//!  1 2 3 | 4 5 6 | 7 8 9 | 10 11 12        piece 8 reads (1 to 6), 7, 9 and (10 to 12)
//! ```
//!
//! A condensed summary is no larger than the frame, so the work is linear, and no task reads more than a few frames.

use std::ops::Range;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use itertools::Itertools;
use reweave_operators::{Node, Operator, Window};
use reweave_shuffle::Read;

use crate::Planner;
use crate::exchange::{Exchange, Portion, end_to_end, task_of};
use crate::nodes::{node, reader, select};
use crate::pieces::Pieces;

/// A piece's group should add little to its work. But reading this much costs less than a task to condense it.
const SLIGHT_BYTES: u64 = 32 << 10;

/// Summaries of what is far before a piece, near before it, near after it and far after it.
pub type Carry = [Portion; 4];

struct Carrier<'a> {
    planner: &'a Planner<'a>,
    /// Over only the columns that it uses, which `rows` reads.
    window: Window,
    rows: Node,
    /// Of a summary.
    types: Vec<DataType>,
    group_bytes: u64,
}

impl Planner<'_> {
    /// A carry for each piece of a hot key, or `None` if a frame is too wide for a task to hold.
    pub(crate) async fn carries(&self, pieces: &Pieces, window: &Window) -> Result<Option<Vec<Carry>>> {
        let (tasks, types) = (pieces.hot_tasks(), &pieces.exchange.types);
        if tasks.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let task_bytes = self.settings.task_bytes(tasks.iter().map(|task| task.bytes).sum());
        let mut narrow = window.clone();
        let used = narrow.narrow();
        let (rows, types) = (select(reader(types), &used), window.summary_types(types)?);
        let summarize = node(Operator::Summarize(narrow.clone()), vec![rows.clone()], types.clone());
        let summaries = self.note("summarize pieces", vec![(summarize, tasks)]).await?;

        let group_bytes = (task_bytes / 4).max(SLIGHT_BYTES.min(2 * task_bytes));
        let carrier = Carrier { planner: self, window: narrow, rows, types, group_bytes };
        let Some(carries) = carrier.among(&summaries, end_to_end(pieces.hot_keys().map(Vec::len))).await? else {
            return Ok(None);
        };
        let room = self.settings.most_held_bytes() - task_bytes;
        let fit = |carries: &Vec<Carry>| carries.iter().all(|carry| task_of(carry).bytes <= room);
        Ok(if fit(&carries) { Some(carries) } else { carrier.shortened(&carries).await?.filter(fit) })
    }
}

impl Carrier<'_> {
    /// A carry for each producer of `summaries`. Each key is a range of them.
    async fn among(&self, summaries: &Exchange, keys: Vec<Range<u32>>) -> Result<Option<Vec<Carry>>> {
        let keys = keys.into_iter().map(|key| summaries.groups(key, self.group_bytes)).collect_vec();
        let long_keys = keys.iter().filter(|groups| groups.len() > 1).collect_vec();
        let Some(outer) = self.among_groups(summaries, &long_keys).await? else { return Ok(None) };

        let (mut outer, mut carries) = (outer.into_iter(), Vec::new());
        for (groups, group) in keys.iter().flat_map(|groups| groups.iter().map(move |group| (groups, group))) {
            let [before, after] = match (groups.len() > 1).then(|| outer.next()).flatten() {
                Some([_, before, after, _]) => [before, after],
                None => [0..0, 0..0].map(|nobody| summaries.written_by(nobody)),
            };
            carries.extend(group.clone().map(|own| {
                let [earlier, later] = [group.start..own, own + 1..group.end].map(|near| summaries.written_by(near));
                [before.clone(), earlier, later, after.clone()]
            }));
        }
        Ok(Some(carries))
    }

    /// A carry with nothing far for each group of these keys.
    async fn among_groups(&self, summaries: &Exchange, keys: &[&Vec<Range<u32>>]) -> Result<Option<Vec<Carry>>> {
        if keys.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let groups = keys.iter().copied().flatten().map(|group| [group.clone(), 0..0]);
        let groups = groups.map(|halves| halves.map(|half| summaries.written_by(half))).collect();
        let Some(groups) = self.condense(vec![(self.window.clone(), groups)]).await? else { return Ok(None) };
        match Box::pin(self.among(&groups, end_to_end(keys.iter().map(|groups| groups.len())))).await? {
            Some(carries) if carries.iter().any(has_far_summaries) => self.shortened(&carries).await,
            carries => Ok(carries),
        }
    }

    /// The same carries with nothing far, and with only the rows that can be seen from between the two sides.
    async fn shortened(&self, carries: &[Carry]) -> Result<Option<Vec<Carry>>> {
        let (before, after) = carries.iter().cloned().map(|[a, b, c, d]| ([a, b], [c, d])).unzip();
        let sides = vec![(self.window.seen_from(true), before), (self.window.seen_from(false), after)];
        let Some(sides) = self.condense(sides).await? else { return Ok(None) };
        let count = carries.len() as u32;
        let carry = |own| [0..0, own..own + 1, count + own..count + own + 1, 0..0].map(|it| sides.written_by(it));
        Ok(Some((0..count).map(carry).collect()))
    }

    /// Runs a task for each pair of reads, which summarizes the summaries in them, unless one would be too large.
    async fn condense(&self, work: Vec<(Window, Vec<[Portion; 2]>)>) -> Result<Option<Exchange>> {
        let mut pairs = work.iter().flat_map(|(_, pairs)| pairs);
        if pairs.any(|pair| task_of(pair).bytes > self.planner.settings.most_held_bytes()) {
            return Ok(None);
        }
        let strand = |(window, pairs): (Window, Vec<[Portion; 2]>)| {
            let inputs = vec![self.rows.clone(), reader(&self.types), reader(&self.types)];
            let no_rows =
                |beside: &Portion| Portion { read: Read { producers: 0..0, ..beside.read.clone() }, bytes: 0 };
            let tasks = pairs.iter().map(|[first, second]| task_of([&no_rows(first), first, second])).collect();
            (node(Operator::Summarize(window), inputs, self.types.clone()), tasks)
        };
        self.planner.note("condense summaries", work.into_iter().map(strand).collect()).await.map(Some)
    }
}

/// It goes by producers and not by bytes, because a summary that was empty may not be so after a rerun that differs.
fn has_far_summaries([before, .., after]: &Carry) -> bool {
    !(before.read.producers.is_empty() && after.read.producers.is_empty())
}
