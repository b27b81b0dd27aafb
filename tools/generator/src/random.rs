//! Seeded randomness that can be entered at any point.
//!
//! It is our own, because a library's generators may change between versions, and the data must not.

use std::f64::consts::TAU;

/// What a stream of numbers is for. Two purposes never share numbers.
#[derive(Clone, Copy)]
pub enum Purpose {
    Routes,
    Hub,
    Parcel,
    ParcelIds,
    ParcelOrder,
    DoubledParcels,
    FileSizes,
    Scans,
    MalformedLines,
}

/// The SplitMix64 generator.
pub struct Random(u64);

impl Random {
    pub fn new(seed: u64, purpose: Purpose, index: u64) -> Self {
        Self(mix(mix(mix(seed) ^ (purpose as u64 + 1)) ^ index))
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    pub fn below(&mut self, limit: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(limit)) >> 64) as u64
    }

    /// Both ends are included.
    pub fn between(&mut self, low: u64, high: u64) -> u64 {
        low + self.below(high - low + 1)
    }

    pub fn pick<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.below(items.len() as u64) as usize]
    }

    /// At least 0 and less than 1.
    pub fn fraction(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.fraction() < probability
    }

    pub fn log_normal(&mut self, median: f64, sigma: f64) -> f64 {
        let normal = (-2.0 * (1.0 - self.fraction()).ln()).sqrt() * (TAU * self.fraction()).cos();
        median * (sigma * normal).exp()
    }
}

fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// A shuffle of `0..len` that takes no memory.
pub struct Permutation {
    len: u64,
    half_bits: u32,
    keys: [u64; 4],
}

impl Permutation {
    pub fn new(seed: u64, purpose: Purpose, len: u64) -> Self {
        let mut random = Random::new(seed, purpose, 0);
        let half_bits = len.next_power_of_two().ilog2().div_ceil(2).max(1);
        Self { len, half_bits, keys: std::array::from_fn(|_| random.bits()) }
    }

    /// A Feistel network shuffles the next power of four; following its cycle leads back into the range.
    pub fn at(&self, mut index: u64) -> u64 {
        assert!(index < self.len);
        let mask = (1 << self.half_bits) - 1;
        loop {
            let (mut left, mut right) = (index >> self.half_bits, index & mask);
            for key in self.keys {
                (left, right) = (right, left ^ (mix(right ^ key) & mask));
            }
            index = left << self.half_bits | right;
            if index < self.len {
                return index;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permutation_gives_every_number_once() {
        for len in [1, 2, 3, 4, 5, 16, 17, 1000, 4097] {
            let permutation = Permutation::new(7, Purpose::ParcelIds, len);
            let mut numbers: Vec<_> = (0..len).map(|index| permutation.at(index)).collect();
            numbers.sort_unstable();
            assert_eq!(numbers, Vec::from_iter(0..len));
        }
    }
}
