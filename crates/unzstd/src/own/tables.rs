//! The header of a block's sequences: their number, and their three tables (RFC 8878, 3.1.1.3.2.1).

use super::bits::little;
use super::states::{Entry, STATES, fill, read_counts};

/// The bits that follow each code of a literal length, and each code of a match length from 32 on.
const LL_BITS: [u8; 36] =
    [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16];
const ML_BITS: [u8; 21] = [1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16];
/// The counts of the tables that a block need not describe.
const LL_DEFAULT: [i16; 36] =
    [4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1];
const OF_DEFAULT: [i16; 29] =
    [1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1];
const ML_DEFAULT: [i16; 53] = [
    1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
    1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1,
];
/// The three tables, in the order of a block's header: literal lengths, offsets and match lengths.
pub const LL: usize = 0;
pub const OF: usize = 1;
pub const ML: usize = 2;

/// The logarithm of each table's size, once it has been read.
pub type Logs = [Option<u32>; 3];

pub fn read_count(bytes: &mut &[u8]) -> Option<usize> {
    Some(match *bytes.split_off_first()? {
        small @ 0..128 => usize::from(small),
        255 => little(bytes.split_off(..2)?) as usize + 0x7f00,
        high => usize::from(high - 128) << 8 | usize::from(*bytes.split_off_first()?),
    })
}

/// Turns the tables of the block before into this one's. They lie [`STATES`] entries apart.
pub fn read_tables(bytes: &mut &[u8], entries: &mut [Entry], logs: &mut Logs) -> Option<()> {
    let modes = *bytes.split_off_first().filter(|&modes| modes & 3 == 0)?;
    [LL, OF, ML].into_iter().try_for_each(|table| {
        read_table(table, modes >> (6 - 2 * table) & 3, bytes, &mut entries[table * STATES..], &mut logs[table])
    })
}

#[inline(never)]
fn read_table(table: usize, mode: u8, bytes: &mut &[u8], entries: &mut [Entry], known: &mut Option<u32>) -> Option<()> {
    let (mut counts, symbols) = ([0; 256], [36, 32, 53][table]);
    // The modes are the default table, one symbol, a described table, and that of the block before.
    let log = match mode {
        0 => {
            let default = [&LL_DEFAULT[..], &OF_DEFAULT, &ML_DEFAULT][table];
            counts[..default.len()].copy_from_slice(default);
            [6, 5, 6][table]
        }
        1 => counts[..symbols].get_mut(usize::from(*bytes.split_off_first()?)).map(|it| *it = 1).and(Some(0))?,
        2 => read_counts(bytes, &mut counts[..symbols], [9, 8, 9][table])?,
        _ => return Some(()),
    };
    let (mut values, mut base) = ([Entry::default(); 64], 0u32);
    for symbol in 0..symbols {
        let bits = match table {
            LL => LL_BITS[symbol],
            OF => symbol as u8,
            _ => symbol.checked_sub(32).map_or(0, |long| ML_BITS[long]),
        };
        (values[symbol], base) = (Entry::of_value(base, bits), base.wrapping_add(1 << bits));
    }
    fill(&counts[..symbols], log, &values, entries);
    *known = Some(log);
    Some(())
}
