//! A finished output file, and the index that ends it: `index, its length: u64, its hash: u64`.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::Corrupt;

const TRAILER_BYTES: u64 = 16;

/// Where one run's buckets are. Empty buckets are left out.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Run {
    pub start: u64,
    pub buckets: Vec<u16>,
    /// Counted from `start`.
    pub ends: Vec<u32>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Index {
    pub runs: Vec<Run>,
    /// Folds in every block's hash, so that the hash of the index stands for the whole file.
    pub blocks_hash: u64,
}

impl Index {
    /// Ends the file, and returns the digest and the number of bytes written.
    pub fn append_to(&self, file: &mut impl Write) -> io::Result<(u64, u64)> {
        let mut bytes = postcard::to_stdvec(self).map_err(io::Error::other)?;
        let digest = XxHash3_64::oneshot(&bytes);
        bytes.extend((bytes.len() as u64).to_le_bytes());
        bytes.extend(digest.to_le_bytes());
        file.write_all(&bytes)?;
        Ok((digest, bytes.len() as u64))
    }
}

/// A [`Run`] laid out for look-ups. A worker looks into thousands of outputs for each reader, so all of them are out
/// of the processor's cache, and a binary search would miss it at every step.
#[derive(Debug)]
struct Directory {
    start: u64,
    /// For each 64 buckets: which of them are in the run, and how many earlier ones are.
    groups: Box<[(u64, u32)]>,
    ends: Box<[u32]>,
}

impl Directory {
    fn new(run: Run) -> Self {
        let mut groups = Vec::new();
        for (bucket, earlier) in run.buckets.into_iter().map(usize::from).zip(0..) {
            groups.resize(groups.len().max(bucket / 64 + 1), (0, earlier));
            groups[bucket / 64].0 |= 1 << (bucket % 64);
        }
        Self { start: run.start, groups: groups.into(), ends: run.ends.into() }
    }

    /// How many of the run's buckets come before this one.
    fn position(&self, bucket: u32) -> usize {
        let Some((present, earlier)) = self.groups.get(bucket as usize / 64) else { return self.ends.len() };
        (earlier + (present & ((1 << (bucket % 64)) - 1)).count_ones()) as usize
    }

    fn offset(&self, position: usize) -> u64 {
        self.start + position.checked_sub(1).map_or(0, |previous| u64::from(self.ends[previous]))
    }
}

/// The index of an output file. It holds no descriptor.
#[derive(Debug)]
pub struct Output {
    runs: Vec<Directory>,
    digest: u64,
    bytes: u64,
}

impl Output {
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let corrupt = || io::Error::new(io::ErrorKind::InvalidData, Corrupt);
        let file = File::open(path)?;
        let bytes = file.metadata()?.len();
        let index_end = bytes.checked_sub(TRAILER_BYTES).ok_or_else(corrupt)?;
        let mut trailer = [[0; 8]; 2];
        file.read_exact_at(trailer.as_flattened_mut(), index_end)?;
        let [length, digest] = trailer.map(u64::from_le_bytes);

        let index_start = index_end.checked_sub(length).ok_or_else(corrupt)?;
        let mut encoded = vec![0; length as usize];
        file.read_exact_at(&mut encoded, index_start)?;
        if XxHash3_64::oneshot(&encoded) != digest {
            return Err(corrupt());
        }
        let index: Index = postcard::from_bytes(&encoded).map_err(|_| corrupt())?;
        Ok(Self { runs: index.runs.into_iter().map(Directory::new).collect(), digest, bytes })
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// The size of the file.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The byte ranges that hold these buckets: whole blocks, at most one range a run, and none empty.
    pub fn spans(&self, buckets: Range<u32>) -> impl Iterator<Item = Range<u64>> + '_ {
        self.runs.iter().filter_map(move |run| {
            let (first, end) = (run.position(buckets.start), run.position(buckets.end));
            (first < end).then(|| run.offset(first)..run.offset(end))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_counts_the_buckets_before_any_bucket() {
        for buckets in [vec![], vec![0], vec![1, 63, 64, 65, 300, 319, 65_535], (0..200).collect()] {
            let directory = Directory::new(Run { start: 0, buckets: buckets.clone(), ends: vec![0; buckets.len()] });
            for bucket in (0..70_000).chain([u32::MAX]) {
                assert_eq!(directory.position(bucket), buckets.partition_point(|&other| u32::from(other) < bucket));
            }
        }
    }
}
