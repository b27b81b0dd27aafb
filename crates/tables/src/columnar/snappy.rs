//! Decompresses Snappy, which is a quarter of the work of many queries if the Parquet library does it.
//!
//! The format is a series of *literals*, and of *copies* of earlier output. Each begins with a tag, from which follows where
//! the next begins, so a plain decoder spends most of its time waiting to learn that. Here those steps are first worked out
//! for every byte of a window, with vectors, as if each were a tag. And a short literal makes one step with the copy after it,
//! which in a column of numbers is one value. Bytes are moved in fixed lengths, and the excess is overwritten later.
//!
//! Invariant: it accepts the same inputs as the library, and gives the same bytes. It has no unsafe code.

use reweave_shuffle::with_wide_vectors;

const WINDOW: usize = 1024;
/// More than one step can reach past its start, in the input or the output. It is large enough for any value of the
/// fields of a [`Tag`], so that the compiler can drop the checks of bounds.
const REACH: usize = 384;
const SHORT_LITERAL: usize = 4;
/// A longer literal has its length after its tag.
const MEDIUM_LITERAL: usize = 60;
const LONGEST_COPY: usize = 64;

#[derive(Clone, Copy)]
#[repr(align(8))]
struct Tag {
    /// The length of a short literal, without its tag and with it. Both are 0 for any other tag.
    literal: u8,
    skip: u8,
    /// The length of a copy whose offset takes one or two bytes. It is 255 for any other tag.
    copy: u8,
    /// Which bits of the next two bytes are that offset, and the bits that the tag adds.
    offset_mask: u16,
    offset_bits: u16,
}

static TAGS: [Tag; 256] = {
    const OTHER: Tag = Tag { literal: 0, skip: 0, copy: u8::MAX, offset_mask: 0, offset_bits: 0 };
    let (mut tags, mut tag) = ([OTHER; 256], 0);
    while tag < tags.len() {
        let rest = (tag >> 2) as u8;
        tags[tag] = match tag & 3 {
            0 if rest < SHORT_LITERAL as u8 => Tag { literal: rest + 1, skip: rest + 2, ..OTHER },
            1 => Tag { copy: (rest & 7) + 4, offset_mask: 0xff, offset_bits: (rest as u16 >> 3) << 8, ..OTHER },
            2 => Tag { copy: rest + 1, offset_mask: 0xffff, ..OTHER },
            _ => OTHER,
        };
        tag += 1;
    }
    tags
};

/// Returns `prefix` and then what `input` holds, or `None` if that is corrupt.
pub(super) fn decompress(prefix: &[u8], input: &[u8]) -> Option<Vec<u8>> {
    let (digits, input) = input.split_at(input.iter().take(5).position(|byte| byte & 0x80 == 0)? + 1);
    let length = digits.iter().rev().fold(0, |sum, byte| sum << 7 | usize::from(byte & 0x7f));
    // No true length is greater, so a corrupt one cannot ask for much memory.
    if length > (input.len() / 3 + 1) * LONGEST_COPY || length > i32::MAX as usize {
        return None;
    }
    let mut output = vec![0; prefix.len() + length + REACH];
    output[..prefix.len()].copy_from_slice(prefix);
    let (mut read, mut written) = (0, 0);
    while read < input.len() {
        let taken;
        (taken, written) = decode_window(&input[read..], &mut output[prefix.len()..], written)?;
        read += taken;
    }
    output.truncate(prefix.len() + length);
    (read == input.len() && written == length).then_some(output)
}

/// Decodes the steps that begin in the first window of `input`. Returns how many bytes they take, and the new `end` of the
/// output. If the last is cut short, it takes more bytes than there are.
#[inline(never)]
fn decode_window(input: &[u8], output: &mut [u8], mut end: usize) -> Option<(usize, usize)> {
    let mut padded;
    let window = match input.first_chunk() {
        Some(window) => window,
        None => {
            padded = [0; WINDOW + REACH];
            padded[..input.len()].copy_from_slice(input);
            &padded
        }
    };
    let (mut steps, mut at) = ([0; WINDOW], 0);
    find_steps(window, &mut steps);
    while at < input.len().min(WINDOW) {
        // The cast loses nothing, and tells the compiler that no sum overflows.
        let start = end as u32 as usize;
        let room = output.get_mut(..start + REACH)?;
        let first = TAGS[usize::from(window[at])];
        let [tag, low, high] = *window[at + usize::from(first.skip)..].first_chunk()?;
        let (second, literal) = (TAGS[usize::from(tag)], *window[at + 1..].first_chunk::<SHORT_LITERAL>()?);
        let offset = usize::from(u16::from_le_bytes([low, high]) & second.offset_mask | second.offset_bits);
        let (to, length) = (start + usize::from(first.literal), usize::from(second.copy));
        let from = to.checked_sub(offset)?;
        if offset == 8 && length <= LONGEST_COPY {
            // Ascending numbers copy from the one before. To read a literal back just after writing it would stall.
            let (old, new_bits) = (u64::from_le_bytes(*room[from..].first_chunk()?), 8 * first.literal);
            let word = old & u64::MAX >> new_bits | u64::from(u32::from_le_bytes(literal)) << 32 << (32 - new_bits);
            room[start..start + SHORT_LITERAL].copy_from_slice(&literal);
            room[to..to + 8].copy_from_slice(&word.to_le_bytes());
            if length > 8 {
                room[to..to + LONGEST_COPY].as_chunks_mut().0.fill(word.to_le_bytes());
            }
        } else {
            room[start..start + SHORT_LITERAL].copy_from_slice(&literal);
            if length <= 16 && length <= offset {
                // As a second `copy_within`, this would be merged with the one below into a call.
                let bytes = u128::from_ne_bytes(*room[from..].first_chunk()?);
                *room[to..].first_chunk_mut()? = bytes.to_ne_bytes();
            } else if length > LONGEST_COPY {
                let (taken, given) = match (window[at] & 3, usize::from(window[at] >> 2) + 1) {
                    (0, length @ ..=MEDIUM_LITERAL) => {
                        room[start..start + 64].copy_from_slice(&window[at + 1..at + 65]);
                        (length + 1, length)
                    }
                    _ => decode_long_form(&input[at..], output, start)?,
                };
                (at, end) = (at + taken, end + given);
                continue;
            } else if length <= offset {
                room.copy_within(from..from + LONGEST_COPY, to);
            } else {
                repeat(room, to, offset, length)?;
            }
        }
        (at, end) = (at + usize::from(steps[at]), to + length);
    }
    Some((at, end))
}

/// For each byte, how long a copy that began there would be in the input, or a short literal together with the next copy.
fn find_steps(window: &[u8; WINDOW + REACH], steps: &mut [u8; WINDOW]) {
    let all_if = |condition: bool| u8::from(condition).wrapping_neg();
    with_wide_vectors(
        #[inline(always)]
        || {
            for (at, step) in steps.iter_mut().enumerate() {
                let (tag, is_short) = (window[at], all_if(window[at] & !0b1100 == 0));
                let after = |length: u8| all_if(tag == (length - 1) << 2) & window[at + 1 + usize::from(length)];
                let copy = tag & !is_short | after(1) | after(2) | after(3) | after(4);
                *step = (is_short & ((tag >> 2) + 2)) + (copy & 3) + 1;
            }
        },
    )
}

/// Decodes a long literal, or a copy whose offset takes four bytes. Returns its lengths in the input and in the output.
#[inline(never)]
fn decode_long_form(input: &[u8], output: &mut [u8], to: usize) -> Option<(usize, usize)> {
    let number = |bytes| Some(input.get(1..=bytes)?.iter().rev().fold(0, |sum, &byte| sum << 8 | usize::from(byte)));
    let length = usize::from(input[0] >> 2) + 1;
    if input[0] & 3 == 3 {
        repeat(output, to, number(4)?, length)?;
        return Some((5, length));
    }
    let (start, length) = (1 + length - MEDIUM_LITERAL, number(length - MEDIUM_LITERAL)? + 1);
    output.get_mut(to..to + length)?.copy_from_slice(input.get(start..start + length)?);
    Some((start + length, length))
}

/// Makes a copy that may overlap its source. Once a pattern has been repeated, it can be taken from twice as far back.
#[inline(always)]
fn repeat(output: &mut [u8], mut to: usize, mut offset: usize, length: usize) -> Option<()> {
    let end = (1..=to).contains(&offset).then_some(to + length)?;
    while to < end {
        output.copy_within(to - offset..to - offset + 16, to);
        (to, offset) = if offset < 16 { (to + offset, 2 * offset) } else { (to + 16, offset) };
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::decompress;

    /// A valid input, with forms that no compressor chooses: short literals in a row, and long ways to write small numbers.
    fn random_input(random: &mut StdRng) -> Vec<u8> {
        let (mut elements, mut length) = (Vec::new(), 0_usize);
        for _ in 0..random.random_range(0..1 << random.clone().random_range(0..11)) {
            let most = [4, 8, 20, 64, 300, 3000][random.random_range(0..6).min(random.random_range(0..6))];
            let mut count = random.random_range(1..=most);
            let farthest = length.clamp(1, [9, 20, 2047, 100_000][random.random_range(0..4)]);
            let offset = random.random_range(1..=farthest);
            let mut push = |tag: usize, number: usize, bytes: usize| {
                elements.push(tag as u8);
                elements.extend(&number.to_le_bytes()[..bytes]);
            };
            if length == 0 || random.random() {
                let bytes = random.random_range(if count <= 256 { 1 } else { 2 }..=4);
                match count <= 60 && random.random_bool(0.9) {
                    true => push((count - 1) << 2, 0, 0),
                    false => push((59 + bytes) << 2, count - 1, bytes),
                }
                elements.extend((0..count).map(|_| random.random::<u8>()));
            } else {
                count = count.min(64);
                match random.random_range(0..5) {
                    ..2 if (4..12).contains(&count) && offset < 2048 => {
                        push((offset >> 8) << 5 | (count - 4) << 2 | 1, offset, 1)
                    }
                    ..4 if offset < 1 << 16 => push((count - 1) << 2 | 2, offset, 2),
                    _ => push((count - 1) << 2 | 3, offset, 4),
                }
            }
            length += count;
        }
        let digits = (0..=length.max(1).ilog2() / 7).map(|digit| length >> (7 * digit));
        digits.map(|rest| rest as u8 & 0x7f | u8::from(rest > 0x7f) << 7).chain(elements).collect()
    }

    fn by_library(input: &[u8]) -> Option<Vec<u8>> {
        // It would clear gigabytes for a corrupt length.
        snap::raw::decompress_len(input).ok().filter(|&length| length <= 64 * input.len())?;
        snap::raw::Decoder::new().decompress_vec(input).ok()
    }

    #[test]
    fn whole_and_damaged_inputs_give_what_the_library_gives() {
        let mut random = StdRng::seed_from_u64(0);
        for _ in 0..3000 {
            let input = random_input(&mut random);
            assert_eq!(decompress(b"abc", &input).unwrap(), [&b"abc"[..], &by_library(&input).unwrap()].concat());
            for damage in 0..30 {
                let mut damaged = input.clone();
                let (at, near_end) = (random.random_range(0..input.len()), random.random_range(1..70));
                match damage % 5 {
                    0 => damaged[at] = random.random(),
                    1 => damaged[at] ^= 1 << random.random_range(0..8),
                    2 => damaged.insert(at, random.random()),
                    3 => damaged.truncate(input.len().saturating_sub(near_end)),
                    _ => damaged.extend(vec![0; near_end]),
                }
                assert_eq!(decompress(b"abc", &damaged).map(|bytes| bytes[3..].to_vec()), by_library(&damaged));
            }
        }
    }

    #[test]
    fn columns_of_numbers_come_back() {
        let mut random = StdRng::seed_from_u64(0);
        for (width, step, noise) in itertools::iproduct!([1, 2, 4, 8], [0, 1, 50, 70_000], [1, 300, 1 << 30]) {
            let mut number = |row: u64| (row / 3 * step + random.random_range(0..noise)).to_le_bytes();
            let column: Vec<u8> = (0..20_000).flat_map(|row| number(row).into_iter().take(width)).collect();
            assert_eq!(decompress(&[], &snap::raw::Encoder::new().compress_vec(&column).unwrap()), Some(column));
        }
    }
}
