//! A frame's checksum, which is XXH64. It is our own so that another loop can take its steps, which each wait for the one before.

use super::bits::little;
use super::processor::in_register;

const PRIMES: [u64; 5] =
    [0x9E37_79B1_85EB_CA87, 0xC2B2_AE3D_27D4_EB4F, 0x1656_67B1_9E37_79F9, 0x85EB_CA77_C2B2_AE63, 0x27D4_EB2F_1656_67C5];
pub const STRIPE: usize = 32;

#[derive(Clone, Copy)]
pub struct Sums([u64; 4]);

pub struct Checksum {
    pub sums: Sums,
    /// How many bytes it has been given. Those of the last stripe are in `rest` until that is whole.
    pub bytes: u64,
    rest: [u8; STRIPE],
}

#[inline(always)]
fn round(sum: u64, word: u64) -> u64 {
    in_register(sum).wrapping_add(in_register(word).wrapping_mul(PRIMES[1])).rotate_left(31).wrapping_mul(PRIMES[0])
}

impl Sums {
    #[inline(always)]
    pub fn add(&mut self, stripe: &[u8; STRIPE]) {
        for (sum, word) in self.0.iter_mut().zip(stripe.as_chunks().0) {
            *sum = round(*sum, u64::from_le_bytes(*word));
        }
    }
}

impl Default for Checksum {
    fn default() -> Self {
        let sums = Sums([PRIMES[0].wrapping_add(PRIMES[1]), PRIMES[1], 0, PRIMES[0].wrapping_neg()]);
        Self { sums, bytes: 0, rest: [0; _] }
    }
}

impl Checksum {
    /// How many bytes the last stripe lacks.
    fn missing(&self) -> usize {
        self.bytes.wrapping_neg() as usize % STRIPE
    }

    #[inline(never)]
    pub fn write(&mut self, text: &[u8]) {
        let (missing, mut sums) = (self.missing(), self.sums);
        let (first, others) = text.split_at(missing.min(text.len()));
        self.rest[STRIPE - missing..][..first.len()].copy_from_slice(first);
        if missing > 0 && first.len() == missing {
            sums.add(&self.rest);
        }
        let (stripes, rest) = others.as_chunks();
        stripes.iter().for_each(|stripe| sums.add(stripe));
        self.rest[..rest.len()].copy_from_slice(rest);
        (self.sums, self.bytes) = (sums, self.bytes + text.len() as u64);
    }

    /// Writes the start of `text`, and counts on the caller to add the next stripes to the sums, but `most` at most. Returns the
    /// bytes that it wrote, and the number of those stripes.
    #[inline(always)]
    pub fn write_but_for(&mut self, text: &[u8], most: usize) -> (usize, usize) {
        let Some(stripes) = text.len().checked_sub(self.missing()).map(|bytes| bytes / STRIPE) else { return (0, 0) };
        let left = stripes.min(most);
        let first = &text[..self.missing() + (stripes - left) * STRIPE];
        if !first.is_empty() {
            self.write(first);
        }
        self.bytes += (left * STRIPE) as u64;
        (first.len(), left)
    }

    pub fn finish(&self) -> u64 {
        let step =
            |hash: u64, turn, times: usize, plus| hash.rotate_left(turn).wrapping_mul(PRIMES[times]).wrapping_add(plus);
        let mut hash = PRIMES[4];
        if self.bytes >= STRIPE as u64 {
            let turned = self.sums.0.into_iter().zip([1, 7, 12, 18]).map(|(sum, turn)| sum.rotate_left(turn));
            hash = turned.fold(0, u64::wrapping_add);
            hash = self.sums.0.into_iter().fold(hash, |hash, sum| step(hash ^ round(0, sum), 0, 0, PRIMES[3]));
        }
        hash = hash.wrapping_add(self.bytes);
        let (words, rest) = self.rest[..self.bytes as usize % STRIPE].as_chunks::<8>();
        let (halves, bytes) = rest.as_chunks::<4>();
        hash = words.iter().fold(hash, |hash, word| step(hash ^ round(0, little(word)), 27, 0, PRIMES[3]));
        hash =
            halves.iter().fold(hash, |hash, half| step(hash ^ little(half).wrapping_mul(PRIMES[0]), 23, 1, PRIMES[2]));
        hash = bytes.iter().fold(hash, |hash, &byte| step(hash ^ u64::from(byte).wrapping_mul(PRIMES[4]), 11, 0, 0));
        hash = (hash ^ hash >> 33).wrapping_mul(PRIMES[1]);
        hash = (hash ^ hash >> 29).wrapping_mul(PRIMES[2]);
        hash ^ hash >> 32
    }
}
