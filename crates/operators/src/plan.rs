//! What the planner asks of a task, and what the task answers. Columns have positions and types, but no names, so
//! that two uses of one subquery make equal plans.

use std::fmt;

use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use itertools::Itertools;
use reweave_shuffle::{OutputStatistics, Read, Routing, SortKey};
use reweave_tables::{Destination, FilePart, Layout, SkippedLines, WrittenFile};
use serde::{Deserialize, Serialize};

use crate::{Aggregate, BloomFilter, Expression, Join, Unnest, Window, WindowCall};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagePlan {
    /// Each task runs one. There are several for a union, or where split keys need other handling than whole ones.
    pub branches: Vec<Branch>,
    /// Seeds `random()` and sampling, together with the task's index.
    pub seed: u64,
    /// What each task may use. It decides where a task spills, and so the order of its rows.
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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operator {
    /// Reads the task's files.
    Scan {
        layout: Layout,
        predicate: Option<Expression>,
        skip_malformed: bool,
    },
    /// Takes the task's next read. Reads are listed in the order that a depth-first walk meets these.
    Read {
        stored: Vec<DataType>,
    },
    /// An encoded DataFusion plan that needs no input.
    Values(Bytes),
    Unnest(Unnest),
    /// Projects each batch once for each list.
    Project(Vec<Vec<Expression>>),
    Filter(Expression),
    /// Appends each row's position.
    Number,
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
    /// Appends a column for each call. For a piece of a key, more inputs give the summaries before and after it.
    Window(Window),
    /// What other pieces of a key need to know of this one. It takes the same inputs, and so can condense summaries.
    Summarize(Window),
    /// Drops rows whose rank, by the window's one call, is sure to be above `most`. It holds a chunk at a time.
    Leaders {
        window: Window,
        most: i64,
        chunk_bytes: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sink {
    Shuffle {
        routing: Routing,
        run_bytes: u64,
        sample_bytes: u64,
    },
    /// Gathers output statistics, and keeps no rows.
    Sample {
        routing: Routing,
        sample_bytes: u64,
    },
    /// Rows for the planner, which always travel in the report.
    Value {
        most_bytes: u64,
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
    /// About how much it reads, uncompressed.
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
}

/// A whole Arrow IPC stream, or the name under which the coordinator keeps one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Rows {
    Inline(Bytes),
    Stored(String),
}

impl Operator {
    /// About what it needs for each row that it holds, besides the row. An aggregate counts its own.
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

    /// It is compressed, since it may hold 65,535 cuts, and every worker is idle until it has its copy.
    pub fn encode(&self) -> Bytes {
        let plain = postcard::to_stdvec(self).expect("plain data always encodes");
        zstd::bulk::compress(&plain, zstd::DEFAULT_COMPRESSION_LEVEL).expect("any bytes can be compressed").into()
    }

    pub fn decode(bytes: &[u8]) -> std::io::Result<Self> {
        postcard::from_bytes(&zstd::decode_all(bytes)?).map_err(std::io::Error::other)
    }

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

/// The operators in the order that rows pass them, leaving out those that only reshape.
impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let name = match &self.operator {
            Operator::Scan { .. } => "scan",
            Operator::Read { .. } => "read",
            Operator::Values(_) => "values",
            Operator::Unnest(_) => "unnest",
            Operator::Project(_) | Operator::Number => return self.inputs[0].fmt(f),
            Operator::Filter(_) => "filter",
            Operator::Limit { .. } => "limit",
            Operator::Sort { .. } => "sort",
            Operator::Join(_) => "join",
            Operator::BuildBloomFilter(_) => "Bloom filter",
            Operator::TestBloomFilter(_) => "runtime filter",
            Operator::Aggregate(_) => "aggregate",
            Operator::Window(_) => "window",
            Operator::Summarize(_) => "summarize",
            Operator::Leaders { .. } => "top rows",
        };
        match &self.inputs[..] {
            [] => f.write_str(name),
            [input] => write!(f, "{input} > {name}"),
            inputs => write!(f, "({}) > {name}", inputs.iter().format(", ")),
        }
    }
}
