//! What the planner asks of a task, and what the task answers. Columns have positions and types, but no names, so
//! that two uses of one subquery make equal plans.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use itertools::Itertools;
use reweave_shuffle::{OutputStatistics, Read, Routing, SortKey};
use reweave_tables::{Destination, FilePart, Layout, SkippedLines, WrittenFile};
use serde::{Deserialize, Serialize};

use crate::{
    AddTallies, Aggregate, BloomFilter, Expression, Join, Patch, Profile, Recursion, Tally, Unnest, Window, WindowCall,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagePlan {
    /// Each task runs one of these. There are several for a union, or where the pieces of a hot key need other
    /// operators than whole keys do.
    pub branches: Vec<Branch>,
    /// Seeds `random()` and sampling, together with the task's index.
    pub seed: u64,
    /// The memory that each task may use. It decides where a task spills, and so the order of its rows, which is why it
    /// is part of the plan.
    pub memory: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Branch {
    pub node: Node,
    pub sink: Sink,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub operator: Operator,
    pub inputs: Vec<Node>,
    /// Which of the operator's columns come out. Operators do not build the others.
    pub columns: Vec<usize>,
    /// The types of those columns.
    pub types: Vec<DataType>,
    /// What people know it by. Only the planner has it.
    #[serde(skip)]
    pub label: Option<Arc<str>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operator {
    /// Reads the task's files.
    Scan {
        layout: Layout,
        predicate: Option<Expression>,
        skip_malformed: bool,
    },
    /// Reads shuffled rows. A task's reads are listed in the order in which a depth-first walk meets these operators.
    Read {
        stored: Vec<DataType>,
    },
    /// An encoded DataFusion plan that needs no input.
    Values(Bytes),
    Unnest(Unnest),
    /// Evaluates each list of expressions on each batch, so several lists multiply the rows.
    Project(Vec<Vec<Expression>>),
    Filter(Expression),
    /// Passes a statement's edits, but [may end](crate::patch::until_second_edit) once they are sure to fail it.
    UntilSecondEdit,
    /// Appends each row's position.
    Number,
    /// Appends the task's index in its stage.
    TaskIndex,
    Limit {
        skip: u64,
        fetch: Option<u64>,
    },
    Sort {
        keys: Vec<SortKey>,
        fetch: Option<u64>,
    },
    Join(Join),
    /// Makes a Bloom filter of its input's keys, or a part of one.
    BuildBloomFilter(BloomFilter),
    /// Appends whether each row passes the Bloom filter that is its second input.
    TestBloomFilter(BloomFilter),
    Aggregate(Aggregate),
    /// The rows begin with so many keys and values. It makes the values NULL in each row that repeats all of those.
    BlankRepeats {
        keys: usize,
        values: usize,
    },
    /// Appends a column for each call. For a piece of a key, more inputs give the summaries before and after it.
    Window(Window),
    /// Reduces a piece of a hot key to the summary that its other pieces need. It takes the same inputs as `Window`,
    /// and so can also merge summaries.
    Summarize(Window),
    /// Tells from the outlines of a hot key's pieces which summaries each piece needs.
    LocateReaches(Window),
    AddTallies(AddTallies),
    /// Makes the summaries that these pieces read, from the tallies of all pieces.
    SummarizeTallies {
        window: Window,
        pieces: Range<u32>,
    },
    /// Drops the rows whose rank, by the window's one call, is sure to be above `most`. It holds `chunk_bytes` of rows
    /// at a time.
    RankLimit {
        window: Window,
        most: i64,
        chunk_bytes: u64,
    },
    Recurse(Recursion),
    /// Gives the rows that the recursion round it holds for this input.
    Held(usize),
    Patch(Patch),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sink {
    Shuffle {
        routing: Routing,
        run_bytes: u64,
        sample_bytes: u64,
        /// What to count for a window. The counts go to the bucket after the routing's last.
        tally: Option<Box<Tally>>,
    },
    /// Gathers output statistics, and keeps no rows.
    Sample {
        routing: Routing,
        sample_bytes: u64,
    },
    /// Only counts the rows, for `EXPLAIN ANALYZE`.
    Discard,
    /// Rows for the planner, which always travel in the report.
    Value {
        max_bytes: u64,
    },
    /// Rows for the client.
    Rows {
        schema: SchemaRef,
        /// Rows up to this size go in the report, and so in the job log. More are stored apart.
        inline_bytes: u64,
    },
    Table {
        schema: SchemaRef,
        destination: Box<Destination>,
        job_tag: String,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Task {
    pub branch: u32,
    pub files: Vec<FilePart>,
    pub reads: Vec<Read>,
    /// An estimate of the bytes that the task reads, once they are decoded.
    pub bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub rows_in: u64,
    pub rows_out: u64,
    pub bytes_out: u64,
    pub skipped_lines: SkippedLines,
    pub cpu_ms: u64,
    pub digest: u64,
    pub statistics: OutputStatistics,
    pub files: Vec<WrittenFile>,
    pub rows: Vec<Rows>,
    pub profile: Profile,
    /// The log's entries for the table's files that `files` replace.
    pub rewritten: Vec<String>,
}

/// A whole Arrow IPC stream, or the name under which the coordinator keeps one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Rows {
    Inline(Bytes),
    Stored(String),
}

impl Operator {
    /// An estimate of the working memory that the operator needs for each row that it holds. An aggregate measures its
    /// own.
    pub fn working_bytes_per_row(&self) -> usize {
        let sorting = |columns: usize| crate::sort::WORKING_BYTES_PER_ROW + 8 * columns;
        match self {
            Self::Sort { keys, .. } => sorting(keys.len()),
            Self::Window(window) => {
                sorting(window.keys.len() + window.order.len())
                    + window.calls.iter().map(WindowCall::working_bytes_per_row).sum::<usize>()
            }
            Self::Join(_) => 32,
            _ => 0,
        }
    }
}

impl StagePlan {
    /// How many buckets each task writes, if they all write the same number.
    pub fn buckets(&self) -> Option<u32> {
        let buckets = |branch: &Branch| match &branch.sink {
            Sink::Shuffle { routing, .. } => Some(routing.buckets()),
            _ => None,
        };
        self.branches.iter().map(buckets).all_equal_value().ok()?
    }

    /// The plan is compressed, since it may hold 65,535 cuts, and every worker is idle until it has its copy.
    pub fn encode(&self) -> Bytes {
        let plain = postcard::to_stdvec(self).expect("plain data always encodes");
        zstd::bulk::compress(&plain, zstd::DEFAULT_COMPRESSION_LEVEL).expect("any bytes can be compressed").into()
    }

    pub fn decode(bytes: &[u8]) -> std::io::Result<Self> {
        postcard::from_bytes(&zstd::decode_all(bytes)?).map_err(std::io::Error::other)
    }

    /// Whether the tasks' results outlive their workers, because they go to shared storage or to the coordinator.
    pub fn is_durable(&self) -> bool {
        !self.branches.iter().any(|branch| matches!(branch.sink, Sink::Shuffle { .. }))
    }
}

macro_rules! travels_as_bytes {
    ($($name:ty),*) => {$(
        impl $name {
            pub fn encode(&self) -> Bytes {
                postcard::to_stdvec(self).expect("plain data always encodes").into()
            }

            pub fn decode(bytes: &[u8]) -> Result<Self, postcard::Error> {
                postcard::from_bytes(bytes)
            }
        }
    )*};
}
travels_as_bytes!(Task, Report);
