//! Packs a list of integers as its minimum and the few bits by which each exceeds it.
//!
//! Everything in a block but the bytes of strings is such a list. Unlike a general compressor, this needs no
//! warm-up, so it does as well on ten values as on ten thousand, at about a nanosecond each.

use serde::{Deserialize, Serialize};

use crate::Corrupt;

/// Wider values are stored whole, so that any value can be had from one unaligned 8-byte load.
const WIDEST_PACKED: u32 = 56;
/// This many values end on a byte, whatever their width.
const GROUP: usize = 8;
/// What the loads and stores of one group can touch.
const GROUP_ROOM: usize = GROUP * 8;

/// A copy of a function that is compiled for this width. With constant shifts it is about twice as fast.
macro_rules! for_width {
    ($function:ident, $bits:expr) => {
        for_width!($function, $bits, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28
            29 30 31 32 33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56)
    };
    ($function:ident, $bits:expr, $($width:literal)*) => {
        match $bits {
            $($width => $function::<$width>,)*
            _ => $function::<64>,
        }
    };
}

/// Appends a lone value. An integer of more than a byte takes only as many as it needs.
pub fn put(out: &mut Vec<u8>, value: impl Serialize) {
    postcard::to_io(&value, out).expect("a vector takes any bytes");
}

pub fn pack(out: &mut Vec<u8>, values: &[i64]) {
    let first = values.first().copied().unwrap_or(0);
    let (min, max) = values.iter().fold((first, first), |(min, max), &value| (min.min(value), max.max(value)));
    let needed = u64::BITS - (max.wrapping_sub(min) as u64).leading_zeros();
    let bits = if needed > WIDEST_PACKED { u64::BITS } else { needed };
    put(out, (min, bits as u8));

    let start = out.len();
    out.resize(start + packed_bytes(values.len(), bits) + GROUP_ROOM, 0);
    for_width!(pack_groups, bits)(values, min, &mut out[start..]);
    out.truncate(out.len() - GROUP_ROOM);
}

fn pack_groups<const BITS: usize>(values: &[i64], min: i64, packed: &mut [u8]) {
    let (groups, rest) = values.as_chunks::<GROUP>();
    let last = std::array::from_fn(|index| rest.get(index).copied().unwrap_or(min));
    for (index, group) in groups.iter().chain([&last]).enumerate() {
        let packed = &mut packed[index * BITS..][..GROUP_ROOM];
        let mut pending = 0u64;
        for (index, value) in group.iter().enumerate() {
            let (at, filled) = (index * BITS / 8, index * BITS % 8);
            pending |= (value.wrapping_sub(min) as u64) << filled;
            packed[at..at + 8].copy_from_slice(&pending.to_le_bytes());
            pending = pending.unbounded_shr((filled + BITS) as u32 & !7);
        }
    }
}

/// Appends whole groups. It may look past the end of the list, and ignores what it finds there.
fn unpack_groups<const BITS: usize>(packed: &[u8], groups: usize, min: i64, out: &mut Vec<i64>) {
    let mask = u64::MAX.unbounded_shr(64 - BITS as u32);
    let mut padded = [0; GROUP_ROOM];
    out.extend((0..groups).flat_map(|group| {
        let rest = &packed[group * BITS..];
        let packed = rest.first_chunk().unwrap_or_else(|| {
            padded[..rest.len()].copy_from_slice(rest);
            &padded
        });
        std::array::from_fn::<_, GROUP, _>(|index| {
            let word = packed[index * BITS / 8..].first_chunk().expect("a group has room for its loads");
            min.wrapping_add((u64::from_le_bytes(*word) >> (index * BITS % 8) & mask) as i64)
        })
    }));
}

fn packed_bytes(count: usize, bits: u32) -> usize {
    (count * bits as usize).div_ceil(8)
}

/// The unread part of a block.
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    /// Reads what [`put`] wrote. A slice of bytes is its length and then itself.
    pub fn take<T: Deserialize<'a>>(&mut self) -> Result<T, Corrupt> {
        let (value, rest) = postcard::take_from_bytes(self.0).map_err(|_| Corrupt)?;
        self.0 = rest;
        Ok(value)
    }

    /// Steps over a list of `count` integers, and appends them to `out` if there is one.
    pub fn unpack(&mut self, count: usize, out: Option<&mut Vec<i64>>) -> Result<(), Corrupt> {
        let (min, bits) = (self.take()?, u32::from(self.take::<u8>()?));
        if bits > WIDEST_PACKED && bits != u64::BITS {
            return Err(Corrupt);
        }
        let packed = self.0;
        self.0.split_off(..packed_bytes(count, bits)).ok_or(Corrupt)?;
        if let Some(out) = out {
            let end = out.len() + count;
            for_width!(unpack_groups, bits)(packed, count.div_ceil(GROUP), min, out);
            out.truncate(end);
        }
        Ok(())
    }
}
