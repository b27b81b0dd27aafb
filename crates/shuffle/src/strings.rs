//! Packs a list of strings. A block may have only a hundred, which is too few for a general compressor to learn from.
//!
//! A list with few distinct values is a dictionary and each row's number in it. The dictionary, or any other list, is
//! the prefix that all its strings share, the lengths of the rest, and the rest as one text, in LZ4 if that pays.

use std::ops::Range;

use twox_hash::XxHash3_64;

use crate::Corrupt;
use crate::block::MAX_BYTES;
use crate::integers::{Cursor, pack, put};

/// Below this, LZ4 finds too little to pay for its set-up.
const WORTH_COMPRESSING: usize = 256;
/// LZ4 finds no repeat that is shorter.
const SHORTEST_MATCH: usize = 4;
/// LZ4 cannot expand by more, so a larger claim is corruption and must not be allocated.
const MOST_EXPANSION: usize = 256;
/// Longer shared prefixes are left to LZ4.
const LONGEST_PREFIX: usize = 64;
const SHORT_BYTES: usize = 16;
const MOST_DISTINCT: usize = 127;
/// Twice as many as there can be distinct values, so that a search soon meets an empty one.
const SLOTS: usize = 256;

/// Buffers that are reused from list to list.
#[derive(Default)]
pub struct Scratch {
    numbers: Vec<i64>,
    lengths: Vec<i64>,
    text: Vec<u8>,
}

pub fn encode(strings: &[&[u8]], scratch: &mut Scratch, out: &mut Vec<u8>) {
    let dictionary = distinct(strings, &mut scratch.numbers).unwrap_or_default();
    put(out, dictionary.len());
    if dictionary.is_empty() {
        return encode_plain(strings, scratch, out);
    }
    encode_plain(&dictionary, scratch, out);
    pack(out, &scratch.numbers);
}

/// The distinct strings in order of appearance, if they are few, with each row's number among them.
fn distinct<'a>(strings: &[&'a [u8]], numbers: &mut Vec<i64>) -> Option<Vec<&'a [u8]>> {
    const EMPTY: u8 = u8::MAX;
    let (mut slots, mut dictionary) = ([EMPTY; SLOTS], Vec::new());
    let most = MOST_DISTINCT.min(strings.len() / 4);
    numbers.clear();
    for &string in strings {
        let mut slot = XxHash3_64::oneshot(string) as usize % SLOTS;
        while dictionary.get(usize::from(slots[slot])).is_some_and(|&other| other != string) {
            slot = (slot + 1) % SLOTS;
        }
        if slots[slot] == EMPTY {
            slots[slot] = (dictionary.len() < most).then_some(dictionary.len() as u8)?;
            dictionary.push(string);
        }
        numbers.push(slots[slot].into());
    }
    Some(dictionary)
}

fn encode_plain(strings: &[&[u8]], Scratch { lengths, text, .. }: &mut Scratch, out: &mut Vec<u8>) {
    let mut prefix = strings.first().map_or(&[][..], |first| &first[..first.len().min(LONGEST_PREFIX)]);
    for string in strings {
        if !prefix.is_empty() && !string.starts_with(prefix) {
            prefix = &prefix[..prefix.iter().zip(*string).take_while(|(ours, theirs)| ours == theirs).count()];
        }
    }
    put(out, prefix);
    lengths.clear();
    lengths.extend(strings.iter().map(|string| (string.len() - prefix.len()) as i64));
    pack(out, lengths);

    text.clear();
    strings.iter().for_each(|string| text.extend_from_slice(&string[prefix.len()..]));
    let may_shrink = text.len() >= WORTH_COMPRESSING.max(strings.len() * SHORTEST_MATCH);
    let compressed = may_shrink.then(|| lz4_flex::compress(text));
    // The reader knows the length of the text, so any other length means "compressed".
    let stored = compressed.as_ref().filter(|compressed| compressed.len() < text.len()).unwrap_or(text);
    put(out, stored.len());
    out.extend_from_slice(stored);
}

/// Steps over a list of `count` strings. If there is an `out`, appends their lengths and their text to it.
pub fn decode(
    count: usize,
    block: &mut Cursor,
    scratch: &mut Scratch,
    out: Option<(&mut Vec<i64>, &mut Vec<u8>)>,
) -> Result<(), Corrupt> {
    let distinct: usize = block.take()?;
    if distinct > MOST_DISTINCT {
        return Err(Corrupt);
    }
    let is_wanted = out.is_some();
    let Scratch { numbers, lengths, text } = scratch;
    numbers.clear();
    lengths.clear();
    text.clear();
    let prefix: &[u8] = block.take()?;
    block.unpack(if distinct > 0 { distinct } else { count }, is_wanted.then_some(lengths))?;
    let stored: &[u8] = block.take()?;
    if distinct > 0 {
        block.unpack(count, is_wanted.then_some(numbers))?;
    }
    let Some((out_lengths, out_text)) = out else { return Ok(()) };

    let length = lengths.iter().fold(0usize, |sum, &length| sum.saturating_add(length as usize));
    if distinct == 0 && prefix.is_empty() {
        out_lengths.extend_from_slice(lengths);
        return append_text(out_text, stored, length);
    }
    append_text(text, stored, length)?;
    text.extend_from_slice(prefix);
    text.extend([0; SHORT_BYTES]);
    let spans = lengths.iter().scan(0, |end, &length| {
        let start = *end;
        *end += length as usize;
        Some(start..*end)
    });
    // A writer puts no more than this in a block of several rows, so a forged one cannot repeat a long string.
    let limit = out_text.len() + MAX_BYTES.max(prefix.len() + length);
    let mut append = |rest: Range<usize>| {
        out_lengths.push((prefix.len() + rest.len()) as i64);
        append_part(out_text, text, length..length + prefix.len());
        append_part(out_text, text, rest);
        if out_text.len() <= limit { Ok(()) } else { Err(Corrupt) }
    };
    if distinct == 0 {
        return spans.into_iter().try_for_each(append);
    }
    let dictionary: Vec<_> = spans.collect();
    numbers.iter().try_for_each(|&number| append(dictionary.get(number as usize).ok_or(Corrupt)?.clone()))
}

/// A copy of a fixed size is one instruction, where one of any size is a call.
#[inline]
fn append_part(out: &mut Vec<u8>, text: &[u8], part: Range<usize>) {
    match text[part.start..].first_chunk::<SHORT_BYTES>().filter(|_| part.len() <= SHORT_BYTES) {
        Some(with_excess) => {
            out.extend_from_slice(with_excess);
            out.truncate(out.len() - SHORT_BYTES + part.len());
        }
        None => out.extend_from_slice(&text[part]),
    }
}

fn append_text(text: &mut Vec<u8>, stored: &[u8], length: usize) -> Result<(), Corrupt> {
    if stored.len() == length {
        text.extend_from_slice(stored);
        return Ok(());
    }
    if length > stored.len() * MOST_EXPANSION {
        return Err(Corrupt);
    }
    let start = text.len();
    text.resize(start + length, 0);
    match lz4_flex::decompress_into(stored, &mut text[start..]) {
        Ok(written) if written == length => Ok(()),
        _ => Err(Corrupt),
    }
}
