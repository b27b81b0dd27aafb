//! A finished output file, and the index at its end, which says where each bucket's blocks are.
//!
//! The file ends with `index, its length: u64, its hash: u64`. The index includes a hash of all the blocks, so its own
//! hash is the *digest* of the whole output.

use std::fs::File;
use std::io::{self, Write};
use std::iter::chain;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{Chain, Corrupt, extend_chain};

const TRAILER_BYTES: u64 = 16;
/// It seeds the index's hash, so that a file of another layout is corrupt and not misread. Raise it with any change.
const LAYOUT: u64 = 2;

/// Some neighbouring blocks of a file: where they lie, and how to know them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub bytes: Range<u64>,
    /// Their run's chain before the first of them, and after the last.
    chains: [Chain; 2],
}

impl Span {
    /// Moves past `blocks`, which were read from its start. Whether they were the right ones shows only with the last.
    pub fn advance(&mut self, blocks: &[u8]) -> Result<(), Corrupt> {
        let (start, chain) = (self.bytes.start + blocks.len() as u64, extend_chain(self.chains[0], blocks)?);
        if start >= self.bytes.end && chain != self.chains[1] {
            return Err(Corrupt);
        }
        (self.bytes.start, self.chains[0]) = (start, chain);
        Ok(())
    }

    /// All of a file, which is not only blocks, and so cannot be checked by [`Self::advance`].
    pub fn of_file(bytes: u64) -> Self {
        Self { bytes: 0..bytes, chains: [0; 2] }
    }
}

/// Where each bucket is in one run. It is a bitmap with counts and not a sorted list, because a worker looks into
/// thousands of outputs for each reader, and a binary search would miss the processor's cache at every step. The tables
/// are plain bytes, so that loading one is only a copy.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    start: u64,
    /// For every 64 buckets, a `u64` with a bit for each that is in the run, and a `u32` that counts the earlier ones.
    groups: Bytes,
    /// For each bucket that is in the run, where it ends (`u32`), counted from `start`, and the run's [`Chain`] there.
    ends: Bytes,
}

impl Run {
    /// `ends` has each bucket that is not empty, in order, with the offset at which it ends, and the chain there.
    pub fn new(start: u64, ends: &[(usize, u32, Chain)]) -> Self {
        let mut groups: Vec<(u64, u32)> = Vec::new();
        for (&(bucket, ..), earlier) in ends.iter().zip(0..) {
            groups.resize(groups.len().max(bucket / 64 + 1), (0, earlier));
            groups[bucket / 64].0 |= 1 << (bucket % 64);
        }
        let groups = groups.iter().flat_map(|(present, earlier)| chain(present.to_le_bytes(), earlier.to_le_bytes()));
        let ends = ends.iter().flat_map(|&(_, end, chain)| [end, chain]).flat_map(u32::to_le_bytes);
        Self { start, groups: groups.collect(), ends: ends.collect() }
    }

    /// The offset in the file at which a bucket starts, or would start if it had any rows, and the chain there.
    fn start_of(&self, bucket: u32) -> (u64, Chain) {
        let ends = self.ends.as_chunks::<8>().0;
        let earlier = self.groups.as_chunks::<12>().0.get(bucket as usize / 64).map_or(ends.len(), |group| {
            let mut group = &group[..];
            ((group.get_u64_le() & ((1 << (bucket % 64)) - 1)).count_ones() + group.get_u32_le()) as usize
        });
        let mut previous = earlier.checked_sub(1).map_or(&[0; 8][..], |previous| &ends[previous]);
        (self.start + u64::from(previous.get_u32_le()), previous.get_u32_le())
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Index {
    pub runs: Vec<Run>,
    /// A hash of every block's hash, so that the hash of the index stands for the whole file.
    pub blocks_hash: u64,
}

impl Index {
    /// Ends the file, and returns the digest and the number of bytes written.
    pub fn append_to(&self, file: &mut impl Write) -> io::Result<(u64, u64)> {
        let mut bytes = postcard::to_stdvec(self).map_err(io::Error::other)?;
        let digest = XxHash3_64::oneshot_with_seed(LAYOUT, &bytes);
        bytes.extend((bytes.len() as u64).to_le_bytes());
        bytes.extend(digest.to_le_bytes());
        file.write_all(&bytes)?;
        Ok((digest, bytes.len() as u64))
    }
}

/// The index of an output file. It does not keep the file open.
#[derive(Debug)]
pub struct Output {
    runs: Vec<Run>,
    pub digest: u64,
    /// The size of the file.
    pub bytes: u64,
}

impl Output {
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let file = File::open(path)?;
        let bytes = file.metadata()?.len();
        let tail_from = |start: u64| {
            let mut tail = vec![0; (bytes - start) as usize];
            file.read_exact_at(&mut tail, start).map(|()| tail)
        };
        let start = Self::index_start(&tail_from(bytes.saturating_sub(TRAILER_BYTES))?, bytes)?;
        Self::from_tail(&tail_from(start)?, bytes)
    }

    /// Fails if the file ends in another output's index.
    pub fn open_expecting(path: impl AsRef<Path>, digest: u64) -> io::Result<Self> {
        Some(Self::open(path)?).filter(|output| output.digest == digest).ok_or_else(corrupt)
    }

    /// Where the index begins in a file of this size, which ends in `tail`.
    pub fn index_start(tail: &[u8], bytes: u64) -> io::Result<u64> {
        let (_, length, _) = split_trailer(tail)?;
        bytes.checked_sub(length.saturating_add(TRAILER_BYTES)).ok_or_else(corrupt)
    }

    /// The index of a file of this size, from a `tail` that begins no later than the index does.
    pub fn from_tail(tail: &[u8], bytes: u64) -> io::Result<Self> {
        let (before, length, digest) = split_trailer(tail)?;
        let encoded = &before[before.len().checked_sub(length as usize).ok_or_else(corrupt)?..];
        if XxHash3_64::oneshot_with_seed(LAYOUT, encoded) != digest {
            return Err(corrupt());
        }
        let index: Index = postcard::from_bytes(encoded).map_err(|_| corrupt())?;
        Ok(Self { runs: index.runs, digest, bytes })
    }

    /// What this index takes in memory.
    pub fn index_bytes(&self) -> usize {
        self.runs.iter().map(|run| size_of::<Run>() + run.groups.len() + run.ends.len()).sum()
    }

    /// The spans that hold these buckets. Each is of one run, and none is empty.
    pub fn spans(&self, buckets: Range<u32>) -> impl Iterator<Item = Span> + '_ {
        let span = move |run: &Run| {
            let ((start, before), (end, after)) = (run.start_of(buckets.start), run.start_of(buckets.end));
            Span { bytes: start..end, chains: [before, after] }
        };
        self.runs.iter().map(span).filter(|span| !span.bytes.is_empty())
    }
}

fn corrupt() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, Corrupt)
}

/// What comes before the trailer, and the index's length and hash.
fn split_trailer(tail: &[u8]) -> io::Result<(&[u8], u64, u64)> {
    let (rest, digest) = tail.split_last_chunk().ok_or_else(corrupt)?;
    let (rest, length) = rest.split_last_chunk().ok_or_else(corrupt)?;
    Ok((rest, u64::from_le_bytes(*length), u64::from_le_bytes(*digest)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_finds_the_start_of_any_bucket() {
        for buckets in [vec![], vec![0], vec![1, 63, 64, 65, 300, 319, 65_535], (0..200).collect()] {
            let ends: Vec<_> = buckets.iter().zip(1..).map(|(&bucket, end)| (bucket, end, 0)).collect();
            let run = Run::new(7, &ends);
            for bucket in (0..70_000).chain([u32::MAX]) {
                assert_eq!(
                    run.start_of(bucket).0,
                    7 + buckets.partition_point(|&other| other < bucket as usize) as u64
                );
            }
        }
    }
}
