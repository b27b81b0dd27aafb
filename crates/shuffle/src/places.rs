//! The hash of a lone integer key, whose highest bits a block can store in place of the key's lowest.
//!
//! Those 16 bits are the key's *place*. With the key's other bits, they give back its lowest 16. The keys of one bucket have
//! neighbouring places, so among 32,768 buckets a key takes 15 bits fewer. It does so in the next shuffle too, since the
//! task that writes that has read neighbouring buckets.
//!
//! Invariant: [`restore`] undoes [`narrow`] for any integers. So a block need not know whether its column was a key.
//!
//! All of it is arithmetic on 32 bits, which vectors can do.

use crate::with_widest_vectors;

const PLACE_BITS: u32 = u16::BITS;
/// The golden ratio's share of 2^16, whose multiples leave the most even gaps.
const STRIDE: u16 = 40_503;
const INVERSE_STRIDE: u16 = STRIDE.wrapping_pow((1 << 14) - 1);
/// A list is narrowed only if a few of its values have places this near to each other.
const NEAR: u16 = 1 << 13;

/// The finalizer of MurmurHash3, without its last shift, which changes no high bit.
#[inline(always)]
fn scramble(value: u32) -> u32 {
    let value = (value ^ value >> 16).wrapping_mul(0x85EB_CA6B);
    (value ^ value >> 13).wrapping_mul(0xC2B2_AE35)
}

/// A hash of all but the lowest 16 bits.
#[inline(always)]
fn hash_of_high_bits(key: i64) -> u32 {
    scramble(((key >> 32) as u32).wrapping_mul(0x9E37_79B1).wrapping_add(key as u32 >> PLACE_BITS).wrapping_add(1))
}

#[inline(always)]
fn place_of(key: i64) -> u16 {
    (key as u16).wrapping_mul(STRIDE).wrapping_add((hash_of_high_bits(key) >> 16) as u16)
}

#[inline(always)]
pub fn hash_of(key: i64) -> u32 {
    u32::from(place_of(key)) << 16 | scramble(hash_of_high_bits(key) ^ key as u32) >> 16
}

/// Where some places lie: each is less than 2 to the power of `bits` above the `first`.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Places {
    first: u16,
    bits: u8,
}

/// Whether a sample shows that the values' places are near to each other.
pub fn seem_near(values: &[i64]) -> bool {
    let Some((sample, last)) = values.first_chunk::<5>().zip(values.last()) else { return false };
    sample.iter().all(|&value| place_of(value).abs_diff(place_of(*last)) < NEAR)
}

/// Puts the few bits of each value's place where its lowest 16 were, unless a sample shows that the places are far apart.
pub fn narrow(values: &[i64], narrowed: &mut [i64]) -> Option<Places> {
    seem_near(values).then_some(())?;
    let places = with_widest_vectors(
        #[inline(always)]
        || {
            let (mut first, mut last) = (u32::MAX, 0);
            for (narrowed, value) in narrowed.iter_mut().zip(values) {
                let place = u32::from(place_of(*value));
                (first, last) = (first.min(place), last.max(place));
                *narrowed = *value >> PLACE_BITS << PLACE_BITS | i64::from(place);
            }
            let bits = u32::BITS - (last - first).leading_zeros();
            for value in narrowed {
                *value = (*value >> PLACE_BITS << bits) + i64::from(*value as u16) - i64::from(first);
            }
            Places { first: first as u16, bits: bits as u8 }
        },
    );
    Some(places)
}

/// Returns `None` if [`narrow`] cannot have given these `places`.
pub fn restore(Places { first, bits }: Places, values: &mut [i64]) -> Option<()> {
    let mask = (u32::from(bits) <= PLACE_BITS).then(|| ((1u32 << bits) - 1) as u16)?;
    with_widest_vectors(
        #[inline(always)]
        || {
            for value in values {
                let high = ((*value as u64 >> bits) << PLACE_BITS) as i64;
                let place = (*value as u16 & mask).wrapping_add(first);
                *value = high | i64::from(place.wrapping_sub(place_of(high)).wrapping_mul(INVERSE_STRIDE));
            }
        },
    );
    Some(())
}
