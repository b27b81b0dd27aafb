//! A block's literals: the bytes that no match stands for (RFC 8878, 3.1.1.3.1 and 4.2).
//!
//! Digits have codes of three or four bits, so one look-up gives up to three of them.

use super::bits::{BLOCK, Backward, ROOM, Room, little, load, new_room};
use super::processor::is_supported;
use super::states::{Entry, fill, read_counts};

/// No code is longer.
const CODE_BITS: u32 = 11;
const CODES: usize = 1 << CODE_BITS;
/// So many look-ups fit in the 56 bits that one load gives.
const LOOK_UPS: usize = 5;

const RAW: u8 = 0;
const REPEATED: u8 = 1;
const WITH_NEW_CODES: u8 = 2;

/// The first part of a compressed block.
pub struct Section<'a> {
    kind: u8,
    format: usize,
    /// How many literals the body stands for.
    size: usize,
    body: &'a [u8],
}

impl<'a> Section<'a> {
    pub fn split_off(bytes: &mut &'a [u8]) -> Option<Self> {
        let (kind, format) = (bytes.first()? & 3, usize::from(bytes[0] >> 2 & 3));
        let (size, body_bytes) = if let RAW | REPEATED = kind {
            let size = little(bytes.split_off(..[1, 2, 1, 3][format])?) as usize >> [3, 4, 3, 4][format];
            (size, if kind == RAW { size } else { 1 })
        } else {
            let (sizes, width) =
                (little(bytes.split_off(..[3, 3, 4, 5][format])?) as usize >> 4, [10, 10, 14, 18][format]);
            (sizes & ((1 << width) - 1), sizes >> width)
        };
        Some(Self { kind, format, size, body: bytes.split_off(..body_bytes)? })
    }
}

pub struct Literals {
    pub bytes: Box<Room>,
    /// For each 11 bits, the first symbol and the length of its code.
    single: [(u8, u8); CODES],
    /// For each 11 bits: up to three symbols, below their codes' length (6 bits) and their count (2).
    several: [u32; CODES],
    has_codes: bool,
}

impl Default for Literals {
    fn default() -> Self {
        Self { bytes: new_room(), single: [(0, 0); _], several: [0; _], has_codes: false }
    }
}

impl Literals {
    pub fn forget(&mut self) {
        self.has_codes = false;
    }

    /// Takes the literals off `bytes`, which are a part of `block`, and returns their number.
    pub fn read(&mut self, block: &Room, bytes: &mut &[u8]) -> Option<usize> {
        let Section { kind, format, size, mut body } = Section::split_off(bytes)?;
        if let RAW | REPEATED = kind {
            let literals = self.bytes[..BLOCK].get_mut(..size)?;
            match kind {
                RAW => literals.copy_from_slice(body),
                _ => literals.fill(body[0]),
            }
            return Some(size);
        }
        if kind == WITH_NEW_CODES {
            self.make_codes(read_weights(&mut body)?)?;
        }
        (self.has_codes && size <= BLOCK).then_some(())?;
        if format == 0 {
            return self.finish_stream(Backward::new(body)?, 0, size).and(Some(size));
        }
        let (lengths, share) = (body.split_off(..6)?, size.div_ceil(4));
        let mut next = |at: usize| Backward::new(body.split_off(..little(&lengths[at..at + 2]) as usize)?);
        let mut streams = [next(0)?, next(2)?, next(4)?, Backward::new(body)?];
        let (mut places, ends) = ([0, share, 2 * share, 3 * share], [share, 2 * share, 3 * share, size]);
        (3 * share <= size).then_some(())?;
        assert!(is_supported());
        // SAFETY: the processor has just been found to have the features.
        unsafe { unpack(&self.several, block, &mut streams, &mut places, ends, &mut self.bytes) };
        (0..4).try_for_each(|lane| self.finish_stream(streams[lane], places[lane], ends[lane])).and(Some(size))
    }

    fn finish_stream(&mut self, mut bits: Backward, start: usize, end: usize) -> Option<()> {
        for literal in &mut self.bytes[start..end] {
            let (symbol, length) = self.single[{ bits }.take(CODE_BITS)];
            (*literal, bits.left) = (symbol, bits.left - isize::from(length));
        }
        (bits.left == 0).then_some(())
    }

    /// The last symbol's weight is not given. It is what makes the sum a power of two.
    #[inline(never)]
    fn make_codes(&mut self, mut weights: Vec<u8>) -> Option<()> {
        let total: u32 = weights.iter().map(|weight| 1 << weight >> 1).sum();
        let log = total.checked_ilog2()? + 1;
        let rest = (1u32 << log) - total;
        (log <= CODE_BITS && rest.is_power_of_two() && weights.len() < 256).then_some(())?;
        weights.push(rest.ilog2() as u8 + 1);
        let used = weights.into_iter().zip(0..=255).filter(|&(weight, _)| weight > 0);
        let mut codes: Vec<(u8, u8)> = used.map(|(weight, symbol)| (log as u8 + 1 - weight, symbol)).collect();
        codes.sort_unstable_by_key(|&(length, symbol)| (!length, symbol));
        let mut at = 0;
        for &(length, symbol) in &codes {
            self.single[at..at + (CODES >> length)].fill((symbol, length));
            at += CODES >> length;
        }
        // Symbols of one length are followed by the same others, so only the first one's entries are worked out.
        let (mut at, mut previous) = (0, 0);
        for &(length, symbol) in &codes {
            let (before, after) = self.several.split_at_mut(at);
            let entries = &mut after[..CODES >> length];
            if length == previous {
                let like = &before[at - entries.len()..];
                entries.iter_mut().zip(like).for_each(|(it, like)| *it = like & !0xff | u32::from(symbol));
            } else {
                for (index, entry) in entries.iter_mut().enumerate() {
                    let (mut symbols, mut count, mut used) = (u32::from(symbol), 1, u32::from(length));
                    for place in [8, 16] {
                        let (symbol, length) = self.single[((at + index) << used) % CODES];
                        let fits = u32::from(used + u32::from(length) <= CODE_BITS);
                        symbols |= u32::from(symbol) << place;
                        (count, used) = (count + fits, used + fits * u32::from(length));
                    }
                    *entry = count << 30 | used << 24 | symbols;
                }
            }
            (at, previous) = (at + entries.len(), length);
        }
        self.has_codes = true;
        Some(())
    }
}

fn read_weights(bytes: &mut &[u8]) -> Option<Vec<u8>> {
    let header = usize::from(*bytes.split_off_first()?);
    if let Some(count @ 1..) = header.checked_sub(127) {
        let pairs = bytes.split_off(..count.div_ceil(2))?;
        return Some(pairs.iter().flat_map(|pair| [pair >> 4, pair & 15]).take(count).collect());
    }
    let (mut body, mut counts, mut table) = (bytes.split_off(..header)?, [0; 13], [Entry::default(); 64]);
    let log = read_counts(&mut body, &mut counts, 6)?;
    fill(&counts, log, &std::array::from_fn(|weight| Entry::of_value(weight as u32, 0)), &mut table);
    // Two states take turns, until the stream runs out.
    let (mut bits, mut weights) = (Backward::new(body)?, Vec::with_capacity(260));
    let mut states = [bits.take(log), bits.take(log)];
    while bits.left >= 0 && weights.len() < 256 {
        let entry = table[states[0]];
        weights.push(entry.small_base() as u8);
        states = [states[1], entry.next() + bits.take(entry.state_bits())];
    }
    weights.push(table[states[0]].small_base() as u8);
    Some(weights)
}

/// Decodes four streams side by side, until one is near its end.
#[target_feature(enable = "avx2,bmi1,bmi2")]
#[inline(never)]
fn unpack(
    table: &[u32; CODES],
    block: &Room,
    streams: &mut [Backward; 4],
    places: &mut [usize; 4],
    ends: [usize; 4],
    out: &mut Room,
) {
    const MOST_BITS: usize = LOOK_UPS * CODE_BITS as usize;
    const MOST_BYTES: usize = LOOK_UPS * 3 + 1;
    let starts = streams.map(|stream| stream.first_bit_in(block) as isize);
    let word_before = |bit: isize| u64::from_le_bytes(load(block, ((bit >> 3) - 7) as usize)) << (8 - (bit & 7));
    loop {
        let rounds =
            |lane: usize| (streams[lane].left as usize / MOST_BITS).min((ends[lane] - places[lane]) / MOST_BYTES);
        let Some(rounds @ 1..) = (0..4).map(rounds).min() else { return };
        let mut left: [isize; 4] = std::array::from_fn(|lane| starts[lane] + streams[lane].left);
        let mut to = *places;
        for _ in 0..rounds {
            // The lowest set bit marks how many have been used.
            let mut words = [0; 4];
            (0..4).for_each(|lane| (words[lane], to[lane]) = (word_before(left[lane]) | 1, to[lane] % ROOM));
            for _ in 0..LOOK_UPS {
                for lane in 0..4 {
                    let entry = table[(words[lane] >> (u64::BITS - CODE_BITS)) as usize];
                    out[to[lane]..to[lane] + 4].copy_from_slice(&entry.to_le_bytes());
                    (words[lane], to[lane]) =
                        (words[lane].wrapping_shl(entry >> 24), to[lane] + (entry >> 30) as usize);
                }
            }
            (0..4).for_each(|lane| left[lane] -= words[lane].trailing_zeros() as isize);
        }
        for lane in 0..4 {
            (streams[lane].left, places[lane]) = (left[lane] - starts[lane], to[lane]);
        }
    }
}
