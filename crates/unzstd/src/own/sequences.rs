//! A block's sequences, each of which is some literals and then a match of earlier text (RFC 8878, 3.1.1.3.2).
//!
//! Each sequence waits for the table look-ups of the one before. So they go in batches: one loop follows the states of the
//! next batch while it copies this one at a fixed width, and has no branch that depends on the data. Between two turns,
//! vectors work out the [`Copies`] of a whole batch. The few sequences that the loop cannot take go one by one.

use super::bits::{Backward, ROOM, Room, load};
use super::copies::{BATCH, Copies, Decoded, Start};
use super::frame::Ring;
use super::lanes::Lanes;
use super::processor::{Vectors, is_supported};
use super::states::{Entry, STATES};
use super::tables::{LL, Logs, ML, OF, read_count, read_tables};
#[cfg(test)]
use crate::tests::BLOCKS_FROM_LANES;

/// A batch of corrupt sequences may read this far before its stream, since the position is checked only after it.
pub const LEAD: usize = BATCH * 12 + 16;

/// All that the loop works on, so that one register leads to it.
#[repr(C, align(64))]
struct Work {
    /// The next batch, and this one.
    decoded: Decoded,
    copies: Copies,
    /// The three tables. The room after them is never used, but spares a check of each index, which the next would wait for.
    tables: [Entry; 3 * STATES + Entry::MOST_STATES],
}

/// Where the two halves of the loop are.
struct Cursor {
    entries: [Entry; 3],
    /// The position of the stream's next bit, in bits.
    bit: usize,
    /// Where the batch that is being copied begins.
    start: Start,
}

pub struct Sequences {
    work: Work,
    logs: Logs,
    lanes: Lanes,
    pub vectors: Vectors,
}

impl Default for Sequences {
    fn default() -> Self {
        let decoded = Decoded { entries: [[Entry::default(); _]; _], words: [[0; _]; _] };
        let work = Work { decoded, copies: Copies::default(), tables: [Entry::default(); _] };
        Self { work, logs: [None; 3], lanes: Lanes::default(), vectors: Vectors::detect() }
    }
}

impl Sequences {
    pub fn forget(&mut self) {
        self.logs = [None; 3];
        self.work.copies.forget();
        self.lanes.forget();
    }

    /// May decode the sequences of the blocks that `input` starts with, which must be the next that are [run](Self::run).
    pub fn look_ahead(&mut self, input: &[u8]) {
        self.lanes.look_ahead(self.vectors, input, &self.work.tables, self.logs);
    }

    /// Adds the sequences in `bytes`, which are the rest of `block`, to the ring. Returns how many of the `held` literals
    /// they took.
    pub fn run(
        &mut self,
        block: &Room,
        mut bytes: &[u8],
        literals: &Room,
        held: usize,
        ring: &mut Ring,
    ) -> Option<usize> {
        let count = read_count(&mut bytes)?;
        if count == 0 {
            return bytes.is_empty().then_some(0);
        }
        if let Some((tables, logs, block)) = self.lanes.next() {
            self.work.tables[..tables.len()].copy_from_slice(tables);
            self.logs = logs;
            #[cfg(test)]
            BLOCKS_FROM_LANES.set(BLOCKS_FROM_LANES.get() + 1);
            // SAFETY: a block is decoded ahead only if the processor has the features.
            return unsafe { block.copy(&mut self.work.copies, literals, held, ring) };
        }
        read_tables(&mut bytes, &mut self.work.tables, &mut self.logs)?;
        assert!(is_supported());
        // SAFETY: the processor has just been found to have the features.
        unsafe { self.run_batches([block, literals], Backward::new(bytes)?, count, held, ring) }
    }

    #[target_feature(enable = "avx2,bmi1,bmi2")]
    fn run_batches(
        &mut self,
        from: [&Room; 2],
        mut bits: Backward,
        count: usize,
        literals: usize,
        whole: &mut Ring,
    ) -> Option<usize> {
        let (lap, work, mut entries) = (whole.lap, &mut self.work, [Entry::default(); 3]);
        for table in [LL, OF, ML] {
            entries[table] = work.tables[table * STATES + bits.take(self.logs[table]?)];
        }
        let first_bit = bits.first_bit_in(from[0]);
        let bit = first_bit + usize::try_from(bits.left).ok()?;
        let mut next = Start { text: whole.end, literal: 0 };
        let (mut at, mut left, mut ready) = (Cursor { entries, bit, start: next }, count, 0);
        while left + ready > 0 {
            let (size, mut index) = (left.min(BATCH), 0);
            left -= size;
            let usual = size.saturating_sub(usize::from(left == 0));
            while index < size.max(ready) {
                let (at, ring) = (&mut at, &mut whole.bytes[..]);
                index = self.vectors.run(
                    #[inline(always)]
                    || match (index < size, index < ready) {
                        (true, true) => advance::<true, true>(work, at, from, ring, index, usual.min(ready)),
                        (true, false) => advance::<true, false>(work, at, from, ring, index, usual),
                        (false, _) => advance::<false, true>(work, at, from, ring, index, ready),
                    },
                );
                if index < size {
                    let mut bits = Backward { left: at.bit.checked_sub(first_bit)? as isize, ..bits };
                    work.decode_slowly(&mut at.entries, &mut bits, index, index == usual);
                    at.bit = first_bit.wrapping_add_signed(bits.left);
                }
                if index < ready {
                    work.copies.make_slowly(index, at.start, from[1], ring, lap)?;
                }
                index += 1;
            }
            self.vectors.run(
                #[inline(always)]
                || work.copies.expand(&work.decoded, size),
            );
            work.copies.resolve_offsets(size);
            work.copies.sum_lengths(size);
            (ready, at.start) = (size, next);
            next = self.vectors.run(
                #[inline(always)]
                || work.copies.place(size, next, literals, whole),
            )?;
            (at.bit as isize >= first_bit as isize).then_some(())?;
        }
        whole.end = next.text;
        (at.bit == first_bit).then_some(next.literal)
    }
}

impl Work {
    fn decode_slowly(&mut self, entries: &mut [Entry; 3], bits: &mut Backward, index: usize, is_last: bool) {
        let mut word = 0;
        for table in [OF, ML, LL] {
            let length = entries[table].value_bits();
            word = word << length | bits.take(length) as u64;
            self.decoded.entries[table][index] = entries[table];
        }
        self.decoded.words[index] = [word as u32, (word >> 32) as u32];
        for table in [LL, ML, OF].into_iter().filter(|_| !is_last) {
            let entry = entries[table];
            entries[table] = self.tables[table * STATES + entry.next() + bits.take(entry.state_bits())];
        }
    }
}

/// Goes on until `end`, or a sequence that needs care, and returns where that is.
#[inline(always)]
fn advance<const DECODES: bool, const COPIES: bool>(
    Work { decoded, copies, tables }: &mut Work,
    at: &mut Cursor,
    [block, literals]: [&Room; 2],
    ring: &mut [u8],
    mut index: usize,
    end: usize,
) -> usize {
    let Cursor { mut entries, bit, start } = *at;
    let mut below = bit.wrapping_sub(56);
    while index < end.min(BATCH) {
        let sum = Entry::sum_of_bits([entries[OF], entries[ML], entries[LL]]);
        let total = sum as usize % 128;
        if DECODES && total > 56 {
            break;
        }
        if COPIES && copies.make_quickly(index, start, literals, ring).is_none() {
            break;
        }
        if DECODES {
            let word = u64::from_le_bytes(load(block, below / 8));
            let mut word = word.wrapping_shr(((below | 56) as u32).wrapping_sub(sum));
            below = below.wrapping_sub(total);
            for table in [OF, ML, LL] {
                let entry = entries[table];
                let states = &tables[table * STATES + entry.next()..];
                entries[table] = states[(word as u32 & ((1 << entry.state_bits()) - 1)) as usize];
                (decoded.entries[table][index], word) = (entry, word >> entry.state_bits());
            }
            decoded.words[index] = [word as u32, (word >> 32) as u32];
        }
        index += 1;
    }
    *at = Cursor { entries, bit: below.wrapping_add(56) % (8 * ROOM), start };
    index
}
