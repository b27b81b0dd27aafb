//! Parquet's compact spellings of numbers, as far as they must be read to know what the library would make of them.
//!
//! The library keeps its own parsers to itself. These hold no values in memory, and give `None` for anything corrupt.

/// Groups of seven bits, the least first.
pub(super) fn unsigned(bytes: &mut &[u8]) -> Option<u64> {
    let digits = bytes.split_off(..=bytes.iter().take(10).position(|digit| digit & 0x80 == 0)?)?;
    Some(digits.iter().rev().fold(0, |value, digit| value << 7 | u64::from(digit & 0x7f)))
}

/// The sign is in the lowest bit.
pub(super) fn signed(bytes: &mut &[u8]) -> Option<i64> {
    unsigned(bytes).map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
}

/// Up to `count` numbers of `width` bits, which is at most 32.
fn unpack(bytes: &[u8], width: usize, count: usize) -> impl Iterator<Item = u32> {
    let count = (bytes.len() * 8).checked_div(width).map_or(count, |held| held.min(count));
    (0..count).map(move |index| {
        let (rest, shift) = (&bytes[index * width / 8..], index * width % 8);
        let word = rest.first_chunk().map_or_else(|| little_endian(rest), |word| u64::from_le_bytes(*word));
        (word >> shift & ((1 << width) - 1)) as u32
    })
}

fn little_endian(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

/// Visits up to `count` levels or dictionary indexes, each with how often it is repeated.
pub(super) fn runs(mut bytes: &[u8], width: usize, mut count: usize, mut visit: impl FnMut(u32, usize)) -> Option<()> {
    (width <= 32).then_some(())?;
    while count > 0 && !bytes.is_empty() {
        let header = u32::try_from(unsigned(&mut bytes)?).ok()? as usize;
        let (length, is_packed) = (header >> 1, header & 1 == 1);
        if is_packed {
            let packed = bytes.split_off(..(length * width).min(bytes.len()))?;
            let length = (length * 8).min(count);
            match width {
                0 => visit(0, length),
                _ => unpack(packed, width, length).for_each(|value| visit(value, 1)),
            }
            count -= length;
        } else {
            visit(little_endian(bytes.split_off(..width.div_ceil(8))?) as u32, length.min(count));
            count -= length.min(count);
        }
    }
    Some(())
}

/// How many numbers are stored as differences here.
pub(super) fn count_of_differences(mut bytes: &[u8]) -> Option<usize> {
    let [_, _, count] = [(); 3].map(|()| unsigned(&mut bytes));
    count?.try_into().ok()
}

/// Visits the 32-bit numbers that are stored as differences, and moves past them.
pub(super) fn differences(bytes: &mut &[u8], mut visit: impl FnMut(u32)) -> Option<()> {
    let [block, parts, count] = [(); 3].map(|()| u32::try_from(unsigned(bytes)?).ok().map(|number| number as usize));
    let (part_length, parts) = (block?.checked_div(parts?).filter(|&length| length > 0)?, parts?);
    let mut value = signed(bytes)? as u32;
    let Some(mut left) = count?.checked_sub(1) else { return Some(()) };
    visit(value);
    while left > 0 {
        let least = signed(bytes)? as u32;
        for &width in bytes.split_off(..parts)?.iter().take(left.div_ceil(part_length)) {
            let width = Some(usize::from(width)).filter(|&width| width <= 32)?;
            for excess in unpack(bytes.split_off(..part_length * width / 8)?, width, part_length.min(left)) {
                value = value.wrapping_add(least).wrapping_add(excess);
                visit(value);
            }
            left -= part_length.min(left);
        }
    }
    Some(())
}

// Thrift's types, of which footers and the headers of pages are made. A Boolean field has its value in its type.
pub(super) const INTEGER: u8 = 5;
pub(super) const BYTES: u8 = 8;
pub(super) const LIST: u8 = 9;
const SET: u8 = 10;
pub(super) const STRUCT: u8 = 12;
const DEEPEST: usize = 16;

/// Gives `read` the number and type of each field of a struct. It must move past the value.
pub(super) fn fields(bytes: &mut &[u8], mut read: impl FnMut(i16, u8, &mut &[u8]) -> Option<()>) -> Option<()> {
    let mut number = 0_i16;
    loop {
        let &tag = bytes.split_off_first()?;
        number = match (tag >> 4, tag & 15) {
            (_, 0) => return Some(()),
            (0, _) => signed(bytes)? as i16,
            (step, _) => number.checked_add(step.into())?,
        };
        read(number, tag & 15, bytes)?;
    }
}

/// The length of a list, and the type of its items.
pub(super) fn list(bytes: &mut &[u8]) -> Option<(u64, u8)> {
    let &tag = bytes.split_off_first()?;
    Some((if tag >> 4 == 15 { unsigned(bytes)? } else { (tag >> 4).into() }, tag & 15))
}

pub(super) fn skip(kind: u8, bytes: &mut &[u8], depth: usize) -> Option<()> {
    let length = match kind {
        _ if depth > DEEPEST => return None,
        1 | 2 => 0,
        3 => 1,
        4..=6 => unsigned(bytes).map(|_| 0)?,
        7 => 8,
        BYTES => unsigned(bytes)?,
        LIST | SET => match list(bytes)? {
            (length, 1 | 2) => length,
            (length, item) => return (0..length).try_for_each(|_| skip(item, bytes, depth + 1)),
        },
        STRUCT => return fields(bytes, |_, kind, bytes| skip(kind, bytes, depth + 1)),
        _ => return None,
    };
    bytes.split_off(..usize::try_from(length).ok()?).map(drop)
}
