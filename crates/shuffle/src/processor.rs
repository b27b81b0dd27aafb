//! Two things that make hot loops faster on some processors. Neither changes a result.

/// Runs a loop with the widest vectors that the processor has. The closure must be inlined.
/// It pays where the baseline lacks an instruction, such as a comparison of 64-bit integers.
#[inline(always)]
pub fn with_wide_vectors<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        macro_rules! if_it_has {
            ($function:ident: $($feature:tt),*) => {
                if $(is_x86_feature_detected!($feature))&&* {
                    $(#[target_feature(enable = $feature)])*
                    fn $function<T>(work: impl FnOnce() -> T) -> T {
                        work()
                    }
                    // SAFETY: the processor has just been found to have the features.
                    return unsafe { $function(work) };
                }
            };
        }
        // Processors from before VBMI2 slow their clock for 512 bits.
        if_it_has!(with_avx512: "avx512vbmi2", "avx512dq", "avx512vl");
        if_it_has!(with_avx2: "avx2");
    }
    work()
}

/// Starts to bring a value into the cache, and does not wait for it.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such processor has the instruction, and it reads and changes nothing.
    unsafe {
        std::arch::x86_64::_mm_prefetch(std::ptr::from_ref(value).cast(), std::arch::x86_64::_MM_HINT_T0)
    }
}
