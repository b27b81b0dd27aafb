//! Sixteen numbers of 32 bits at once, in AVX-512. Every load and store here is of a whole array, or is clamped.

use std::arch::x86_64::*;

use super::states::Entry;

pub const LANES: usize = 16;
pub type Numbers = [u32; LANES];

#[inline(always)]
pub fn vector(numbers: Numbers) -> __m512i {
    // SAFETY: both types are 64 bytes of any value.
    unsafe { std::mem::transmute(numbers) }
}

#[inline(always)]
pub fn numbers(vector: __m512i) -> Numbers {
    // SAFETY: as above.
    unsafe { std::mem::transmute(vector) }
}

#[inline(always)]
pub fn all(number: u32) -> __m512i {
    vector([number; LANES])
}

#[inline(always)]
pub fn each(number: impl Fn(u32) -> u32) -> __m512i {
    vector(std::array::from_fn(|lane| number(lane as u32)))
}

/// Each lane's entry, or the last if it asks for a later one.
#[target_feature(enable = "avx512f")]
#[inline]
pub fn entries_at(entries: &[Entry], at: __m512i) -> __m512i {
    let last = i32::try_from(entries.len()).ok().filter(|&length| length > 0).expect("there are some entries") - 1;
    // SAFETY: no index is beyond the last, and an entry is four bytes.
    unsafe { _mm512_i32gather_epi32::<4>(_mm512_min_epu32(at, all(last as u32)), entries.as_ptr().cast()) }
}

/// The upper and the lower half of the eight bytes at each lane's place, or of the last eight.
#[target_feature(enable = "avx512f")]
#[inline]
pub fn words_at(bytes: &[u8], at: __m512i) -> [__m512i; 2] {
    let last = i32::try_from(bytes.len()).ok().filter(|&length| length >= 8).expect("there is a word") - 8;
    let at = _mm512_min_epu32(at, all(last as u32));
    // SAFETY: no place is beyond the last word's.
    let words = |at| unsafe { _mm512_i32gather_epi64::<1>(at, bytes.as_ptr().cast()) };
    let (first, second) = (words(_mm512_castsi512_si256(at)), words(_mm512_extracti64x4_epi64::<1>(at)));
    let half = |half: u32| _mm512_permutex2var_epi32(first, each(|lane| 2 * lane + half), second);
    [half(1), half(0)]
}

#[target_feature(enable = "avx512f")]
#[inline]
pub fn transposed(mut rows: [__m512i; LANES]) -> [__m512i; LANES] {
    let zips = [each(|lane| lane / 2 + lane % 2 * 16), each(|lane| 8 + lane / 2 + lane % 2 * 16)];
    macro_rules! zipped {
        ($($at:literal)*) => { [$(_mm512_permutex2var_epi32(rows[$at / 2], zips[$at % 2], rows[$at / 2 + LANES / 2])),*] };
    }
    for _ in 0..LANES.ilog2() {
        rows = zipped!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    rows
}

/// Each lane's sum with the lanes before it, and with the last of `before`.
#[target_feature(enable = "avx512f")]
#[inline]
pub fn running_sums(before: __m512i, sums: __m512i) -> __m512i {
    let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<15>(sums, all(0)));
    let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, all(0)));
    let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, all(0)));
    let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, all(0)));
    _mm512_add_epi32(sums, _mm512_permutexvar_epi32(all(15), before))
}
