//! The copies that a batch of sequences stands for: how long each is, and where in the ring it comes from and goes to.

use std::arch::x86_64::*;

use super::bits::{BLOCK, ROOM, Room, load};
use super::frame::Ring;
use super::processor::prefetch;
use super::states::Entry;

pub const BATCH: usize = 256;
/// The loop copies this many bytes of literals and of a match, whatever their lengths.
const QUICK_LITERALS: usize = 16;
const QUICK_MATCH: usize = 64;
/// A match is prefetched so many sequences before it is copied.
const AHEAD: usize = 16;
/// A quick copy lies within so many bytes of its batch's start. So 16 bits give its place, which then needs no check.
pub const NEAR: usize = 1 << 16;

/// For each choice of an offset, where the three recent ones then come from. The fourth is the sequence's own. The choices are
/// a new offset, each of the recent ones, and one less than the latest.
const MOVES: [[usize; 3]; 5] = [[3, 0, 1], [0, 1, 2], [1, 0, 2], [2, 0, 1], [0, 0, 1]];
const LATEST_LESS_ONE: u8 = 4;
const FIRST_OFFSETS: [u32; 3] = [1, 4, 8];

/// The same for four sequences at once, whose choices take two bits each. Each shuffles a vector of their own offsets and
/// the three recent ones into one of the offsets that they use, and the recent ones after them.
static FOUR_MOVES: [[u8; 8]; 256] = {
    let (mut shuffles, mut at) = ([[0, 0, 0, 0, 4, 5, 6, 7]; 256], 0);
    while at < 4 * shuffles.len() {
        let (choices, sequence) = (at / 4, at % 4);
        let [.., first, second, third, _] = shuffles[choices];
        let (from, [a, b, c]) = ([first, second, third, sequence as u8], MOVES[choices >> (2 * sequence) & 3]);
        let shuffle = &mut shuffles[choices];
        (shuffle[sequence], shuffle[4], shuffle[5], shuffle[6]) = (from[a], from[a], from[b], from[c]);
        at += 1;
    }
    shuffles
};

/// A batch as it was decoded.
#[repr(C)]
pub struct Decoded {
    /// For literal lengths, offsets and match lengths.
    pub entries: [[Entry; BATCH]; 3],
    /// The bits of each sequence's three values.
    pub words: [[u32; 2]; BATCH],
}

#[repr(C, align(64))]
pub struct Copies {
    /// The lengths of each sequence's literals and its match.
    pub copied: [u32; BATCH],
    pub matched: [u32; BATCH],
    pub offsets: [u32; BATCH],
    /// The sums of each kind of length, up to and including each sequence's.
    pub all_copied: [u32; BATCH],
    pub all_matched: [u32; BATCH],
    /// Where its literals come from and go, and where its match goes, all counted from the batch's start.
    literals: [u32; BATCH],
    targets: [u32; BATCH],
    match_targets: [u32; BATCH],
    /// Where in the ring its match comes from. That is the largest number if it needs care.
    sources: [u32; BATCH + AHEAD],
    choices: [u8; BATCH],
    pub recent: [u32; 3],
}

/// Where a batch begins, in the ring and among its block's literals.
#[derive(Clone, Copy)]
pub struct Start {
    pub text: usize,
    pub literal: usize,
}

impl Default for Copies {
    fn default() -> Self {
        let [copied, matched, offsets, all_copied, all_matched, literals, targets, match_targets] = [[0; _]; _];
        let (sources, choices, recent) = ([0; _], [0; _], FIRST_OFFSETS);
        Self {
            copied,
            matched,
            offsets,
            all_copied,
            all_matched,
            literals,
            targets,
            match_targets,
            sources,
            choices,
            recent,
        }
    }
}

impl Copies {
    pub fn forget(&mut self) {
        self.recent = FIRST_OFFSETS;
    }

    /// Takes a batch's lengths and own offsets.
    #[inline(always)]
    pub fn expand(&mut self, batch: &Decoded, size: usize) {
        for index in 0..size.min(BATCH) {
            let [ll, of, ml] = [batch.entries[0][index], batch.entries[1][index], batch.entries[2][index]];
            let length = |entry: Entry, word: u32| {
                let power = 1u32 << entry.value_bits();
                entry.small_base() + (power & !127) + (word & (power - 1))
            };
            let ([low, high], power) = (batch.words[index], 1u32 << of.value_bits());
            let (copied, matched) = (length(ll, low), length(ml, low >> ll.value_bits()) + 3);
            let used = ll.value_bits() + ml.value_bits();
            let code = power | (low.unbounded_shr(used) | high.unbounded_shl(32 - used)) & (power - 1);
            let choice = if code > 3 { 0 } else { code + u32::from(copied == 0) };
            (self.copied[index], self.matched[index]) = (copied, matched);
            (self.choices[index], self.offsets[index]) = (choice as u8, code.wrapping_sub(3));
        }
    }

    /// Replaces the sequences' own offsets by those that they use.
    #[target_feature(enable = "avx2,bmi1,bmi2")]
    #[inline(never)]
    pub fn resolve_offsets(&mut self, size: usize) {
        let one_by_one = |offsets: &mut [u32], choices: &[u8], [.., first, second, third, _]: [u32; 8]| {
            let mut recent = [first, second, third];
            for (offset, &choice) in offsets.iter_mut().zip(choices) {
                recent = MOVES[usize::from(choice)].map(|from| [recent[0], recent[1], recent[2], *offset][from]);
                recent[0] = recent[0].wrapping_sub((choice == LATEST_LESS_ONE).into());
                *offset = recent[0];
            }
            recent
        };
        let with_recent = |[first, second, third]: [u32; 3]| vector([0, 0, 0, 0, first, second, third, 0]);
        let ((fours, last_offsets), (choices, last_choices)) =
            (self.offsets[..size].as_chunks_mut::<4>(), self.choices[..size].as_chunks::<4>());
        let mut both = with_recent(self.recent);
        for (offsets, choices) in fours.iter_mut().zip(choices) {
            let word = u32::from_le_bytes(*choices);
            if word & u32::from_le_bytes([LATEST_LESS_ONE; 4]) != 0 {
                std::hint::cold_path();
                both = with_recent(one_by_one(offsets, choices, lanes(both)));
                continue;
            }
            // The product gathers the four choices in its highest byte.
            let shuffle = i64::from_le_bytes(FOUR_MOVES[(word.wrapping_mul(0x0104_1040) >> 24) as usize]);
            let own = vector([offsets[0], offsets[1], offsets[2], offsets[3], 0, 0, 0, 0]);
            let shuffle = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(shuffle));
            both = _mm256_permutevar8x32_epi32(_mm256_blend_epi32::<15>(both, own), shuffle);
            offsets.copy_from_slice(&lanes(both)[..4]);
        }
        self.recent = one_by_one(last_offsets, last_choices, lanes(both));
    }

    #[target_feature(enable = "avx2,bmi1,bmi2")]
    #[inline(never)]
    pub fn sum_lengths(&mut self, size: usize) {
        for (lengths, all) in [(&self.copied, &mut self.all_copied), (&self.matched, &mut self.all_matched)] {
            let mut before = _mm256_setzero_si256();
            for (&lengths, all) in lengths.as_chunks().0.iter().zip(all.as_chunks_mut().0).take(size.div_ceil(8)) {
                let sums = _mm256_add_epi32(vector(lengths), _mm256_slli_si256::<4>(vector(lengths)));
                let sums = _mm256_add_epi32(sums, _mm256_slli_si256::<8>(sums));
                let halves = _mm256_shuffle_epi32::<0xff>(sums);
                let sums = _mm256_add_epi32(sums, _mm256_permute2x128_si256::<8>(halves, halves));
                *all = lanes(_mm256_add_epi32(before, sums));
                before = _mm256_add_epi32(before, _mm256_permutevar8x32_epi32(sums, vector([7; 8])));
            }
        }
    }

    /// Finds the targets and the sources of a batch, and returns where the next begins. Only if it does may the batch be copied:
    /// it does not if that would take more than the `held` literals, make too large a block, or reach beyond the window.
    #[inline(always)]
    pub fn place(&mut self, size: usize, start: Start, held: usize, ring: &Ring) -> Option<Start> {
        let (size, mut farthest, lap) = (size.min(BATCH), 0, ring.lap as u32);
        for index in 0..size {
            let (copied, matched, offset) = (self.copied[index], self.matched[index], self.offsets[index]);
            let target = (self.all_copied[index] + self.all_matched[index]).wrapping_sub(matched);
            let source = (start.text as u32).wrapping_add(target).wrapping_sub(offset).cast_signed();
            let spans_laps = (source < 0) & (source.wrapping_add_unsigned(matched) > 0);
            let is_long = (copied > QUICK_LITERALS as u32) | (matched > QUICK_MATCH as u32);
            let needs_care = is_long | spans_laps | (matched > offset) | (target >= NEAR as u32);
            let source = source.cast_unsigned().wrapping_add(if source < 0 { lap } else { 0 });
            self.literals[index] = self.all_copied[index].wrapping_sub(copied);
            (self.targets[index], self.match_targets[index]) = (target.wrapping_sub(copied), target);
            (self.sources[index], farthest) = (if needs_care { u32::MAX } else { source }, farthest.max(offset));
        }
        let [copied, matched] =
            [&self.all_copied, &self.all_matched].map(|all| all[..size].last().map_or(0, |&it| it as usize));
        let next = Start { text: start.text + copied + matched, literal: start.literal + copied };
        (next.literal <= held && next.text - ring.end <= BLOCK && farthest as usize <= ring.window).then_some(next)
    }

    /// Copies a sequence at a fixed width, unless it needs care.
    #[inline(always)]
    pub fn make_quickly(&self, index: usize, start: Start, literals: &Room, ring: &mut [u8]) -> Option<()> {
        const TEXT_AHEAD: usize = 1024;
        let near = |places: &[u32; BATCH]| places[index] as usize % NEAR;
        let (from, later) = (self.sources[index] as usize, self.sources[index + AHEAD] as usize);
        (from <= ring.len().checked_sub(QUICK_MATCH)?).then_some(())?;
        prefetch(ring, later);
        prefetch(ring, later + QUICK_MATCH - 1);
        let (literals, text) =
            (&literals[start.literal % ROOM..][..NEAR + QUICK_LITERALS], &mut ring[start.text..][..NEAR + QUICK_MATCH]);
        prefetch(text, near(&self.targets) + TEXT_AHEAD);
        text[near(&self.targets)..][..QUICK_LITERALS]
            .copy_from_slice(&literals[near(&self.literals)..][..QUICK_LITERALS]);
        let matched: [u8; QUICK_MATCH] = *ring[from..from + QUICK_MATCH].first_chunk()?;
        ring[start.text..][..NEAR + QUICK_MATCH][near(&self.match_targets)..][..QUICK_MATCH].copy_from_slice(&matched);
        Some(())
    }

    /// Copies a sequence that is long, overlaps itself, or runs over the end of the last lap.
    #[inline(always)]
    pub fn make_slowly(&self, index: usize, start: Start, literals: &Room, ring: &mut [u8], lap: usize) -> Option<()> {
        let [copied, matched, mut offset, literal, target] =
            [&self.copied, &self.matched, &self.offsets, &self.literals, &self.targets].map(|all| all[index] as usize);
        let (literal, target) = (start.literal + literal, start.text + target);
        for done in (0..copied).step_by(32) {
            ring.get_mut(target + done..target + done + 32)?.copy_from_slice(&load::<32>(literals, literal + done));
        }
        let (mut out, end) = (target + copied, target + copied + matched);
        let before = offset.saturating_sub(out);
        (offset > 0 && before <= lap).then_some(())?;
        (0..before.min(matched)).step_by(32).try_for_each(|done| copy::<32>(ring, lap - before + done, out + done))?;
        out += before.min(matched);
        while out < end {
            copy::<32>(ring, out - offset, out)?;
            out += offset.min(32);
            offset *= if offset < 32 { 2 } else { 1 };
        }
        Some(())
    }
}

#[inline(always)]
fn copy<const BYTES: usize>(ring: &mut [u8], from: usize, to: usize) -> Option<()> {
    let bytes: [u8; BYTES] = *ring.get(from..from + BYTES)?.first_chunk()?;
    ring.get_mut(to..to + BYTES)?.copy_from_slice(&bytes);
    Some(())
}

#[inline(always)]
fn vector(lanes: [u32; 8]) -> __m256i {
    // SAFETY: both types are 32 bytes of any value.
    unsafe { std::mem::transmute(lanes) }
}

#[inline(always)]
fn lanes(vector: __m256i) -> [u32; 8] {
    // SAFETY: as above.
    unsafe { std::mem::transmute(vector) }
}
