//! The hottest loops over a group of JSON lines, for processors that have AVX2. None of it changes a result.
//!
//! Each function gives `None` on any other processor, and its caller then does the work in a portable way.
//!
//! Invariant: every access is checked. The only unsafe code is the call that follows the detection of AVX2.
#![cfg_attr(not(target_arch = "x86_64"), allow(unused_variables, unused_mut))]

#[cfg(target_arch = "x86_64")]
mod avx2;

use super::columnwise::LINES;

/// Where each line of a group has been read to.
pub(super) type Cursors = [u32; LINES];
pub(super) type Words = [i64; LINES];

/// [`find_lines`] finds one line's end at most in so many bytes.
pub(super) const STRIDE: usize = 64;

#[cfg(test)]
thread_local!(pub(crate) static ARE_VECTORS_OFF: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });

/// Whether to use vectors for this set of lines. They work on a whole group, however few of its lines count.
#[inline(always)]
pub(super) fn are_worth_it(lines: u64) -> bool {
    lines.count_ones() as usize > LINES / 3 && is_supported()
}

#[inline(always)]
fn is_supported() -> bool {
    #[cfg(test)]
    if ARE_VECTORS_OFF.get() {
        return false;
    }
    cfg_select! {
        target_arch = "x86_64" => {
            use std::is_x86_feature_detected as has;
            static HAS_ALL: std::sync::LazyLock<bool> =
                std::sync::LazyLock::new(|| has!("avx2") && has!("bmi1") && has!("bmi2") && has!("popcnt"));
            *HAS_ALL
        }
        _ => false,
    }
}

macro_rules! if_supported {
    ($call:expr) => {
        cfg_select! {
            // SAFETY: the processor has just been found to have the features.
            target_arch = "x86_64" => is_supported().then(|| unsafe { $call }),
            _ => None,
        }
    };
}

/// Runs a loop with the newer instructions if it can. The closure must be inlined.
#[inline(always)]
pub(super) fn with_best_instructions(mut work: impl FnMut()) {
    if_supported!(avx2::run(&mut work)).unwrap_or_else(work)
}

/// Notes where the first lines of `text` end, after the first's start, and returns their number. It may miss the ends of lines
/// that are shorter than [`STRIDE`], and those in the last bytes.
pub(super) fn find_lines(text: &[u8], starts: &mut [u32; LINES + 1]) -> Option<usize> {
    if_supported!(avx2::find_lines(text, starts))
}

/// The lines whose next `length` bytes each exceed their `least` by no more than their `span`.
pub(super) fn matching(text: &[u8], at: &Cursors, least: &[u8; 128], span: &[u8; 128], length: usize) -> Option<u64> {
    if_supported!(match length.div_ceil(32) {
        1 => avx2::matching::<1>(text, at, least, span),
        2 => avx2::matching::<2>(text, at, least, span),
        3 => avx2::matching::<3>(text, at, least, span),
        _ => avx2::matching::<4>(text, at, least, span),
    })
}

/// Gives each line the number that its next 1 to 16 `digits` spell. Returns the lines that are too near the text's end.
pub(super) fn known_integers(text: &[u8], at: &Cursors, digits: usize, words: &mut Words) -> Option<u64> {
    if_supported!(avx2::known_integers(text, at, digits, words))
}

/// Reads `key` and then an integer of up to 15 digits, from 0 to `most`, and returns the lines that have those. It does not
/// look at what follows the digits. Other lines' cursors and words are spoilt.
pub(super) fn integers(text: &[u8], at: &mut Cursors, key: &[u8], most: i64, words: &mut Words) -> Option<u64> {
    if_supported!(avx2::integers(text, at, key, most, words))
}

/// The same for a short string in ASCII, without escapes. Its word is its offset in the text, above its length.
pub(super) fn strings(text: &[u8], at: &mut Cursors, key: &[u8], words: &mut Words) -> Option<u64> {
    if_supported!(avx2::strings(text, at, key, words))
}

/// Gives each line the time whose opening quote is next, in units of which a second has ten to the power of `scale`, which is
/// 6 at most. The text must have digits where a timestamp does, `places` of them in its fraction. Returns the lines that it is
/// not sure of.
pub(super) fn known_times(text: &[u8], at: &Cursors, places: usize, scale: u32, words: &mut Words) -> Option<u64> {
    if_supported!(avx2::known_times(text, at, places, scale, words))
}
