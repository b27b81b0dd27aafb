//! The instructions that the decoder needs, and those that only make it faster.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::is_x86_feature_detected as has;

pub fn is_supported() -> bool {
    has!("avx2") && has!("bmi1") && has!("bmi2")
}

/// Whether the processor has AVX-512. VBMI2 leaves out the first that did, which slow their clocks for it.
#[derive(Clone, Copy)]
pub struct Vectors(bool);

impl Vectors {
    #[cfg(test)]
    pub const NARROW: Self = Self(false);

    pub fn detect() -> Self {
        Self(has!("avx512f") && has!("avx512vl") && has!("avx512bw") && has!("avx512dq") && has!("avx512vbmi2"))
    }

    /// BF16 leaves out Ice Lake and its like, whose gathers were made several times slower to mend a leak.
    pub fn gather_quickly(self) -> bool {
        self.0 && has!("avx512bf16")
    }

    /// Runs a loop with the widest. The closure must be inlined.
    #[target_feature(enable = "avx2,bmi1,bmi2")]
    #[inline]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,bmi1,bmi2")]
        #[inline(never)]
        fn narrow<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        #[target_feature(enable = "avx2,bmi1,bmi2,avx512f,avx512vl,avx512bw,avx512dq,avx512vbmi2")]
        #[inline(never)]
        fn wide<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: only `detect` makes this true.
        if self.0 { unsafe { wide(work) } } else { narrow(work) }
    }
}

/// The same word, in an ordinary register. The compiler would put several in a vector, whose products take five times as long.
#[inline(always)]
pub fn in_register(mut word: u64) -> u64 {
    // SAFETY: there is no instruction.
    unsafe { std::arch::asm!("/* {} */", inout(reg) word, options(pure, nomem, nostack, preserves_flags)) };
    word
}

/// Starts to bring a byte into the cache, and does not wait for it. It need not be within `bytes`.
#[inline(always)]
pub fn prefetch<T>(bytes: &[T], at: usize) {
    // SAFETY: every such processor has the instruction, and it reads and changes nothing.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(bytes.as_ptr().wrapping_byte_add(at).cast()) }
}
