//! One frame: its header, its blocks and its checksum (RFC 8878, 3.1.1).

use std::ops::Range;

use super::bits::{BLOCK, Room, SLACK, little, new_room};
use super::checksum::Checksum;
use super::copies::NEAR;
use super::literals::Literals;
use super::sequences::{LEAD, Sequences};

const MAGIC: [u8; 4] = 0xFD2F_B528_u32.to_le_bytes();
/// Levels up to 19 need no more. Larger windows are left to libzstd, whose decoder prefetches for them.
const MAX_WINDOW: u64 = 8 << 20;

pub struct Header {
    pub bytes: usize,
    window: usize,
    content_bytes: Option<u64>,
}

impl Header {
    /// The header at the start of `input`, if all of it is there, and its frame has a checksum and needs no dictionary.
    pub fn read(input: &[u8]) -> Option<Self> {
        const CHECKSUM: u8 = 4;
        let (&flags, mut rest) = input.strip_prefix(&MAGIC)?.split_first().filter(|it| it.0 & 15 == CHECKSUM)?;
        let is_one_segment = flags & 32 != 0;
        let window = if is_one_segment { None } else { Some(*rest.split_off_first()?) };
        let size = rest.split_off(..[usize::from(is_one_segment), 2, 4, 8][usize::from(flags >> 6)])?;
        let content_bytes = (!size.is_empty()).then(|| little(size) + if size.len() == 2 { 256 } else { 0 });
        let window = window.map(|code| (8 + u64::from(code & 7)) << (7 + (code >> 3))).or(content_bytes)?;
        (window <= MAX_WINDOW).then_some(Self {
            bytes: input.len() - rest.len(),
            window: window as usize,
            content_bytes,
        })
    }
}

/// The text that matches can reach. No block wraps round: a new lap begins once a whole window lies before it.
#[derive(Default)]
pub struct Ring {
    pub bytes: Vec<u8>,
    pub window: usize,
    /// Where the previous lap ended, and where this one does so far.
    pub lap: usize,
    pub end: usize,
    /// It has been given the text up to `summed`.
    pub checksum: Checksum,
    pub summed: usize,
}

impl Ring {
    /// Copies of a fixed width write beyond the text, and must not reach what is still in the window.
    fn shortest_lap(&self) -> usize {
        self.window + 2 * SLACK
    }

    fn is_due_for_a_lap(&self) -> bool {
        self.end >= self.shortest_lap()
    }

    /// The text from `start` on moves to the new lap.
    fn begin_lap(&mut self, start: usize) {
        self.bytes.copy_within(start..self.end, 0);
        (self.lap, self.end, self.summed) = (start, self.end - start, self.summed - start);
    }

    fn extend(&mut self, count: usize) -> &mut [u8] {
        self.end += count;
        &mut self.bytes[self.end - count..self.end]
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Raw,
    Repeated,
    Compressed,
}

#[derive(Clone, Copy, PartialEq)]
enum Expect {
    BlockHeader,
    Block { kind: Kind, size: usize, is_last: bool },
    Checksum,
    Nothing,
}

impl Expect {
    fn block(header: &[u8]) -> Option<Self> {
        let kind = *[Kind::Raw, Kind::Repeated, Kind::Compressed].get(usize::from(header[0] >> 1 & 3))?;
        let (size, is_last) = (little(header) as usize >> 3, header[0] & 1 == 1);
        (size <= BLOCK).then_some(Self::Block { kind, size, is_last })
    }
}

/// The frame's next blocks, as long as they are compressed and all of each is in `input`.
pub fn compressed_blocks(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let Expect::Block { kind: Kind::Compressed, size, is_last } = Expect::block(input.split_off(..3)?)? else {
            return None;
        };
        let block = input.split_off(..size)?;
        input = if is_last { &[] } else { input };
        Some(block)
    })
}

pub struct Frame {
    expect: Expect,
    /// The `filled` bytes that have come of what is expected, after [`LEAD`] others.
    pending: Box<Room>,
    filled: usize,
    ring: Ring,
    /// The ring's text has been handed out up to here.
    taken: usize,
    content_bytes: Option<u64>,
    literals: Literals,
    sequences: Sequences,
}

impl Default for Frame {
    fn default() -> Self {
        Self {
            expect: Expect::Nothing,
            pending: new_room(),
            filled: 0,
            ring: Ring::default(),
            taken: 0,
            content_bytes: None,
            literals: Literals::default(),
            sequences: Sequences::default(),
        }
    }
}

impl Frame {
    pub fn begin(&mut self, header: &Header) {
        let mut bytes = std::mem::take(&mut self.ring.bytes);
        bytes.resize(bytes.len().max(header.window + BLOCK + NEAR + 4 * SLACK), 0);
        self.ring = Ring { bytes, window: header.window, ..Ring::default() };
        (self.expect, self.filled, self.taken) = (Expect::BlockHeader, 0, 0);
        self.content_bytes = header.content_bytes;
        self.literals.forget();
        self.sequences.forget();
    }

    #[cfg(test)]
    pub fn do_without_avx512(&mut self) {
        self.sequences.vectors = super::processor::Vectors::NARROW;
    }

    pub fn has_ended(&self) -> bool {
        self.expect == Expect::Nothing
    }

    /// Returns the bytes read and written, or `None` if the frame is corrupt.
    pub fn run(&mut self, input: &[u8], output: &mut [u8]) -> Option<(usize, usize)> {
        let read = self.decode_while(input, |frame| frame.taken == frame.ring.end && !frame.has_ended())?;
        let text = &self.ring.bytes[self.taken..self.ring.end.min(self.taken + output.len())];
        output[..text.len()].copy_from_slice(text);
        self.taken += text.len();
        Some((read, text.len()))
    }

    /// See [`Decoder::run_in_place`](crate::Decoder::run_in_place). Returns `None` if the frame is corrupt.
    pub fn run_in_place(&mut self, input: &[u8], kept: usize, wanted: usize) -> Option<(usize, Option<Range<usize>>)> {
        // The next lap may begin with the end of this one, unless it could then reach the text that was given out.
        if let Some(start) = self.taken.checked_sub(kept)
            && start >= self.ring.shortest_lap().max(kept + wanted + BLOCK + SLACK)
            && self.taken + wanted > self.ring.end
        {
            self.ring.begin_lap(start);
            self.taken = kept;
        }
        let (start, end) = (self.taken.checked_sub(kept), self.taken + wanted);
        let has_blocks = |frame: &Self| matches!(frame.expect, Expect::BlockHeader | Expect::Block { .. });
        let read = self.decode_while(input, |it| it.ring.end < end && has_blocks(it) && !it.ring.is_due_for_a_lap())?;
        let text = start.filter(|_| end <= self.ring.end).map(|start| start..end);
        self.taken = if text.is_some() { end } else { self.taken };
        Some((read, text))
    }

    pub fn text(&self) -> &[u8] {
        &self.ring.bytes
    }

    /// Returns the bytes read.
    fn decode_while(&mut self, input: &[u8], goes_on: impl Fn(&Self) -> bool) -> Option<usize> {
        let mut read = 0;
        while goes_on(self) {
            if self.expect == Expect::BlockHeader && self.filled == 0 {
                self.sequences.look_ahead(&input[read..]);
            }
            let missing = self.expected_bytes() - self.filled;
            let part = &input[read..input.len().min(read + missing)];
            self.pending[LEAD + self.filled..][..part.len()].copy_from_slice(part);
            (self.filled, read) = (self.filled + part.len(), read + part.len());
            if part.len() < missing {
                break;
            }
            (self.expect, self.filled) = (self.step()?, 0);
        }
        Some(read)
    }

    fn expected_bytes(&self) -> usize {
        match self.expect {
            Expect::BlockHeader => 3,
            Expect::Block { kind: Kind::Repeated, .. } => 1,
            Expect::Block { size, .. } => size,
            Expect::Checksum => 4,
            Expect::Nothing => 0,
        }
    }

    /// Takes what was expected, and says what is next.
    fn step(&mut self) -> Option<Expect> {
        let (mut bytes, ring) = (&self.pending[LEAD..][..self.filled], &mut self.ring);
        match self.expect {
            Expect::BlockHeader => Expect::block(bytes),
            Expect::Block { kind, size, is_last } => {
                if ring.is_due_for_a_lap() {
                    ring.begin_lap(ring.end);
                    self.taken = 0;
                }
                let start = ring.end;
                match kind {
                    Kind::Raw => ring.extend(size).copy_from_slice(bytes),
                    Kind::Repeated => ring.extend(size).fill(bytes[0]),
                    Kind::Compressed => {
                        let count = self.literals.read(&self.pending, &mut bytes)?;
                        let used = self.sequences.run(&self.pending, bytes, &self.literals.bytes, count, ring)?;
                        (ring.end - start + count - used <= BLOCK).then_some(())?;
                        ring.extend(count - used).copy_from_slice(&self.literals.bytes[used..count]);
                    }
                }
                ring.checksum.write(&ring.bytes[ring.summed..ring.end]);
                ring.summed = ring.end;
                Some(if is_last { Expect::Checksum } else { Expect::BlockHeader })
            }
            Expect::Checksum | Expect::Nothing => {
                let has_its_size = self.content_bytes.is_none_or(|bytes| bytes == ring.checksum.bytes);
                (has_its_size && ring.checksum.finish() as u32 == little(bytes) as u32).then_some(Expect::Nothing)
            }
        }
    }
}
