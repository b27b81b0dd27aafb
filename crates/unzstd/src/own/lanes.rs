//! The sequences of up to 16 blocks at once, one in each lane of a vector.
//!
//! Within a block each sequence waits for the one before. But a block needs only the tables of the one before it, and three
//! recent offsets, for which [markers](MARKERS) stand in. So the blocks that are already in the input are decoded ahead, side by
//! side, and each has only its copies left to make when its turn comes.
//!
//! Invariant: looking ahead consumes no input and reports no fault. A block that is rare or corrupt is left to
//! [`sequences`](super::sequences).

use std::arch::x86_64::*;

use super::bits::{BLOCK, Backward};
use super::block::{Block, MARKERS, Sixteen};
use super::frame::compressed_blocks;
use super::literals::Section;
use super::processor::{Vectors, prefetch};
use super::states::{Entry, STATES};
use super::tables::{LL, Logs, ML, OF, read_count, read_tables};
use super::wide::{LANES, Numbers, all, each, entries_at, numbers, transposed, vector, words_at};

const TABLES: usize = 3 * STATES;
/// A step costs about what this many sequences do one by one, however few lanes are busy.
const LEAST_BUSY_LANES: usize = 6;
/// Fewer steps do not repay setting up.
const LEAST_STEPS: usize = 64;
/// No match is shorter than three bytes.
const MOST_STEPS: usize = BLOCK / 3;

#[derive(Default)]
pub struct Lanes {
    /// How many blocks have been looked at, and how many of those have had their turn.
    blocks: usize,
    taken: usize,
    /// It has a bit set for each that was decoded.
    decoded: u16,
    counts: Numbers,
    logs: [Logs; LANES],
    tables: Vec<Entry>,
    /// The recent offsets at each block's end.
    recent: [Numbers; 3],
    /// Each lane has `stride` of them.
    sequences: Vec<Sixteen>,
    stride: usize,
}

/// Where each lane's stream begins and has been read to, in bits, and its states as indexes into all tables.
#[derive(Default)]
struct Cursors {
    first_bits: Numbers,
    bits: Numbers,
    states: [Numbers; 3],
}

impl Lanes {
    pub fn forget(&mut self) {
        (self.blocks, self.taken) = (0, 0);
    }

    /// `input` starts with a block, and the `tables` are those of the one before.
    pub fn look_ahead(&mut self, vectors: Vectors, input: &[u8], tables: &[Entry], mut logs: Logs) {
        if self.taken < self.blocks || !vectors.gather_quickly() {
            return;
        }
        let input = &input[..input.len().min(2 * LANES * BLOCK)];
        let mut rests = [&input[..0]; LANES];
        (self.blocks, self.taken, self.decoded, self.counts) = (0, 0, 0, [0; _]);
        for mut block in compressed_blocks(input).take(LANES) {
            let Some(count @ 1..=MOST_STEPS) = Section::split_off(&mut block).and_then(|_| read_count(&mut block))
            else {
                break;
            };
            (rests[self.blocks], self.counts[self.blocks]) = (block, count as u32);
            self.blocks += 1;
        }
        let steps = self.counts.into_iter().fold(0, u32::max) as usize;
        if (self.counts.iter().sum::<u32>() as usize) < LEAST_BUSY_LANES * steps.max(LEAST_STEPS) {
            return;
        }
        self.tables.resize(LANES * TABLES, Entry::default());
        let (mut at, mut before) = (Cursors::default(), &tables[..TABLES]);
        for (lane, entries) in self.tables.chunks_exact_mut(TABLES).enumerate().take(self.blocks) {
            entries.copy_from_slice(before);
            if at.begin(lane, input, rests[lane], entries, &mut logs).is_none() {
                return;
            }
            (self.logs[lane], before) = (logs, entries);
        }
        self.stride = steps.div_ceil(LANES) | 1;
        self.sequences.resize(self.sequences.len().max(LANES * self.stride), Sixteen::default());
        // SAFETY: vectors gather quickly only if the processor has the features.
        self.decoded = unsafe { self.decode(input, &at) };
    }

    /// Must be called for each block that has sequences. Returns its tables too.
    pub fn next(&mut self) -> Option<(&[Entry], Logs, Block<'_>)> {
        let lane = Some(self.taken).filter(|&lane| lane < self.blocks)?;
        self.taken += 1;
        (self.decoded >> lane & 1 == 1).then(|| {
            let (count, recent) = (self.counts[lane] as usize, self.recent.map(|offsets| offsets[lane]));
            let sequences = &self.sequences[lane * self.stride..][..count.div_ceil(LANES)];
            (&self.tables[lane * TABLES..][..TABLES], self.logs[lane], Block { count, sequences, recent })
        })
    }

    /// Returns the lanes that ended with their streams, and had no length or offset that is too large for a [`Sixteen`].
    #[target_feature(enable = "avx512f,avx512vbmi2")]
    #[inline(never)]
    fn decode(&mut self, input: &[u8], at: &Cursors) -> u16 {
        /// So many bits of a window are sure to be the stream's.
        const WINDOW_BITS: u32 = 57;
        const BYTES_AHEAD: usize = 256;
        let (add, and) = (_mm512_add_epi32, |vector, mask| _mm512_and_si512(vector, all(mask)));
        let window_below = |bits| {
            let last = _mm512_sub_epi32(bits, all(WINDOW_BITS));
            let ([high, low], spare) =
                (words_at(input, _mm512_srli_epi32::<3>(last)), _mm512_andnot_si512(last, all(7)));
            [_mm512_shldv_epi32(high, low, spare), _mm512_sllv_epi32(low, spare)]
        };
        let take = |[high, low]: &mut [__m512i; 2], bits| {
            let taken = _mm512_shldv_epi32(all(0), *high, bits);
            (*high, *low) = (_mm512_shldv_epi32(*high, *low, bits), _mm512_sllv_epi32(*low, bits));
            taken
        };
        let (mut bits, mut states, mut left) = (vector(at.bits), at.states.map(vector), vector(self.counts));
        let (mut recent, mut excess) = (MARKERS.map(all), all(0));
        let (mut lengths, mut offsets, tables) = ([all(0); LANES], [all(0); LANES], &self.tables[..LANES * TABLES]);
        let (sequences, stride) = (&mut self.sequences[..], self.stride);
        for sixteen in 0..stride {
            numbers(bits).into_iter().for_each(|bit| prefetch(input, (bit as usize / 8).wrapping_sub(BYTES_AHEAD)));
            for step in 0..LANES {
                let (is_busy, goes_on) = (_mm512_cmpgt_epi32_mask(left, all(0)), _mm512_cmpgt_epi32_mask(left, all(1)));
                left = _mm512_sub_epi32(left, all(1));
                let (mut window, mut entries) = (window_below(bits), states);
                entries.iter_mut().for_each(|entry| *entry = entries_at(tables, *entry));
                let part = |table: usize, first_bit, mask| and(_mm512_srlv_epi32(entries[table], all(first_bit)), mask);
                let mut value = |table: usize| {
                    let bits = part(table, Entry::VALUE_BITS, 31);
                    (_mm512_sllv_epi32(all(1), bits), take(&mut window, bits), part(table, Entry::SMALL_BASE, 127))
                };
                let length = |(power, value, small_base)| add(add(and(power, !127), small_base), value);
                let (power, offset, _) = value(OF);
                let (code, matched, copied) = (add(power, offset), add(length(value(ML)), all(3)), length(value(LL)));

                let state_bits = |table: usize| part(table, Entry::STATE_BITS, 15);
                let all_bits = and(add(add(entries[OF], entries[ML]), entries[LL]), 127);
                let below = _mm512_sub_epi32(bits, all_bits);
                let below_values = add(below, add(add(state_bits(LL), state_bits(ML)), state_bits(OF)));
                if _mm512_cmpgt_epi32_mask(all_bits, all(WINDOW_BITS)) != 0 {
                    std::hint::cold_path();
                    window = window_below(below_values);
                }
                // A block's last sequence has no bits for the next states.
                bits = _mm512_mask_mov_epi32(_mm512_mask_mov_epi32(bits, is_busy, below_values), goes_on, below);
                for table in [LL, ML, OF] {
                    let start = each(|lane| lane * TABLES as u32 + (table * STATES) as u32);
                    let base = add(start, part(table, Entry::NEXT, 511));
                    states[table] = add(base, take(&mut window, state_bits(table)));
                }

                offsets[step] = choose_offset(&mut recent, code, copied, is_busy);
                lengths[step] = _mm512_maskz_add_epi32(is_busy, copied, _mm512_slli_epi32::<16>(matched));
                let sizes = _mm512_or_si512(_mm512_or_si512(copied, matched), _mm512_srli_epi32::<8>(code));
                excess = _mm512_mask_or_epi32(excess, is_busy, excess, sizes);
            }
            for (lane, lengths) in transposed(lengths).into_iter().enumerate() {
                sequences[lane * stride + sixteen].lengths = numbers(lengths);
            }
            for (lane, offsets) in transposed(offsets).into_iter().enumerate() {
                sequences[lane * stride + sixteen].offsets = numbers(offsets);
            }
        }
        self.recent = recent.map(numbers);
        _mm512_cmpeq_epi32_mask(bits, vector(at.first_bits)) & _mm512_cmplt_epu32_mask(excess, all(1 << 16))
    }
}

/// The offset that each sequence uses, which becomes the latest of the `recent` ones. Those of an idle lane stay as they are.
#[target_feature(enable = "avx512f")]
#[inline]
fn choose_offset(recent: &mut [__m512i; 3], code: __m512i, copied: __m512i, is_busy: u16) -> __m512i {
    let [first, second, third] = *recent;
    // The choices from 1 on are the three recent offsets, one less than the latest, and then new ones.
    let moves_on = _mm512_cmpeq_epi32_mask(copied, all(0)) | _mm512_cmpgt_epu32_mask(code, all(3));
    let choice = _mm512_mask_mov_epi32(all(1), is_busy, _mm512_mask_add_epi32(code, moves_on, code, all(1)));
    let mut offset = _mm512_sub_epi32(code, all(3));
    for (number, known) in (1..).zip([first, second, third, _mm512_sub_epi32(first, all(1))]) {
        offset = _mm512_mask_mov_epi32(offset, _mm512_cmpeq_epi32_mask(choice, all(number)), known);
    }
    let after = |number, kept, moved| _mm512_mask_mov_epi32(kept, _mm512_cmpgt_epu32_mask(choice, all(number)), moved);
    *recent = [offset, after(1, second, first), after(2, third, second)];
    offset
}

impl Cursors {
    /// `rest` is what follows the count of a block's sequences in `input`.
    fn begin(
        &mut self,
        lane: usize,
        input: &[u8],
        mut rest: &[u8],
        entries: &mut [Entry],
        logs: &mut Logs,
    ) -> Option<()> {
        read_tables(&mut rest, entries, logs)?;
        let mut stream = Backward::new(rest)?;
        for table in [LL, OF, ML] {
            self.states[table][lane] = (lane * TABLES + table * STATES + stream.take(logs[table]?)) as u32;
        }
        // A window may begin up to a word before the stream.
        self.first_bits[lane] = Some(stream.first_bit_in(input) as u32).filter(|&bit| bit >= u64::BITS)?;
        self.bits[lane] = self.first_bits[lane] + u32::try_from(stream.left).ok()?;
        Some(())
    }
}
