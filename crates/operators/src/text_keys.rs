//! Lets a partial aggregate group by numbers in place of texts.
//!
//! The texts that a join adds to its rows come as [dictionaries](crate::encoded). Each distinct text gets a number when a row
//! first has it, the rows are grouped by those, and only the groups get their texts back. That gains what aggregating before
//! the join would, whatever the order of the joins and whatever is summed.
//!
//! Invariant: texts are numbered in the order of the rows, whichever dictionaries they come in.

use std::iter::{self, Peekable};
use std::sync::{Arc, Mutex, MutexGuard};

use arrow::array::{Array, ArrayRef, AsArray, DictionaryArray, Int32Array, RecordBatch, StringArray};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Int32Type, SchemaRef};
use datafusion::common::Result;
use itertools::Itertools;
use reweave_cache::{bits_where, rows_of};
use reweave_shuffle::prefetch;
use reweave_tables::encoded::{batch_with_encodings, is_encoded};
use twox_hash::XxHash3_64;

use crate::Aggregate;
use crate::batches::{BATCH_ROWS, Batches, WORST_BATCH_BYTES, at_most, later};
use crate::encoded::{dictionary, is_same_dictionary};
use crate::expression::schema_of;
use crate::memory::Memory;
use crate::selection::Selection;

const NONE: u32 = u32::MAX;
const TEXTS_AHEAD: usize = 8;
/// Keys with no more combinations than this are [looked up once a batch](crate::encoded::intern) as they are.
const FEW_COMBINATIONS: usize = 1024;
const COPIED_BYTES_PER_GROUP: usize = 128;

pub(crate) struct TextKeys {
    pub aggregate: Aggregate,
    pub input: SchemaRef,
    /// As for [`Aggregate::open`].
    pub copies: Vec<Vec<usize>>,
    pub output: Selection,
    pub memory: Memory,
    /// Once the numbered texts take this much, the groups are passed on, and the numbers begin anew.
    pub most_bytes: usize,
}

impl TextKeys {
    pub fn open(self, input: Batches) -> Result<Batches> {
        if self.text_columns().is_empty() || self.memory.shrinks > 0 {
            return self.open_plain(input);
        }
        let (this, input) = (Arc::new(self), Arc::new(Mutex::new((Box::new(input.fuse()) as Batches).peekable())));
        let phases = iter::from_fn(move || {
            let is_plain = !this.gains_for(lock(&input).peek()?);
            let (this, input) = (this.clone(), input.clone());
            Some(later(move || match is_plain {
                true => this
                    .clone()
                    .open_plain(Box::new(iter::from_fn(move || lock(&input).next_if(|it| !this.gains_for(it))))),
                false => this.open_numbered(input),
            }))
        });
        Ok(Box::new(phases.flatten()))
    }

    fn text_columns(&self) -> Vec<usize> {
        let is_text = |key: &usize| *self.input.field(*key).data_type() == DataType::Utf8;
        self.aggregate.keys.iter().copied().filter(is_text).unique().collect()
    }

    fn gains_for(&self, batch: &Result<RecordBatch>) -> bool {
        let (Ok(batch), keys) = (batch, &self.aggregate.keys) else { return false };
        let sizes =
            keys.iter().filter_map(|&key| Some(dictionary(batch, &self.input, key)?.values().len())).collect_vec();
        let combinations = sizes.iter().copied().fold(1, usize::saturating_mul);
        !sizes.is_empty() && (sizes.len() < keys.len() || combinations > FEW_COMBINATIONS)
    }

    fn open_plain(&self, input: Batches) -> Result<Batches> {
        self.aggregate.clone().open(input, &self.input, self.copies.clone(), self.output.clone(), self.memory)
    }

    /// The numbers are appended to the rows, since a call may take a text that is also a key.
    fn open_numbered(&self, input: Arc<Mutex<Peekable<Batches>>>) -> Result<Batches> {
        let (columns, width, most_bytes) = (self.text_columns(), self.input.fields().len(), self.most_bytes);
        let place_of = |key: &usize| columns.iter().position(|column| column == key);
        let renumbered =
            |keys: &Vec<usize>| keys.iter().map(|key| place_of(key).map_or(*key, |it| width + it)).collect();
        let aggregate = Aggregate { keys: renumbered(&self.aggregate.keys), ..self.aggregate.clone() };
        let copies = self.copies.iter().map(renumbered).collect();
        let types = self.input.fields().iter().map(|field| field.data_type());
        let schema = schema_of(types.chain(columns.iter().map(|_| &DataType::Int32)));
        let places = self.output.columns.iter().map(|&it| place_of(self.aggregate.keys.get(it)?)).collect_vec();
        let types = places.iter().zip(self.output.schema.fields());
        let types = types.map(|(place, field)| place.map_or(field.data_type(), |_| &DataType::Int32));
        let numbered_output = Selection { columns: self.output.columns.clone(), schema: schema_of(types) };

        let texts = Arc::new(Mutex::new(columns.iter().map(|_| Texts::default()).collect_vec()));
        let (numbering, numbered_schema) = (texts.clone(), schema.clone());
        let numbered = iter::from_fn(move || {
            let has_room = lock(&numbering).iter().map(Texts::bytes).sum::<usize>() <= most_bytes;
            Some(has_room.then(|| lock(&input).next())??.and_then(|batch| {
                let (_, mut arrays, rows) = batch.into_parts();
                for (texts, &column) in lock(&numbering).iter_mut().zip(&columns) {
                    arrays.push(Arc::new(texts.numbers_of(&arrays[column])));
                }
                Ok(batch_with_encodings(&numbered_schema, arrays, rows)?)
            }))
        });
        let groups = aggregate.open(Box::new(numbered), &schema, copies, numbered_output, self.memory)?;
        let output = Selection::all(self.output.schema.clone());
        Ok(Box::new(groups.flat_map(move |groups| {
            let widest: usize = places.iter().flatten().map(|&place| lock(&texts)[place].longest).sum();
            let rows = groups.as_ref().map_or(0, RecordBatch::num_rows);
            lock(&texts).iter_mut().for_each(|texts| texts.prepare_for(rows));
            let (texts, places, output) = (texts.clone(), places.clone(), output.clone());
            let most_rows = (WORST_BATCH_BYTES / widest.max(1)).clamp(1, BATCH_ROWS);
            at_most(most_rows, Box::new(iter::once(groups))).map(move |groups| {
                let groups = groups?;
                output.build(groups.num_rows(), |index| match places[index] {
                    Some(place) => lock(&texts)[place].texts_of(groups.column(index).as_primitive()),
                    None => Ok(groups.column(index).clone()),
                })
            })
        })))
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("a panic ends the task")
}

/// The distinct texts of one column.
#[derive(Default)]
struct Texts {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    longest: usize,
    /// The low half of a text's hash and its number, by that hash, with linear probing. At most half are taken.
    slots: Vec<(u32, u32)>,
    /// The last dictionary, and the numbers of those of its values that rows have had.
    dictionary: Option<ArrayRef>,
    numbers: Vec<u32>,
    /// All the texts, unless some have been added since it was made.
    copy: Option<ArrayRef>,
}

impl Texts {
    fn bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.ends[..]) + size_of_val(&self.slots[..])
    }

    fn text(&self, number: u32) -> &[u8] {
        &self.bytes[number.checked_sub(1).map_or(0, |it| self.ends[it as usize])..self.ends[number as usize]]
    }

    /// The first slot from the hash's own on that is empty or passes the test.
    fn slot_for(&self, hash: u32, is_wanted: impl Fn(u32) -> bool) -> usize {
        let slots = (hash as usize..).map(|slot| slot & (self.slots.len() - 1));
        let mut slots = slots
            .filter(|&slot| matches!(self.slots[slot], (other, it) if it == NONE || other == hash && is_wanted(it)));
        slots.next().expect("some are empty")
    }

    fn number_of(&mut self, text: &[u8], hash: u32) -> u32 {
        if 2 * self.ends.len() >= self.slots.len() {
            let larger = vec![(0, NONE); (2 * self.slots.len()).max(64)];
            for taken in std::mem::replace(&mut self.slots, larger).into_iter().filter(|it| it.1 != NONE) {
                let slot = self.slot_for(taken.0, |_| false);
                self.slots[slot] = taken;
            }
        }
        let slot = self.slot_for(hash, |number| self.text(number) == text);
        if self.slots[slot].1 == NONE {
            self.slots[slot] = (hash, self.ends.len() as u32);
            self.bytes.extend_from_slice(text);
            self.ends.push(self.bytes.len());
            (self.longest, self.copy) = (self.longest.max(text.len()), None);
        }
        self.slots[slot].1
    }

    /// Finding a text takes three loads in a row, which are each started some texts ahead.
    fn numbers_at(&mut self, texts: &StringArray, rows: &[u32]) -> Vec<u32> {
        let text = |row: u32| texts.value(row as usize).as_bytes();
        let hashes = rows.iter().map(|&row| XxHash3_64::oneshot(text(row)) as u32).collect_vec();
        let number = |(at, &row): (usize, &u32)| {
            let mask = self.slots.len().wrapping_sub(1);
            let slot = |steps: usize| self.slots.get(*hashes.get(at + steps * TEXTS_AHEAD)? as usize & mask);
            let end = |steps: usize| self.ends.get(slot(steps)?.1 as usize);
            slot(3).into_iter().for_each(prefetch);
            end(2).into_iter().for_each(prefetch);
            end(1).and_then(|end| self.bytes.get(end.wrapping_sub(1))).into_iter().for_each(prefetch);
            self.number_of(text(row), hashes[at])
        };
        rows.iter().enumerate().map(number).collect()
    }

    fn numbers_of(&mut self, column: &ArrayRef) -> Int32Array {
        let mut numbers = vec![NONE; column.len()];
        let dictionary = is_encoded(column, &DataType::Utf8).then(|| column.as_dictionary::<Int32Type>());
        if let Some((keys, values)) = dictionary.map(|it| (it.keys().values(), it.values())) {
            if !self.dictionary.replace(values.clone()).is_some_and(|earlier| is_same_dictionary(&earlier, values)) {
                self.numbers = vec![NONE; values.len()];
            }
            let known = |key: i32| self.numbers.get(key as usize).copied().unwrap_or(NONE);
            numbers.iter_mut().zip(keys).for_each(|(number, &key)| *number = known(key));
        }
        column.nulls().inspect(|nulls| (!nulls.inner()).set_indices().for_each(|row| numbers[row] = 0));
        let unknown = rows_of(&bits_where(&numbers, |number| number == NONE));
        if let Some((keys, values)) = dictionary.map(|it| (it.keys().values(), it.values())) {
            // A key's first row marks it, so that it is looked up once.
            let is_first = |key: &u32| std::mem::replace(&mut self.numbers[*key as usize], 0) == NONE;
            let new = unknown.iter().map(|&row| keys[row as usize] as u32).filter(is_first).collect_vec();
            for (number, key) in self.numbers_at(values.as_string(), &new).into_iter().zip(new) {
                self.numbers[key as usize] = number;
            }
            unknown.iter().for_each(|&row| numbers[row as usize] = self.numbers[keys[row as usize] as usize]);
        } else {
            let found = self.numbers_at(column.as_string(), &unknown);
            unknown.iter().zip(found).for_each(|(&row, number)| numbers[row as usize] = number);
        }
        Int32Array::new(Buffer::from_vec(numbers).into(), column.nulls().cloned())
    }

    /// The groups may go on to another aggregate, as for a ROLLUP. So they get a dictionary, if that costs little for so many.
    fn prepare_for(&mut self, groups: usize) {
        if self.copy.is_none() && self.bytes() <= COPIED_BYTES_PER_GROUP * groups {
            let offsets = OffsetBuffer::new(iter::once(0).chain(self.ends.iter().map(|&end| end as i32)).collect());
            self.copy = Some(Arc::new(StringArray::new(offsets, self.bytes.clone().into(), None)));
        }
    }

    fn texts_of(&self, numbers: &Int32Array) -> Result<ArrayRef> {
        if let Some(texts) = &self.copy {
            return Ok(Arc::new(DictionaryArray::try_new(numbers.clone(), texts.clone())?));
        }
        let texts = numbers.iter().map(|number| number.map_or(&[][..], |it| self.text(it as u32))).collect_vec();
        let offsets = OffsetBuffer::from_lengths(texts.iter().map(|text| text.len()));
        let nulls: Option<NullBuffer> = numbers.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        Ok(Arc::new(StringArray::try_new(offsets, texts.concat().into(), nulls)?))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::compute::cast;
    use arrow::datatypes::DataType::{Dictionary, Int32, Int64, Utf8};
    use arrow::datatypes::Int64Type;

    use super::*;
    use crate::Emit;
    use crate::tests::PLENTY;

    /// The groups of batches that each have these texts in another order, with a number. The first and the fourth are plain.
    fn groups(texts: &[Option<String>], most_bytes: usize) -> Vec<(Option<String>, i64)> {
        let schema = schema_of([&Utf8, &Int64]);
        let batch = |number: usize| {
            let rows = texts.iter().enumerate().cycle().skip(number * 7).take(2 * texts.len());
            let plain: StringArray = rows.clone().map(|(_, text)| text.as_ref()).collect();
            let data_type = if number.is_multiple_of(3) { Utf8 } else { Dictionary(Int32.into(), Utf8.into()) };
            let numbers = Arc::new(Int64Array::from_iter_values(rows.map(|(row, _)| row as i64 % 2)));
            Ok(batch_with_encodings(&schema, vec![cast(&plain, &data_type)?, numbers], plain.len())?)
        };
        let input = Box::new((0..6).map(batch).collect_vec().into_iter());
        let aggregate = Aggregate { keys: vec![1, 0], calls: Vec::new(), emit: Emit::partial(1 << 30) };
        let output = Selection { columns: vec![1, 0], schema: schema.clone() };
        let keys =
            TextKeys { aggregate, input: schema.clone(), copies: Vec::new(), output, memory: PLENTY, most_bytes };
        let rows_of = |batch: Result<RecordBatch>| {
            let batch = crate::encoded::expand(batch.unwrap(), &schema).unwrap();
            let texts = batch.column(0).as_string::<i32>().iter().map(|text| text.map(str::to_owned));
            texts.zip(batch.column(1).as_primitive::<Int64Type>().values().to_vec()).collect_vec()
        };
        keys.open(input).unwrap().map(rows_of).concat()
    }

    #[test]
    fn equal_texts_share_a_group_whichever_way_they_come() {
        let texts =
            (0..3000).map(|it| (it % 100 != 0).then(|| "é".repeat(it % 3) + &"x".repeat(it % 499 / 2))).collect_vec();
        let expected = texts.iter().cloned().zip((0..2).cycle()).sorted().dedup().collect_vec();
        // The first batch is grouped by its texts, and all the others by their numbers.
        let twice = expected.iter().flat_map(|group| [group.clone(), group.clone()]).collect_vec();
        assert_eq!(groups(&texts, 1 << 30).into_iter().sorted().collect_vec(), twice);
        let flushed = groups(&texts, 0);
        assert_eq!(flushed.len(), 6 * expected.len());
        assert_eq!(flushed.into_iter().sorted().dedup().collect_vec(), expected);
    }
}
