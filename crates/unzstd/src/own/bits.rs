//! A block's bytes, and the streams of bits in them.

/// The most that a block holds, compressed or not.
pub const BLOCK: usize = 128 << 10;
/// Room beyond every buffer, for loads and stores of a fixed width.
pub const SLACK: usize = 128;
/// Positions in a [`Room`] are masked by one less than this, which spares a check of the bounds.
pub const ROOM: usize = 2 * BLOCK;

/// A buffer for one block's bytes, or for its literals.
pub type Room = [u8; ROOM + SLACK];

pub fn new_room() -> Box<Room> {
    vec![0; size_of::<Room>()].try_into().expect("it has that length")
}

#[inline(always)]
pub fn load<const BYTES: usize>(room: &Room, at: usize) -> [u8; BYTES] {
    *room[at & (ROOM - 1)..].first_chunk().expect("there is slack")
}

/// The little-endian number in up to eight bytes.
pub fn little(bytes: &[u8]) -> u64 {
    let of_few = || bytes.iter().rev().fold(0, |all, &byte| all << 8 | u64::from(byte));
    bytes.first_chunk().map_or_else(of_few, |word| u64::from_le_bytes(*word))
}

/// Bits that are read from the last to the first. Those before the first are zeros, and `left` is then negative.
#[derive(Clone, Copy)]
pub struct Backward<'a> {
    pub bytes: &'a [u8],
    pub left: isize,
}

impl<'a> Backward<'a> {
    /// The highest set bit marks the end, and is no part of the stream.
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        Some(Self { bytes, left: bytes.last()?.checked_ilog2()? as isize + 8 * (bytes.len() as isize - 1) })
    }

    pub fn take(&mut self, bits: u32) -> usize {
        self.left -= bits as isize;
        let word = match usize::try_from(self.left) {
            Ok(left) => little(&self.bytes[left / 8..]) >> (left % 8),
            Err(_) => little(self.bytes).unbounded_shl(-self.left as u32),
        };
        (word & ((1 << bits) - 1)) as usize
    }

    /// Where the stream starts in the block that it is a part of, in bits.
    pub fn first_bit_in(&self, block: &[u8]) -> usize {
        8 * (self.bytes.as_ptr().addr() - block.as_ptr().addr())
    }
}
