//! A hash table for keys that are integers, dates or times.
//!
//! DataFusion hashes and compares such keys a column at a time, through lists of the rows that are still in doubt.
//! Packed into a few machine words, a key takes one hash and one comparison.
//!
//! Invariant: groups are numbered in order of appearance, so the hash's random seed never shows in the output.

use std::hash::{BuildHasher, RandomState};

use arrow::array::{Array, ArrayData, ArrayRef, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;

/// Stands for no group.
pub(crate) const NONE: u32 = u32::MAX;
const FIRST_SLOTS: usize = 64;
const CACHED_SLOTS: usize = 1 << 17;

pub(crate) trait PackedTable: GroupValues + Sync {
    /// The group of each row, or `NONE` if its key is not in the table.
    fn groups_of(&self, arrays: &[ArrayRef]) -> Vec<u32>;
}

/// The best table for an aggregate's keys. DataFusion has a good one for a single column.
pub(crate) fn group_table(keys: SchemaRef) -> Result<Box<dyn GroupValues>> {
    match packed_table(&keys).filter(|_| keys.fields().len() > 1) {
        Some(table) => Ok(table),
        None => new_group_values(keys, &GroupOrdering::None),
    }
}

/// An empty table, if keys of these types can be packed.
pub(crate) fn packed_table(keys: &Schema) -> Option<Box<dyn PackedTable>> {
    // The number of bits taken in each word.
    let mut words: Vec<u32> = Vec::new();
    let mut place = |bits: u32| {
        let word = words.iter().position(|taken| taken + bits <= u64::BITS).unwrap_or(words.len());
        words.resize(words.len().max(word + 1), 0);
        words[word] += bits;
        Place { word, shift: words[word] - bits }
    };
    let column = |data_type: &DataType| {
        // Floats are left out because equal ones can differ in their bits.
        let is_packable =
            data_type.is_integer() || data_type.is_temporal() && !matches!(data_type, DataType::Interval(_));
        let bytes = data_type.primitive_width().filter(|_| is_packable)?;
        Some((data_type.clone(), place(8 * bytes as u32)))
    };
    let values = keys.fields().iter().map(|field| field.data_type()).map(column).collect::<Option<Vec<_>>>()?;
    let with_flag = |(data_type, value)| PackedColumn { data_type, value, is_valid: place(1) };
    let columns: Vec<_> = values.into_iter().map(with_flag).collect();
    Some(match words.len() {
        1 => Box::new(PackedKeys::<1>::new(columns)),
        2 => Box::new(PackedKeys::<2>::new(columns)),
        3 => Box::new(PackedKeys::<3>::new(columns)),
        4 => Box::new(PackedKeys::<4>::new(columns)),
        _ => return None,
    })
}

#[derive(Clone, Copy)]
struct Place {
    word: usize,
    shift: u32,
}

struct PackedColumn {
    data_type: DataType,
    /// A NULL's value is zero.
    value: Place,
    is_valid: Place,
}

impl PackedColumn {
    fn pack<T: ArrowNativeType + Into<u64>, const WORDS: usize>(&self, data: &ArrayData, keys: &mut [[u64; WORDS]]) {
        let (value, is_valid) = (self.value, self.is_valid);
        assert!(value.word < WORDS && is_valid.word < WORDS);
        let put = |key: &mut [u64; WORDS], number: T, valid: bool| {
            key[value.word] |= (number.into() * u64::from(valid)) << value.shift;
            key[is_valid.word] |= u64::from(valid) << is_valid.shift;
        };
        let rows = keys.iter_mut().zip(data.buffer::<T>(0));
        match data.nulls() {
            None => rows.for_each(|(key, &number)| put(key, number, true)),
            Some(nulls) => rows.zip(nulls).for_each(|((key, &number), valid)| put(key, number, valid)),
        }
    }

    fn unpack<const WORDS: usize>(&self, keys: &[[u64; WORDS]]) -> Result<ArrayRef> {
        let numbers = keys.iter().map(|key| key[self.value.word] >> self.value.shift);
        let values = match self.data_type.primitive_width() {
            Some(1) => Buffer::from_vec(numbers.map(|number| number as u8).collect()),
            Some(2) => Buffer::from_vec(numbers.map(|number| number as u16).collect()),
            Some(4) => Buffer::from_vec(numbers.map(|number| number as u32).collect()),
            _ => Buffer::from_vec(numbers.collect()),
        };
        let is_valid = |row: usize| keys[row][self.is_valid.word] >> self.is_valid.shift & 1 == 1;
        let nulls = NullBuffer::new(BooleanBuffer::collect_bool(keys.len(), is_valid));
        let data = ArrayData::builder(self.data_type.clone()).len(keys.len()).add_buffer(values).nulls(Some(nulls));
        Ok(make_array(data.build()?))
    }
}

struct PackedKeys<const WORDS: usize> {
    columns: Vec<PackedColumn>,
    /// The key of each group.
    keys: Vec<[u64; WORDS]>,
    /// Groups by hash, with linear probing. The length is a power of two, and at most half are taken. The bits that a
    /// group's number does not need hold more of the hash, so that a collision seldom costs a look at another key.
    slots: Vec<u32>,
    seed: u64,
}

impl<const WORDS: usize> PackedKeys<WORDS> {
    fn new(columns: Vec<PackedColumn>) -> Self {
        Self { columns, keys: Vec::new(), slots: vec![NONE; FIRST_SLOTS], seed: RandomState::new().hash_one(()) }
    }

    fn pack(&self, arrays: &[ArrayRef]) -> Vec<[u64; WORDS]> {
        let mut keys = vec![[0; WORDS]; arrays[0].len()];
        for (column, array) in self.columns.iter().zip(arrays) {
            let pack = match column.data_type.primitive_width() {
                Some(1) => PackedColumn::pack::<u8, WORDS>,
                Some(2) => PackedColumn::pack::<u16, WORDS>,
                Some(4) => PackedColumn::pack::<u32, WORDS>,
                _ => PackedColumn::pack::<u64, WORDS>,
            };
            pack(column, &array.to_data(), &mut keys);
        }
        keys
    }

    /// The low bits choose the slot, and the others are kept in it.
    fn hash(&self, key: &[u64; WORDS]) -> u32 {
        let fold = |hash: u64, word: &u64| {
            let product = u128::from(hash ^ word) * 0x9E37_79B9_7F4A_7C15;
            (product >> 64) as u64 ^ product as u64
        };
        key.iter().fold(self.seed, fold) as u32
    }

    fn mask(&self) -> u32 {
        (self.slots.len() - 1) as u32
    }

    /// Also brings each key's first slot into the cache. Having no branches, that loop waits for many slots at once.
    fn hashes(&self, keys: &[[u64; WORDS]]) -> Vec<u32> {
        let hashes: Vec<u32> = keys.iter().map(|key| self.hash(key)).collect();
        if self.slots.len() > CACHED_SLOTS {
            std::hint::black_box(hashes.iter().fold(0, |all, hash| all ^ self.slots[(hash & self.mask()) as usize]));
        }
        hashes
    }

    /// The key's group, or else the empty slot where it belongs.
    #[inline]
    fn find(&self, key: &[u64; WORDS], hash: u32) -> Result<u32, usize> {
        let mut slot = hash & self.mask();
        while self.slots[slot as usize] != NONE {
            // It is the number of no group unless the rest of the slot agrees with the hash.
            let group = self.slots[slot as usize] ^ (hash & !self.mask());
            if self.keys.get(group as usize).is_some_and(|other| other == key) {
                return Ok(group);
            }
            slot = (slot + 1) & self.mask();
        }
        Err(slot as usize)
    }

    fn insert(&mut self, key: &[u64; WORDS], hash: u32, slot: usize) -> u32 {
        let group = self.keys.len() as u32;
        self.slots[slot] = hash & !self.mask() | group;
        self.keys.push(*key);
        if self.keys.len() * slots_per_key(self.slots.len()) > self.slots.len() {
            self.rebuild(2 * self.slots.len());
        }
        group
    }

    fn rebuild(&mut self, slots: usize) {
        let mask = u32::try_from(slots - 1).expect("a task's groups fit its memory");
        self.slots = vec![NONE; slots];
        for (key, group) in self.keys.iter().zip(0..) {
            let hash = self.hash(key);
            let mut slot = hash & mask;
            while self.slots[slot as usize] != NONE {
                slot = (slot + 1) & mask;
            }
            self.slots[slot as usize] = hash & !mask | group;
        }
    }
}

impl<const WORDS: usize> PackedTable for PackedKeys<WORDS> {
    fn groups_of(&self, arrays: &[ArrayRef]) -> Vec<u32> {
        let keys = self.pack(arrays);
        let mut groups = self.hashes(&keys);
        groups.iter_mut().zip(&keys).for_each(|(hash, key)| *hash = self.find(key, *hash).unwrap_or(NONE));
        groups
    }
}

impl<const WORDS: usize> GroupValues for PackedKeys<WORDS> {
    fn intern(&mut self, arrays: &[ArrayRef], groups: &mut Vec<usize>) -> Result<()> {
        let keys = self.pack(arrays);
        groups.resize(keys.len(), 0);
        for ((key, hash), group) in keys.iter().zip(self.hashes(&keys)).zip(groups) {
            *group = self.find(key, hash).unwrap_or_else(|slot| self.insert(key, hash, slot)) as usize;
        }
        Ok(())
    }

    fn size(&self) -> usize {
        self.keys.capacity() * size_of::<[u64; WORDS]>() + size_of_val(&self.slots[..])
    }

    fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    fn len(&self) -> usize {
        self.keys.len()
    }

    fn emit(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let keys = emit_to.take_needed(&mut self.keys);
        self.rebuild((2 * self.keys.len()).next_power_of_two().max(FIRST_SLOTS));
        self.columns.iter().map(|column| column.unpack(&keys)).collect()
    }

    fn clear_shrink(&mut self, _rows: usize) {
        *self = Self::new(std::mem::take(&mut self.columns));
    }
}

/// A collision costs a mispredicted branch, so a table is kept sparse for as long as it fits the cache.
fn slots_per_key(slots: usize) -> usize {
    if slots < CACHED_SLOTS { 8 } else { 2 }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::compute::{cast, take};
    use arrow::datatypes::DataType::*;

    use super::*;
    use crate::expression::schema_of;

    #[test]
    fn rows_share_a_group_only_if_their_keys_are_equal() {
        for types in [&[Int8, Int16][..], &[Int32, Date32], &[Int32, Int32, Int64], &[Int64, Int8, Int64, Int64]] {
            let column = |(data_type, step): (&DataType, i64)| {
                // What lies under the NULLs differs, and must not tell rows apart.
                let valid = (0..20_000).map(|row| row / step % 7 != 0).collect::<Vec<_>>();
                let values = (0..20_000).map(|row| row / step % 7 - 3 + i64::from(!valid[row as usize]) * (row % 5));
                cast(&Int64Array::new(values.collect(), Some(valid.into())), data_type).unwrap().slice(1, 19_999)
            };
            let arrays: Vec<_> = types.iter().zip([1, 7, 49, 343]).map(column).collect();
            let (mut table, mut groups) = (group_table(schema_of(types)).unwrap(), Vec::new());
            table.intern(&arrays, &mut groups).unwrap();
            assert_eq!(table.len(), 7usize.pow(types.len() as u32));
            let groups = Int64Array::from_iter_values(groups.iter().map(|&group| group as i64));
            for (keys, array) in table.emit(EmitTo::All).unwrap().iter().zip(&arrays) {
                assert_eq!(&take(keys, &groups, None).unwrap(), array);
            }
        }
    }
}
