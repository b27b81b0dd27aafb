//! A block whose sequences were decoded ahead, in one of the [`lanes`](super::lanes), and which has only its copies left to make.
//!
//! Those wait for memory, and the checksum for the multiplier. So one loop copies a batch and sums the batch before.

use std::arch::x86_64::*;

use super::bits::Room;
use super::checksum::{STRIPE, Sums};
use super::copies::{BATCH, Copies, Start};
use super::frame::Ring;
use super::processor::prefetch;
use super::wide::{LANES, Numbers, all, numbers, running_sums, vector};

/// An offset's bits from this one on say which of the block's first three recent offsets it stands for, if any.
const MARKER: u32 = 28;
/// A sequence may take one off an offset, which must not change its marker.
pub const MARKERS: [u32; 3] = [3 << (MARKER - 1), 5 << (MARKER - 1), 7 << (MARKER - 1)];

/// Sixteen sequences. Those beyond the block's last have no bytes.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Sixteen {
    /// The bytes of the match, above 16 bits for those of the literals.
    pub lengths: Numbers,
    pub offsets: Numbers,
}

pub struct Block<'a> {
    pub count: usize,
    pub sequences: &'a [Sixteen],
    /// The recent offsets at its end.
    pub recent: [u32; 3],
}

impl Block<'_> {
    /// Adds the sequences to the ring. Returns how many of the `held` literals they took.
    #[target_feature(enable = "avx2,bmi1,bmi2,avx512f,avx512vl,avx512bw,avx512dq")]
    #[inline(never)]
    pub fn copy(&self, copies: &mut Copies, literals: &Room, held: usize, ring: &mut Ring) -> Option<usize> {
        let mut corrections = [0; LANES];
        (0..3).for_each(|at| corrections[at + 1] = copies.recent[at].wrapping_sub(MARKERS[at]));
        let mut start = Start { text: ring.end, literal: 0 };
        for (first, batch) in (0..).step_by(BATCH).zip(self.sequences.chunks(BATCH / LANES)) {
            let size = BATCH.min(self.count - first);
            unpack(batch, vector(corrections), copies);
            let next = copies.place(size, start, held, ring)?;
            let (written, stripes) = ring.checksum.write_but_for(&ring.bytes[ring.summed..start.text], size);
            let unsummed = ring.summed + written;
            ring.summed = unsummed + stripes * STRIPE;
            let (text, sums, mut index) = (&mut ring.bytes[..], &mut ring.checksum.sums, 0);
            while index < size {
                let end = if index < stripes { stripes } else { size };
                index = match index < stripes {
                    true => advance::<true>(copies, start, literals, text, unsummed, sums, index..end),
                    false => advance::<false>(copies, start, literals, text, unsummed, sums, index..end),
                };
                if index < end {
                    copies.make_slowly(index, start, literals, text, ring.lap)?;
                    if index < stripes {
                        sums.add(&text[unsummed..].as_chunks().0[index]);
                    }
                    index += 1;
                }
            }
            start = next;
        }
        copies.recent = self.recent.map(|offset| offset.wrapping_add(corrections[(offset >> MARKER) as usize]));
        ring.end = start.text;
        Some(start.literal)
    }
}

/// Gives the `copies` their lengths, the sums of those, and their offsets. The `corrections` turn markers into offsets.
#[target_feature(enable = "avx512f")]
#[inline]
fn unpack(batch: &[Sixteen], corrections: __m512i, copies: &mut Copies) {
    let [mut all_copied, mut all_matched] = [all(0); 2];
    for (at, sixteen) in batch.iter().enumerate().take(BATCH / LANES) {
        for line in [0, 64] {
            prefetch(&batch[at..], size_of::<[Sixteen; BATCH / LANES]>() + line);
        }
        let (lengths, offsets) = (vector(sixteen.lengths), vector(sixteen.offsets));
        let (copied, matched) = (_mm512_and_si512(lengths, all(0xffff)), _mm512_srli_epi32::<16>(lengths));
        let correction = _mm512_permutexvar_epi32(_mm512_srli_epi32::<MARKER>(offsets), corrections);
        (all_copied, all_matched) = (running_sums(all_copied, copied), running_sums(all_matched, matched));
        let set = |all: &mut [u32; BATCH], vector| all.as_chunks_mut().0[at] = numbers(vector);
        set(&mut copies.copied, copied);
        set(&mut copies.matched, matched);
        set(&mut copies.all_copied, all_copied);
        set(&mut copies.all_matched, all_matched);
        set(&mut copies.offsets, _mm512_add_epi32(offsets, correction));
    }
}

/// Goes on until the range's end, or a sequence that needs care, and returns where that is. If it `SUMS`, it adds a
/// stripe for each, of those from `unsummed` on.
#[target_feature(enable = "avx2,bmi1,bmi2,avx512f,avx512vl,avx512bw,avx512dq")]
#[inline(never)]
fn advance<const SUMS: bool>(
    copies: &Copies,
    start: Start,
    literals: &Room,
    ring: &mut [u8],
    unsummed: usize,
    all_sums: &mut Sums,
    range: std::ops::Range<usize>,
) -> usize {
    let (mut sums, mut index) = (*all_sums, range.start);
    while index < range.end.min(BATCH) && copies.make_quickly(index, start, literals, ring).is_some() {
        if SUMS {
            sums.add(&ring[unsummed..][..BATCH * STRIPE].as_chunks().0[index]);
        }
        index += 1;
    }
    *all_sums = sums;
    index
}
