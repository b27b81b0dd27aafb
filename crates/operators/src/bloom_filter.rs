//! A Bloom filter of the keys of one side of a join, with which the other side drops rows early.
//!
//! It travels as rows of (position, word), so several tasks can each make a part, and a reader simply ORs them
//! together.
//!
//! Invariant: whether a row passes depends only on its key, and every key that was added passes.

use std::iter::once_with;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, UInt32Array, UInt64Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Int64Type, SchemaRef, UInt32Type, UInt64Type};
use datafusion::common::Result;
use reweave_shuffle::{Routing, Spread, prefetch};
use serde::{Deserialize, Serialize};

use crate::batches::Batches;
use crate::encoded::{batch_of, expanded};
use crate::selection::Selection;

/// Words with four random bits set in each. Looking one up is cheaper than setting four bits from the hash.
static PATTERNS: [u64; 256] = {
    let (mut patterns, mut index, mut draw) = ([0u64; 256], 0, 1u64);
    while index < patterns.len() {
        draw = draw.wrapping_mul(0x5851_F42D_4C95_7F2D).wrapping_add(1);
        patterns[index] |= 1 << (draw >> 58);
        index += (patterns[index].count_ones() == 4) as usize;
    }
    patterns
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BloomFilter {
    pub keys: Vec<usize>,
    pub words: u32,
    /// Whether the one key is a signed integer that serves as the number of its bit. That needs no hash, and if the keys
    /// span no more than the bits, no key passes by mistake. `words` is then a power of two, and a NULL never passes.
    pub is_bitmap: bool,
}

impl BloomFilter {
    pub const TYPES: [DataType; 2] = [DataType::UInt32, DataType::UInt64];

    fn hashes(&self, keys: Vec<ArrayRef>) -> Result<Vec<u32>> {
        if self.is_bitmap {
            let keys = arrow::compute::cast(&keys[0], &DataType::Int64)?;
            return Ok(keys.as_primitive::<Int64Type>().values().iter().map(|&key| key as u32).collect());
        }
        let rows = keys[0].len();
        let routing = Routing::new((0..keys.len()).collect(), Vec::new(), Spread::Even(self.words));
        Ok(routing.hashes(&batch_of(keys, rows)?)?.collect())
    }

    /// The position of a key's word, and the key's bits in that word. Words are in the order of the shuffle's buckets,
    /// so tasks that read different buckets fill different words.
    fn place(&self, hash: u32) -> (usize, u64) {
        if self.is_bitmap { self.place_in_bitmap(hash) } else { self.place_of_hash(hash) }
    }

    fn place_in_bitmap(&self, key: u32) -> (usize, u64) {
        (((key / u64::BITS) & (self.words - 1)) as usize, 1 << (key % u64::BITS))
    }

    fn place_of_hash(&self, hash: u32) -> (usize, u64) {
        let position = (u64::from(hash) * u64::from(self.words)) >> 32;
        (position as usize, PATTERNS[usize::from(hash as u8)].rotate_left(hash >> 8))
    }

    fn contains(&self, words: &[u64], hashes: &[u32]) -> BooleanBuffer {
        match self.is_bitmap {
            true => have_their_bits(words, hashes, |key| self.place_in_bitmap(key)),
            false => have_their_bits(words, hashes, |hash| self.place_of_hash(hash)),
        }
    }

    pub(crate) fn build(self, rows: Batches, output: Selection) -> Batches {
        Box::new(once_with(move || {
            let mut words = vec![0; self.words as usize];
            for batch in rows {
                for hash in self.hashes(batch?.project(&self.keys)?.columns().to_vec())? {
                    let (position, bits) = self.place(hash);
                    words[position] |= bits;
                }
            }
            let (positions, words): (Vec<u32>, Vec<u64>) = (0..).zip(words).filter(|&(_, word)| word != 0).unzip();
            let columns: [ArrayRef; 2] = [Arc::new(UInt32Array::from(positions)), Arc::new(UInt64Array::from(words))];
            output.build(columns[0].len(), |index| Ok(columns[index].clone()))
        }))
    }

    pub(crate) fn test(self, rows: Batches, schema: &SchemaRef, parts: Batches, output: Selection) -> Result<Batches> {
        let schema = schema.clone();
        let mut words = vec![0; self.words as usize];
        for part in parts {
            let part = part?;
            let positions = part.column(0).as_primitive::<UInt32Type>().values();
            for (&position, word) in positions.iter().zip(part.column(1).as_primitive::<UInt64Type>().values()) {
                words[position as usize] |= word;
            }
        }
        Ok(Box::new(rows.map(move |batch| {
            let batch = batch?;
            let hashes =
                self.hashes(self.keys.iter().map(|&key| expanded(&batch, &schema, key)).collect::<Result<_>>()?)?;
            let mut passed = self.contains(&words, &hashes);
            if let Some(nulls) = batch.column(self.keys[0]).nulls().filter(|_| self.is_bitmap) {
                passed = &passed & nulls.inner();
            }
            let passed: ArrayRef = Arc::new(BooleanArray::new(passed, None));
            output.build(batch.num_rows(), |index| Ok(batch.columns().get(index).unwrap_or(&passed).clone()))
        })))
    }
}

/// The scan's pages push the words out of the cache, so each is asked for some rows before it is tested.
#[inline(never)]
fn have_their_bits(words: &[u64], hashes: &[u32], place: impl Fn(u32) -> (usize, u64)) -> BooleanBuffer {
    let mut passed = Vec::with_capacity(hashes.len().div_ceil(64));
    for (chunk, next) in hashes.chunks(64).zip((64..).step_by(64)) {
        let mut passes = 0_u64;
        for (&hash, &later) in chunk.iter().zip(hashes.get(next..next + 64).unwrap_or(chunk)).rev() {
            prefetch(&words[place(later).0]);
            let (position, bits) = place(hash);
            passes = passes << 1 | u64::from(bits & !words[position] == 0);
        }
        passed.push(passes.to_le());
    }
    BooleanBuffer::new(passed.into(), 0, hashes.len())
}
