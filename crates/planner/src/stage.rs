//! What the planner hands to the coordinator, and gets back.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytesize::ByteSize;
use datafusion::common::{Result, internal_datafusion_err};
use reweave_operators::{Branch, Report, Sink, StagePlan, Task};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::fragment::Fragment;
use crate::{CostModel, Planner};

#[async_trait]
pub trait Runner: Send + Sync {
    /// Runs the stage, unless one with its fingerprint has run. If the job fails, the planner is simply dropped.
    async fn run(&self, stage: Stage) -> Arc<Finished>;

    /// Whether stages really run. If not, a subquery's value and a join's keys are unknown, and must skip no files.
    fn gives_values(&self) -> bool {
        true
    }

    /// Tells of the job's operators, before its first stage.
    fn announce(&self, _costs: &CostModel) {}

    /// Whether stages should come with their [`Stage::details`].
    fn wants_details(&self) -> bool {
        false
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stage {
    pub title: String,
    /// For EXPLAIN, a line for each logical operator that it completes, with the script's own names.
    #[serde(skip)]
    pub details: Vec<String>,
    pub plan: StagePlan,
    pub tasks: Vec<Task>,
    pub splits: Vec<Split>,
    /// The sizes of the partitions that it reads, before splitting, for display.
    pub bucket_bytes: Vec<u64>,
    /// A guess at the size of its output.
    pub expected_bytes: u64,
    /// The position in the [`CostModel`] of the last logical operator that it completes, if it completes any.
    pub last_operator: Option<usize>,
    /// Whether it only prepares for a later stage that reads the same input again.
    pub is_preliminary: bool,
}

impl Stage {
    pub fn fingerprint(&self) -> u128 {
        XxHash3_128::oneshot(&postcard::to_stdvec(&(&self.plan, &self.tasks)).expect("plain data always encodes"))
    }
}

pub struct Finished {
    pub stage: u32,
    /// The first accepted report of each task.
    pub reports: Vec<Arc<Report>>,
}

/// A partition that was too large for one task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Split {
    /// The stage that wrote it.
    pub source: u32,
    pub pieces: u32,
    pub rows: u64,
    /// Of that stage's output.
    pub share: f64,
    pub key: Option<String>,
    /// For a join, roughly how many rows the key will give, where that is many more than it reads.
    pub joined_rows: Option<f64>,
    /// For a window, the most that a piece reads of the others, where a sliding frame makes that more than a task.
    pub frame_bytes: Option<u64>,
    /// If it stayed in one piece, what needed it so.
    pub unsplit_for: Option<String>,
}

impl fmt::Display for Split {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { source, pieces, share, .. } = self;
        let decimals = usize::from(*share < 0.01);
        write!(
            f,
            "{} held {:.decimals$}% of stage {source}, ",
            self.key.as_deref().unwrap_or("one partition"),
            share * 100.0
        )?;
        match &self.unsplit_for {
            Some(reason) => write!(f, "and ran as one task, since {reason} needs a whole key")?,
            None => write!(f, "split into {pieces} pieces")?,
        }
        if let Some(size) = self.frame_bytes.map(ByteSize) {
            write!(f, "; a wide sliding frame, lag or lead makes each read up to {size} of the others")?;
        }
        self.joined_rows.map_or(Ok(()), |rows| write!(f, "; joining it gives about {rows:.0e} rows"))
    }
}

impl Planner<'_> {
    /// Runs a fragment as a stage. Its tasks keep their order, and each branch has the sink that is given for it.
    pub(crate) async fn run(
        &self,
        fragment: Fragment,
        verb: &str,
        sink: impl Fn(usize) -> Sink,
    ) -> Result<Arc<Finished>> {
        let title = match fragment.steps.is_empty() {
            true => verb.to_owned(),
            false => format!("{}, {verb}", fragment.steps.join(", ")),
        };
        let (mut branches, mut tasks) = (Vec::new(), Vec::new());
        for (index, strand) in fragment.strands.into_iter().enumerate() {
            tasks.extend(strand.tasks.into_iter().map(|task| Task { branch: index as u32, ..task }));
            branches.push(Branch { node: strand.node, sink: sink(index) });
        }
        if tasks.is_empty() {
            return Err(internal_datafusion_err!("planned a stage with no tasks: {title}"));
        }
        let plan = StagePlan { branches, seed: self.settings.seed, memory: self.slot_memory };
        let Fragment { mut splits, bucket_bytes, bytes: expected_bytes, last_operator, is_preliminary, .. } = fragment;
        splits.sort_by_key(|split| std::cmp::Reverse(split.rows));
        let mut stage = Stage {
            title,
            details: fragment.details,
            plan,
            tasks,
            splits,
            bucket_bytes,
            expected_bytes,
            last_operator,
            is_preliminary,
        };
        // Different stages must draw different random numbers.
        stage.plan.seed = stage.fingerprint() as u64;
        Ok(self.runner.run(stage).await)
    }
}
