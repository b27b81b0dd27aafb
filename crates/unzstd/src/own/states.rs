//! The tables of finite state entropy, by which sequences and the weights of literals are coded (RFC 8878, 4.1).

use super::bits::little;

/// The most states that a table has.
pub const STATES: usize = 512;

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

/// Gives `set` each state with its symbol, the bits that lead on from it, and what those are added to.
pub fn spread(counts: &[i16], log: u32, mut set: impl FnMut(usize, usize, u8, usize)) {
    let (size, mut symbols, mut next) = (1usize << log, [0u8; STATES], [0u32; 64]);
    let (mut high, mut at) = (size, 0);
    for (symbol, &count) in counts.iter().enumerate() {
        next[symbol] = count.unsigned_abs().into();
        if count < 0 {
            high -= 1;
            symbols[high] = symbol as u8;
        }
    }
    for (symbol, &count) in counts.iter().enumerate() {
        for _ in 0..count {
            symbols[at] = symbol as u8;
            while {
                at = (at + (size >> 1) + (size >> 3) + 3) & (size - 1);
                at >= high
            } {}
        }
    }
    for (state, symbol) in symbols[..size].iter().map(|&symbol| usize::from(symbol & 63)).enumerate() {
        let bits = log - next[symbol].ilog2();
        set(state, symbol, bits as u8, (next[symbol] << bits) as usize - size);
        next[symbol] += 1;
    }
}
