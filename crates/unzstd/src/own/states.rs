//! The tables of finite state entropy, by which sequences and the weights of literals are coded (RFC 8878, 4.1).

use super::bits::little;

/// The most states that a table has.
pub const STATES: usize = 512;

/// What a state stands for. From its lowest bits up: how many bits its value and the next state take together (7 bits), the base
/// of the next state (9), the value's base if it is small (7), and how many bits the value takes (5) and the next state (4).
#[derive(Clone, Copy, Default)]
#[repr(transparent)]
pub struct Entry(u32);

impl Entry {
    /// As far as the compiler can tell, the next state's bits choose among so many.
    pub const MOST_STATES: usize = 1 << 15;

    /// The bit at which each part begins.
    pub const NEXT: u32 = 7;
    pub const SMALL_BASE: u32 = 16;
    pub const VALUE_BITS: u32 = 23;
    pub const STATE_BITS: u32 = 28;

    /// A symbol's entry, without the next state.
    pub fn of_value(base: u32, bits: u8) -> Self {
        Self((base & 127) << Self::SMALL_BASE | (u32::from(bits) * (1 << Self::VALUE_BITS | 1)))
    }

    /// The lowest seven bits of the result are the bits that all three take.
    #[inline(always)]
    pub fn sum_of_bits([first, second, third]: [Self; 3]) -> u32 {
        first.0.wrapping_add(second.0).wrapping_add(third.0)
    }

    #[inline(always)]
    pub fn next(self) -> usize {
        usize::from(self.0 as u16 >> Self::NEXT)
    }

    #[inline(always)]
    pub fn small_base(self) -> u32 {
        self.0 >> Self::SMALL_BASE & 127
    }

    #[inline(always)]
    pub fn value_bits(self) -> u32 {
        self.0 >> Self::VALUE_BITS & 31
    }

    #[inline(always)]
    pub fn state_bits(self) -> u32 {
        self.0 >> Self::STATE_BITS
    }
}

/// Reads how many states each symbol has, and returns the logarithm of their sum.
pub fn read_counts(bytes: &mut &[u8], counts: &mut [i16], max_log: u32) -> Option<u32> {
    let peek = |at: usize, bits: u32| Some((little(bytes.get(at / 8..)?) >> (at % 8)) as i32 & ((1 << bits) - 1));
    let log = Some(peek(0, 4)? as u32 + 5).filter(|&log| log <= max_log)?;
    let (mut at, mut left, mut symbol) = (4, 1i32 << log, 0);
    while left > 0 {
        let bits = (left + 1).ilog2() + 1;
        let (value, low, spare) = (peek(at, bits)?, (1 << (bits - 1)) - 1, (1 << bits) - 2 - left);
        let is_short = value & low < spare;
        let count = if is_short {
            value & low
        } else if value > low {
            value - spare
        } else {
            value
        } - 1;
        *counts.get_mut(symbol)? = count as i16;
        (at, left, symbol) = (at + bits as usize - usize::from(is_short), left - count.abs(), symbol + 1);
        let mut zeros = if count == 0 { 3 } else { 0 };
        while zeros == 3 {
            zeros = peek(at, 2)? as usize;
            (at, symbol) = (at + 2, symbol + zeros);
        }
    }
    bytes.split_off(..at.div_ceil(8))?;
    (left == 0).then_some(log)
}

/// Gives each state its symbol's entry, with the way to the next. Hardly a branch depends on the counts, since each block has others.
#[inline(never)]
pub fn fill(counts: &[i16], log: u32, values: &[Entry; 64], entries: &mut [Entry]) {
    const RUN: usize = 32;
    /// For a time, an entry has its rank among its symbol's states from this bit on, counted from the symbol's count.
    const RANK: u32 = 5;
    let size = (1usize << log).min(STATES);
    let (mut dealt, mut rare, mut next) = ([0u8; STATES + RUN], [0u8; 64], [0u32; 256]);
    let (mut usual, mut rarities) = (0, 0);
    for (symbol, &count) in counts.iter().enumerate() {
        next[symbol] = values[symbol].0 + (u32::from(count.unsigned_abs()) << RANK);
        (rare[rarities], rarities) = (symbol as u8, rarities + usize::from(count < 0));
        let count = count.max(0) as usize;
        dealt[usual..usual + RUN].fill(symbol as u8);
        if count > RUN {
            dealt[usual..usual + count].fill(symbol as u8);
        }
        usual += count;
    }
    // The last states are passed over, and go to the rare symbols.
    let (mut symbols, mut taken, step) = ([0u8; STATES], 0, (size >> 1) + (size >> 3) + 3);
    for turn in 0..size {
        let at = (turn * step) & (size - 1);
        (symbols[at % STATES], taken) = (dealt[taken % STATES], taken + usize::from(at < usual));
    }
    symbols[usual..size].iter_mut().rev().zip(rare).for_each(|(it, symbol)| *it = symbol);
    for (entry, &symbol) in entries[..size].iter_mut().zip(&symbols) {
        entry.0 = next[usize::from(symbol)];
        next[usize::from(symbol)] += 1 << RANK;
    }
    for Entry(entry) in &mut entries[..size] {
        let rank = (*entry & 0xffff) >> RANK;
        // Vectors cannot count leading zeros, but a float has the logarithm in its exponent, and the rest in its fraction.
        let float = (rank as i32 as f32).to_bits();
        let (bits, base) = (log + 127 - (float >> 23), (float & 0x7f_ffff) >> (23 - log));
        *entry = *entry - (rank << RANK) + bits * (1 << Entry::STATE_BITS | 1) + (base << Entry::NEXT);
    }
}
