//! Packs integers at a fixed width, eight at a time.
//!
//! Value `n` goes to stream `n % 8`, and the streams' 64-bit words are interleaved in *stripes*. So eight values are one shift
//! of a vector, whatever their width (as in Lemire and Boytsov, 2015). The bits of the last, unfinished stripe, and then the last
//! few values, follow as one plain stream. So a list takes no more bytes than its bits need.

use crate::with_widest_vectors;

const STREAMS: usize = 8;
const WORD_BYTES: usize = size_of::<u64>();
const STRIPE_BYTES: usize = STREAMS * WORD_BYTES;
/// The plain stream has under fifteen words, and one more may be touched.
const TAIL_ROOM: usize = 2 * STRIPE_BYTES;

pub fn packed_bytes(count: usize, bits: u32) -> usize {
    (count * bits as usize).div_ceil(8)
}

/// How many whole stripes a list has, and how many bits each stream has beyond them.
fn stripes_of(count: usize, bits: u32) -> (usize, u32) {
    let all = count / STREAMS * bits as usize;
    (all / 64, (all % 64) as u32)
}

/// Appends the bits by which each value exceeds `base`.
pub fn pack(out: &mut Vec<u8>, values: &[i64], base: i64, bits: u32) {
    if bits == 0 {
        return;
    }
    let (start, (stripes, _)) = (out.len(), stripes_of(values.len(), bits));
    out.resize(start + stripes * STRIPE_BYTES + TAIL_ROOM, 0);
    let (packed, (groups, rest)) = (&mut out[start..], values.as_chunks::<STREAMS>());
    with_widest_vectors(
        #[inline(always)]
        move || {
            let mut striped = Writer::<STREAMS>::new();
            for group in groups {
                striped.put(packed, each(|stream| group[stream].wrapping_sub(base) as u64), bits);
            }
            let (mut plain, tail) = (Writer::<1>::new(), &mut packed[striped.at..]);
            if striped.filled > 0 {
                // Otherwise the compiler would keep the streams out of vectors for the sake of this loop.
                std::hint::black_box(striped.words).iter().for_each(|&word| plain.put(tail, [word], striped.filled));
            }
            rest.iter().for_each(|value| plain.put(tail, [value.wrapping_sub(base) as u64], bits));
            plain.put(tail, [0], 0);
        },
    );
    out.truncate(start + packed_bytes(values.len(), bits));
}

struct Writer<const COUNT: usize> {
    /// Each stream's unfinished word, which has `filled` bits, and where in the bytes they belong.
    words: [u64; COUNT],
    filled: u32,
    at: usize,
}

impl<const COUNT: usize> Writer<COUNT> {
    #[inline(always)]
    fn new() -> Self {
        Self { words: [0; COUNT], filled: 0, at: 0 }
    }

    /// The words are stored whether or not they are finished, since a branch would often be mispredicted.
    #[inline(always)]
    fn put(&mut self, packed: &mut [u8], values: [u64; COUNT], bits: u32) {
        let words: [u64; COUNT] = each(|stream| self.words[stream] | values[stream] << self.filled);
        packed[self.at..self.at + COUNT * WORD_BYTES]
            .copy_from_slice(each::<_, COUNT>(|at| words[at].to_le_bytes()).as_flattened());
        let finished = (self.filled + bits) / 64;
        let kept = u64::from(finished).wrapping_sub(1);
        self.words = each(|stream| words[stream] & kept | values[stream] >> 1 >> (63 - self.filled));
        (self.filled, self.at) = ((self.filled + bits) % 64, self.at + finished as usize * COUNT * WORD_BYTES);
    }
}

/// Appends `count` values. `packed` must have their bytes. What follows those may be looked at, and is ignored.
pub fn unpack(packed: &[u8], count: usize, base: i64, bits: u32, out: &mut Vec<i64>) {
    let start = out.len();
    out.resize(start + count, base);
    if bits == 0 {
        return;
    }
    let ((stripes, beyond), (groups, rest)) = (stripes_of(count, bits), out[start..].as_chunks_mut::<STREAMS>());
    let (stripes, tail) = packed.split_at(stripes * STRIPE_BYTES);
    let mut padded;
    let tail = match tail.first_chunk::<TAIL_ROOM>() {
        Some(tail) => tail,
        None => {
            padded = [0; TAIL_ROOM];
            padded[..tail.len()].copy_from_slice(tail);
            &padded
        }
    };
    with_widest_vectors(
        #[inline(always)]
        move || {
            let (mask, word) = (u64::MAX >> (64 - bits), |at: usize| u64::from_le_bytes(tail.as_chunks().0[at % 16]));
            let plain = |bit: usize| joined(word(bit / 64), word(bit / 64 + 1), bit);
            for (index, value) in rest.iter_mut().enumerate() {
                *value = base.wrapping_add((plain(STREAMS * beyond as usize + index * bits as usize) & mask) as i64);
            }
            if groups.is_empty() {
                return;
            }
            let last: [_; STREAMS] = each(|stream| plain(stream * beyond as usize).to_le_bytes());
            let stripes = stripes.as_chunks::<WORD_BYTES>().0.as_chunks::<STREAMS>().0;
            let stripe = |at: usize| stripes.get(at).unwrap_or(&last);
            for (group, bit) in groups.iter_mut().zip((0..).step_by(bits as usize)) {
                let (low, high) = (*stripe(bit / 64), *stripe(bit / 64 + 1));
                let excess = |at: usize| joined(u64::from_le_bytes(low[at]), u64::from_le_bytes(high[at]), bit) & mask;
                *group = each(|stream| base.wrapping_add(excess(stream) as i64));
            }
        },
    );
}

/// The 64 bits of two words from this bit of the first on.
#[inline(always)]
fn joined(low: u64, high: u64, bit: usize) -> u64 {
    low >> (bit % 64) | high << 1 << (63 - bit % 64)
}

/// As `std::array::from_fn`, but always inlined, so that it gets its caller's vectors.
#[inline(always)]
fn each<T: Copy + Default, const COUNT: usize>(value: impl Fn(usize) -> T) -> [T; COUNT] {
    let mut all = [T::default(); COUNT];
    for (at, place) in all.iter_mut().enumerate() {
        *place = value(at);
    }
    all
}
