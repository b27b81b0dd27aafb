//! Our own decoder, and the choice of the frames that it takes.

mod bits;
mod block;
mod checksum;
mod copies;
mod frame;
mod lanes;
mod literals;
pub(crate) mod processor;
mod sequences;
mod states;
mod tables;
mod wide;

use std::io;
use std::ops::Range;

use frame::{Frame, Header};

/// Setting up our buffers would take longer than libzstd takes for less input.
const LEAST_INPUT_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Frames(pub(crate) Option<Box<Frame>>);

impl Frames {
    /// Returns the bytes read and written, or `None` at the start of a frame that is for libzstd.
    pub fn run(&mut self, input: &[u8], output: &mut [u8]) -> Option<io::Result<(usize, usize)>> {
        if let Some(frame) = self.0.as_mut().filter(|frame| !frame.has_ended()) {
            return Some(frame.run(input, output).ok_or_else(corruption));
        }
        let is_worth_it = self.0.is_some() || input.len() >= LEAST_INPUT_BYTES;
        let header = Header::read(input).filter(|_| is_worth_it && processor::is_supported())?;
        self.0.get_or_insert_default().begin(&header);
        Some(Ok((header.bytes, 0)))
    }

    /// Returns `None` outside our frames.
    pub fn run_in_place(
        &mut self,
        input: &[u8],
        kept: usize,
        wanted: usize,
    ) -> Option<io::Result<(usize, Option<Range<usize>>)>> {
        let frame = self.0.as_mut().filter(|frame| !frame.has_ended())?;
        Some(frame.run_in_place(input, kept, wanted).ok_or_else(corruption))
    }

    pub fn is_inside_frame(&self) -> bool {
        self.0.as_ref().is_some_and(|frame| !frame.has_ended())
    }
}

fn corruption() -> io::Error {
    io::Error::other("Data corruption detected")
}
