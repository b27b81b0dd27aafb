//! A block's sequences, each of which is some literals and then a match of earlier text (RFC 8878, 3.1.1.3.2).
//!
//! Each sequence waits for the table look-ups of the one before. So they go in batches: one loop follows the states of the
//! next batch while it copies this one at a fixed width, and has no branch that depends on the data. Between two turns,
//! vectors work out the lengths and offsets of a whole batch. The few sequences that the loop cannot take go one by one.

use std::arch::x86_64::*;
use std::hint::select_unpredictable as select;

use super::bits::{BLOCK, Backward, ROOM, Room, little, load};
use super::frame::Ring;
use super::states::{STATES, read_counts, spread};

const BATCH: usize = 256;
/// The loop copies this many bytes of literals and of a match, whatever their lengths.
const QUICK_LITERALS: usize = 16;
const QUICK_MATCH: usize = 64;
/// A batch of corrupt sequences may read this far before its stream, since the position is checked only after it.
pub const LEAD: usize = BATCH * 12 + 16;

/// The bits that follow each code of a literal length, and each code of a match length from 32 on.
const LL_BITS: [u8; 36] =
    [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16];
const ML_BITS: [u8; 21] = [1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16];
/// The counts of the tables that a block need not describe.
const LL_DEFAULT: [i16; 36] =
    [4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1];
const OF_DEFAULT: [i16; 29] =
    [1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1];
const ML_DEFAULT: [i16; 53] = [
    1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
    1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1,
];
/// The three tables, in the order of a block's header: literal lengths, offsets and match lengths.
const LL: usize = 0;
const OF: usize = 1;
const ML: usize = 2;

/// For each choice of an offset, where the three recent ones then come from. The fourth is the sequence's own. The choices are
/// a new offset, each of the recent ones, and one less than the latest.
const MOVES: [[usize; 4]; 5] = [[3, 0, 1, 3], [0, 1, 2, 3], [1, 0, 2, 3], [2, 0, 1, 3], [0, 0, 1, 3]];
const FIRST_OFFSETS: [u32; 4] = [1, 4, 8, 0];

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi1") && is_x86_feature_detected!("bmi2")
}

/// An *entry* of a table has, from its lowest bits up: how many bits the value and the next state take together (8 bits), how
/// many the next state takes (8), the value's base if it is small (7), and the base of the next state (9).
#[repr(C, align(64))]
struct Work {
    tables: [[u32; STATES]; 3],
    /// Of each sequence in the next batch: its entries, and the bits of its three values.
    entries: [[u32; BATCH]; 3],
    words: [[u32; 2]; BATCH],
    /// Of each in this batch. `quick` is its whole length, or the largest number if it needs care.
    copied: [u32; BATCH],
    matched: [u32; BATCH],
    quick: [u32; BATCH],
    /// Where in `moves` is the shuffle that it applies to the three recent offsets and its own.
    choices: [u32; BATCH],
    moves: [u8; 256 + 16],
    offsets: [u32; BATCH],
}

/// Where the two halves of the loop are.
struct Cursor {
    entries: [u32; 3],
    /// The position of the stream's next bit, in bits.
    bit: usize,
    recent: [u32; 4],
    literal: usize,
    out: usize,
}

pub struct Sequences {
    work: Work,
    /// The logarithm of each table's size, once it has been read.
    logs: [Option<u32>; 3],
    recent: [u32; 4],
}

impl Default for Sequences {
    fn default() -> Self {
        let work = Work {
            tables: [[0; _]; _],
            entries: [[0; _]; _],
            words: [[0; _]; _],
            copied: [0; _],
            matched: [0; _],
            quick: [0; _],
            choices: [0; _],
            moves: std::array::from_fn(|at| (MOVES[at / 16 % MOVES.len()][at / 4 % 4] * 4 + at % 4) as u8),
            offsets: [0; _],
        };
        Self { work, logs: [None; 3], recent: FIRST_OFFSETS }
    }
}

impl Sequences {
    pub fn forget(&mut self) {
        (self.logs, self.recent) = ([None; 3], FIRST_OFFSETS);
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
        let count = match *bytes.split_off_first()? {
            small @ 0..128 => usize::from(small),
            255 => little(bytes.split_off(..2)?) as usize + 0x7f00,
            high => usize::from(high - 128) << 8 | usize::from(*bytes.split_off_first()?),
        };
        if count == 0 {
            return bytes.is_empty().then_some(0);
        }
        let modes = *bytes.split_off_first().filter(|&modes| modes & 3 == 0)?;
        for table in [LL, OF, ML] {
            self.read_table(table, modes >> (6 - 2 * table) & 3, &mut bytes)?;
        }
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
        let (ring, lap, work, mut entries) = (&mut whole.bytes[..], whole.lap, &mut self.work, [0; 3]);
        for table in [LL, OF, ML] {
            entries[table] = work.tables[table][bits.take(self.logs[table]?)];
        }
        let first_bit = bits.first_bit_in(from[0]);
        let bit = first_bit + usize::try_from(bits.left).ok()?;
        let mut at = Cursor { entries, bit, recent: self.recent, literal: 0, out: whole.end };
        let (mut left, mut ready, mut copied, mut made) = (count, 0, 0, 0);
        // A match may run over the end of the last lap, so the start of this one is repeated there once it exists.
        let mut is_mirrored = lap == 0;
        while left + ready > 0 {
            let (size, mut index) = (left.min(BATCH), 0);
            left -= size;
            let usual = size.saturating_sub(usize::from(left == 0));
            while index < size.max(ready) {
                if !is_mirrored && at.out >= 64 {
                    ring.copy_within(..64, lap);
                    is_mirrored = true;
                }
                index = match (index < size, index < ready) {
                    (_, true) if !is_mirrored => index,
                    (true, true) => advance::<true, true>(work, &mut at, from, ring, lap, index, usual.min(ready)),
                    (true, false) => advance::<true, false>(work, &mut at, from, ring, lap, index, usual),
                    (false, _) => advance::<false, true>(work, &mut at, from, ring, lap, index, ready),
                };
                if index < size {
                    let mut bits = Backward { left: at.bit.checked_sub(first_bit)? as isize, ..bits };
                    work.decode_slowly(&mut at.entries, &mut bits, index, index == usual);
                    at.bit = first_bit.wrapping_add_signed(bits.left);
                }
                if index < ready {
                    work.copy_slowly(&mut at, from[1], ring, lap, index)?;
                }
                index += 1;
            }
            let (more_copied, matched, farthest) = work.expand(size);
            (ready, copied, made) = (size, copied + more_copied, made + more_copied + matched);
            // Only after this check is the batch copied.
            (at.bit as isize >= first_bit as isize && copied <= literals && made <= BLOCK && farthest <= whole.window)
                .then_some(())?;
        }
        (self.recent, whole.end) = (at.recent, whole.end + made);
        (at.bit == first_bit).then_some(copied)
    }

    #[inline(never)]
    fn read_table(&mut self, table: usize, mode: u8, bytes: &mut &[u8]) -> Option<()> {
        let (mut counts, symbols) = ([0; 256], [36, 32, 53][table]);
        // The modes are the default table, one symbol, a described table, and that of the block before.
        let log = match mode {
            0 => {
                let default = [&LL_DEFAULT[..], &OF_DEFAULT, &ML_DEFAULT][table];
                counts[..default.len()].copy_from_slice(default);
                [6, 5, 6][table]
            }
            1 => counts[..symbols].get_mut(usize::from(*bytes.split_off_first()?)).map(|it| *it = 1).and(Some(0))?,
            2 => read_counts(bytes, &mut counts[..symbols], [9, 8, 9][table])?,
            _ => return Some(()),
        };
        let (mut values, mut base) = ([0u32; 64], 0u32);
        for symbol in 0..symbols {
            let bits = match table {
                LL => LL_BITS[symbol],
                OF => symbol as u8,
                _ => symbol.checked_sub(32).map_or(0, |long| ML_BITS[long]),
            };
            (values[symbol], base) = ((base & 127) << 16 | u32::from(bits), base.wrapping_add(1 << bits));
        }
        let entries = &mut self.work.tables[table];
        spread(&counts[..symbols], log, |state, symbol, bits, next| {
            entries[state % STATES] = values[symbol] + u32::from(bits) * 0x101 + ((next as u32) << 23);
        });
        self.logs[table] = Some(log);
        Some(())
    }
}

#[inline(always)]
fn copy<const BYTES: usize>(ring: &mut [u8], from: usize, to: usize) -> Option<()> {
    let bytes: [u8; BYTES] = *ring.get(from..from + BYTES)?.first_chunk()?;
    ring.get_mut(to..to + BYTES)?.copy_from_slice(&bytes);
    Some(())
}

impl Work {
    /// Makes the next batch this one. Returns its bytes of literals and of matches, and its largest offset.
    #[target_feature(enable = "avx2,bmi1,bmi2")]
    #[inline(never)]
    fn expand(&mut self, size: usize) -> (usize, usize, usize) {
        let (mut all_copied, mut all_matched, mut farthest) = (0u32, 0u32, 3);
        for index in 0..size.min(BATCH) {
            let [ll, of, ml] = [self.entries[LL][index], self.entries[OF][index], self.entries[ML][index]];
            let bits = |entry: u32| entry.wrapping_sub(entry >> 8) & 31;
            let length = |entry: u32, word: u32| {
                let power = 1u32 << bits(entry);
                (entry >> 16 & 127) + (power & !127) + (word & (power - 1))
            };
            let ([low, high], power) = (self.words[index], 1u32 << bits(of));
            let (copied, matched) = (length(ll, low), length(ml, low >> bits(ll)) + 3);
            let used = bits(ll) + bits(ml);
            let code = power | (low.unbounded_shr(used) | high.unbounded_shl(32 - used)) & (power - 1);
            let choice = if code > 3 { 0 } else { code + u32::from(copied == 0) };
            let is_long = (copied > QUICK_LITERALS as u32) | (matched > QUICK_MATCH as u32);
            self.quick[index] = if is_long | (choice == 4) { u32::MAX } else { copied + matched };
            (self.copied[index], self.matched[index]) = (copied, matched);
            (self.choices[index], self.offsets[index]) = (16 * choice, code.wrapping_sub(3));
            (all_copied, all_matched, farthest) = (all_copied + copied, all_matched + matched, farthest.max(code));
        }
        (all_copied as usize, all_matched as usize, farthest as usize - 3)
    }

    fn decode_slowly(&mut self, entries: &mut [u32; 3], bits: &mut Backward, index: usize, is_last: bool) {
        let mut word = 0;
        for table in [OF, ML, LL] {
            let length = entries[table].wrapping_sub(entries[table] >> 8) & 31;
            word = word << length | bits.take(length) as u64;
            self.entries[table][index] = entries[table];
        }
        self.words[index] = [word as u32, (word >> 32) as u32];
        for table in [LL, ML, OF].into_iter().filter(|_| !is_last) {
            entries[table] = self.tables[table][(entries[table] >> 23) as usize + bits.take(entries[table] >> 8 & 255)];
        }
    }

    /// A sequence that is long, overlaps itself, or may run over the end of the last lap.
    #[inline(always)]
    fn copy_slowly(&self, at: &mut Cursor, literals: &Room, ring: &mut [u8], lap: usize, index: usize) -> Option<()> {
        let (copied, matched, choice) =
            (self.copied[index] as usize, self.matched[index] as usize, self.choices[index] / 16);
        at.recent[3] = self.offsets[index];
        at.recent = MOVES[choice as usize].map(|from| at.recent[from]);
        at.recent[0] -= u32::from(choice == 4);
        for done in (0..copied).step_by(32) {
            ring.get_mut(at.out + done..at.out + done + 32)?.copy_from_slice(&load::<32>(literals, at.literal + done));
        }
        let (mut out, mut offset) = (at.out + copied, at.recent[0] as usize);
        (at.literal, at.out) = (at.literal + copied, out + matched);
        let before = offset.saturating_sub(out);
        (offset > 0 && before <= lap).then_some(())?;
        (0..before.min(matched)).step_by(32).try_for_each(|done| copy::<32>(ring, lap - before + done, out + done))?;
        out += before.min(matched);
        while out < at.out {
            copy::<32>(ring, out - offset, out)?;
            out += offset.min(32);
            offset *= if offset < 32 { 2 } else { 1 };
        }
        Some(())
    }
}

/// Goes on until `end`, or a sequence that needs care, and returns where that is.
#[target_feature(enable = "avx2,bmi1,bmi2")]
#[inline(never)]
fn advance<const DECODES: bool, const COPIES: bool>(
    work: &mut Work,
    at: &mut Cursor,
    [block, literals]: [&Room; 2],
    ring: &mut [u8],
    lap: usize,
    mut index: usize,
    end: usize,
) -> usize {
    const REACH: usize = u8::MAX as usize + QUICK_MATCH;
    let Cursor { mut entries, bit, recent, literal, out } = *at;
    let (mut out, lap) = (out as u32, lap as u32);
    let vector = |lanes: [u32; 4]| _mm_set_epi32(lanes[3] as i32, lanes[2] as i32, lanes[1] as i32, lanes[0] as i32);
    let (mut recent, mut literal, mut below) = (vector(recent), literal % ROOM, bit.wrapping_sub(56) % (8 * ROOM));
    while index < end.min(BATCH) {
        let total = usize::from(entries[OF].wrapping_add(entries[ML]).wrapping_add(entries[LL]) as u8);
        if DECODES && total > 56 {
            break;
        }
        if COPIES {
            let with_own = _mm_insert_epi32::<3>(recent, work.offsets[index] as i32);
            let shuffle =
                work.moves[usize::from(work.choices[index] as u8)..].first_chunk::<16>().expect("there is slack");
            let shuffle = u128::from_le_bytes(*shuffle);
            let moved = _mm_shuffle_epi8(with_own, _mm_set_epi64x((shuffle >> 64) as i64, shuffle as i64));
            let (offset, copied) = (_mm_cvtsi128_si32(moved) as u32, work.copied[index] as u8);
            let (from, is_in_last_lap) = out.wrapping_add(copied.into()).overflowing_sub(offset);
            let (from, to) = (select(is_in_last_lap, from.wrapping_add(lap), from) as usize, out as usize);
            if offset < work.quick[index] || from + QUICK_MATCH > ring.len() || to + REACH > ring.len() {
                break;
            }
            (recent, out) = (moved, out.wrapping_add(work.quick[index]));
            ring[to..to + QUICK_LITERALS].copy_from_slice(&load::<QUICK_LITERALS>(literals, literal));
            ring.copy_within(from..from + QUICK_MATCH, to + usize::from(copied));
            literal = (literal + usize::from(copied)) % ROOM;
        }
        if DECODES {
            let mut word = u64::from_le_bytes(load(block, below / 8)).wrapping_shr(((below | 56) - total) as u32);
            below = below.wrapping_sub(total) % (8 * ROOM);
            for table in [OF, ML, LL] {
                let entry = entries[table];
                let state = _bzhi_u32(word as u32, entry >> 8) + (entry >> 23);
                (work.entries[table][index], word) = (entry, word.wrapping_shr(entry >> 8));
                entries[table] = work.tables[table][state as usize % STATES];
            }
            work.words[index] = [word as u32, (word >> 32) as u32];
        }
        index += 1;
    }
    let recent = [_mm_extract_epi32::<0>(recent), _mm_extract_epi32::<1>(recent), _mm_extract_epi32::<2>(recent), 0];
    *at = Cursor {
        entries,
        bit: (below + 56) % (8 * ROOM),
        recent: recent.map(|it| it as u32),
        literal,
        out: out as usize,
    };
    index
}
