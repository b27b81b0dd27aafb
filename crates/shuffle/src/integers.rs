//! Packs a list of integers as its minimum and the few bits by which each exceeds it.
//!
//! Everything in a block but the bytes of strings is such a list. Unlike a general compressor, this needs no
//! warm-up, so it does as well on ten values as on ten thousand, at about a nanosecond each.

use crate::Corrupt;

/// Wider values are stored whole, so that any value can be had from one unaligned 8-byte load.
const WIDEST_PACKED: u32 = 56;

pub fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

pub fn pack(out: &mut Vec<u8>, values: &[i64]) {
    let first = values.first().copied().unwrap_or(0);
    let (min, max) = values.iter().fold((first, first), |(min, max), &value| (min.min(value), max.max(value)));
    let needed = u64::BITS - (max.wrapping_sub(min) as u64).leading_zeros();
    let bits = if needed > WIDEST_PACKED { u64::BITS } else { needed };
    put_varint(out, (min << 1 ^ min >> 63) as u64);
    out.push(bits as u8);

    let start = out.len();
    let end = start + packed_bytes(values.len(), bits);
    out.resize(end + 8, 0);
    let packed = &mut out[start..];
    let excesses = values.iter().map(|value| value.wrapping_sub(min) as u64);
    match bits {
        0 => {}
        u64::BITS => packed.chunks_exact_mut(8).zip(excesses).for_each(|(to, x)| to.copy_from_slice(&x.to_le_bytes())),
        _ => {
            let (mut pending, mut filled, mut at) = (0u64, 0, 0);
            for excess in excesses {
                pending |= excess << filled;
                packed[at..at + 8].copy_from_slice(&pending.to_le_bytes());
                filled += bits;
                at += filled as usize / 8;
                pending >>= filled & !7;
                filled &= 7;
            }
        }
    }
    out.truncate(end);
}

fn packed_bytes(count: usize, bits: u32) -> usize {
    (count * bits as usize).div_ceil(8)
}

/// The unread part of a block.
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8], Corrupt> {
        self.0.split_off(..count).ok_or(Corrupt)
    }

    pub fn byte(&mut self) -> Result<u8, Corrupt> {
        self.0.split_off_first().copied().ok_or(Corrupt)
    }

    pub fn varint(&mut self) -> Result<u64, Corrupt> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Corrupt)
    }

    /// Steps over a list of `count` integers, and appends them to `out` if there is one.
    pub fn unpack(&mut self, count: usize, out: Option<&mut Vec<i64>>) -> Result<(), Corrupt> {
        let zigzag = self.varint()?;
        let min = (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64);
        let bits = u32::from(self.byte()?);
        if bits > WIDEST_PACKED && bits != u64::BITS {
            return Err(Corrupt);
        }
        // Loads may run on into what follows the list. The mask drops that.
        let rest = self.0;
        self.bytes(packed_bytes(count, bits))?;
        let Some(out) = out else { return Ok(()) };
        if bits == 0 {
            out.resize(out.len() + count, min);
            return Ok(());
        }
        let mask = u64::MAX >> (u64::BITS - bits);
        out.extend((0..count).map(|index| {
            let bit = index * bits as usize;
            min.wrapping_add((load(&rest[bit / 8..]) >> (bit % 8) & mask) as i64)
        }));
        Ok(())
    }
}

/// The first eight bytes, padded with zeros.
#[inline]
fn load(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}
