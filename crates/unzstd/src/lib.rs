//! Decompresses zstd (RFC 8878), a buffer at a time.
//!
//! JSON and CSV with numbers in them compress to short sequences, on which libzstd mostly waits for tables and mispredicts
//! branches. So a frame goes to our own decoder if it ends in a checksum, which would show a mistake of ours, and if the
//! processor has AVX2. Any other frame goes to libzstd. `journal/a-zstd-decoder.md` has the figures, and
//! `journal/sixteen-blocks-at-once.md` those with AVX-512.
//!
//! Invariant: every access is checked, masked or clamped. The only unsafe code is a prefetch, two gathers, casts between arrays
//! and vectors, a hint without instructions, and the calls that follow the detection of the processor's features.

#[cfg(target_arch = "x86_64")]
mod own;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;

use zstd::stream::raw::{self, Operation};

pub struct Decoder {
    #[cfg(target_arch = "x86_64")]
    own: own::Frames,
    library: raw::Decoder<'static>,
    is_inside_library: bool,
}

impl Decoder {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            #[cfg(target_arch = "x86_64")]
            own: own::Frames::default(),
            library: raw::Decoder::new()?,
            is_inside_library: false,
        })
    }

    /// Returns the bytes read and written. Both are zero only when more input is needed. It may look at more than it reads,
    /// so the next call's input must go on from there.
    pub fn run(&mut self, input: &[u8], output: &mut [u8]) -> io::Result<(usize, usize)> {
        #[cfg(target_arch = "x86_64")]
        if !self.is_inside_library
            && let Some(progress) = self.own.run(input, output)
        {
            return progress;
        }
        if input.is_empty() && !self.is_inside_library {
            return Ok((0, 0));
        }
        let status = self.library.run_on_buffers(input, output)?;
        self.is_inside_library = status.remaining != 0;
        Ok((status.bytes_read, status.bytes_written))
    }

    /// Tries to spare the copy that [`Decoder::run`] makes. Returns the bytes read, and where [`Decoder::text`] has the last `kept`
    /// bytes that were given out and then `wanted` new ones. If they are not in one piece, it gives out nothing, and the text
    /// that it gave before stays where it is.
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
    pub fn run_in_place(
        &mut self,
        input: &[u8],
        kept: usize,
        wanted: usize,
    ) -> io::Result<(usize, Option<Range<usize>>)> {
        #[cfg(target_arch = "x86_64")]
        if let Some(progress) = self.own.run_in_place(input, kept, wanted) {
            return progress;
        }
        Ok((0, None))
    }

    pub fn text(&self) -> &[u8] {
        #[cfg(target_arch = "x86_64")]
        if let Some(frame) = &self.own.0 {
            return frame.text();
        }
        &[]
    }

    /// Input must not end while this holds.
    pub fn is_inside_frame(&self) -> bool {
        #[cfg(target_arch = "x86_64")]
        if self.own.is_inside_frame() {
            return true;
        }
        self.is_inside_library
    }
}
