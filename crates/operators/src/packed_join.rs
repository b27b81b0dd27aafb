//! A hash join for the commonest case: keys that can be [packed](crate::packed_keys), no other condition, and no
//! unmatched rows to give from the build side. The build side is *held* in memory, and the probe side is *streamed*.
//!
//! Most streamed rows have one match, as with a foreign key. So each batch is first joined to each row's first match,
//! which needs no copy of its own columns unless rows drop out. Any further matches follow in batches of their own.

use std::iter;
use std::sync::Arc;

use arrow::array::{ArrayRef, PrimitiveArray, RecordBatch, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use datafusion::common::Result;
use datafusion::physical_plan::aggregates::group_values::GroupValues;

use crate::batches::{BATCH_ROWS, Batches, without_small_batches};
use crate::indexed::{Indexed, materialize};
use crate::narrow::numbers::bits_of;
use crate::packed_keys::{NONE, PackedTable, as_integers};
use crate::selection::Selection;
use crate::sort::range_of;
use crate::{Join, JoinKind};

/// A place for each possible key takes no more memory than a hash table would, or else fits the cache.
const DENSE_GROUPS_PER_ROW: usize = 5;
const CACHED_GROUPS_PER_ROW: usize = 256;
const CACHED_GROUPS: usize = 1 << 17;

pub(crate) struct PackedJoin {
    join: Join,
    held: RecordBatch,
    table: Table,
    /// The first held row of each group of the table, and for each held row the next with its key, or `NONE`.
    first: Vec<u32>,
    next: Vec<u32>,
    /// Which groups have several rows, unless none has. It stays in the cache where `next` would not.
    is_repeated: Option<BooleanBuffer>,
    output: Selection,
}

/// Gives the group of a key.
enum Table {
    Hashed(PackedTable),
    /// The keys are one column, with few gaps. So a key's group is how far it is above the least.
    Dense {
        least: i64,
        groups: u32,
    },
}

impl Table {
    fn dense(keys: &[ArrayRef]) -> Option<Self> {
        let [key] = keys else { return None };
        let (least, greatest) = as_integers!(key, |integers| range_of(integers))?;
        let most = (CACHED_GROUPS_PER_ROW * key.len())
            .min(CACHED_GROUPS)
            .max(DENSE_GROUPS_PER_ROW * key.len())
            .min(NONE as usize);
        (greatest.abs_diff(least) < most as u64)
            .then(|| Self::Dense { least, groups: greatest.abs_diff(least) as u32 + 1 })
    }

    fn groups_of(&self, keys: &[ArrayRef]) -> Vec<u32> {
        let (least, count) = match *self {
            Self::Hashed(ref table) => return table.groups_of(keys),
            Self::Dense { least, groups } => (least, u64::from(groups)),
        };
        let group =
            |key: i64| Some(key.wrapping_sub(least) as u64).filter(|&it| it < count).map_or(NONE, |it| it as u32);
        let mut groups: Vec<u32> =
            as_integers!(keys[0], |keys| keys.values().iter().map(|&key| group(widened(key))).collect());
        keys[0].nulls().inspect(|nulls| (!nulls.inner()).set_indices().for_each(|row| groups[row] = NONE));
        groups
    }
}

fn widened(key: impl Into<i64>) -> i64 {
    key.into()
}

impl PackedJoin {
    pub fn supports(join: &Join) -> bool {
        join.condition.is_none() && join.kind.gives_pairs() && !join.kind.tracks_matches(join.build)
    }

    pub fn new(join: &Join, mut table: PackedTable, held: RecordBatch, output: Selection) -> Result<Self> {
        let keys = keys_of(&held, &join.keys[join.build]);
        let (mut next, groups, table) = match Table::dense(&keys).filter(|_| !join.null_equals_null) {
            Some(table @ Table::Dense { groups, .. }) => (table.groups_of(&keys), groups as usize, table),
            _ => {
                let (mut next, mut groups) = (Vec::with_capacity(held.num_rows()), Vec::new());
                table.widen_for(&keys)?;
                for start in (0..held.num_rows()).step_by(BATCH_ROWS) {
                    let rows = BATCH_ROWS.min(held.num_rows() - start);
                    table.intern(&keys.iter().map(|key| key.slice(start, rows)).collect::<Vec<_>>(), &mut groups)?;
                    next.extend(groups.iter().map(|&group| group as u32));
                }
                (next, table.len(), Table::Hashed(table))
            }
        };
        // Each row's group is replaced by the next row with its key. Going backwards leaves these lists in the order of
        // the rows.
        let nulls = keys.iter().fold(None, |nulls, key| NullBuffer::union(nulls.as_ref(), key.nulls()));
        let mut first = vec![NONE; groups];
        for (row, link) in next.iter_mut().enumerate().rev() {
            if join.null_equals_null || nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                *link = std::mem::replace(&mut first[*link as usize], row as u32);
            } else {
                *link = NONE;
            }
        }
        let has_more = |group: usize| next.get(first[group] as usize).is_some_and(|&next| next != NONE);
        let is_repeated =
            next.iter().any(|&next| next != NONE).then(|| BooleanBuffer::collect_bool(first.len(), has_more));
        Ok(Self { join: join.clone(), held, table, first, next, is_repeated, output })
    }

    pub fn stream(self, streamed: Batches) -> Batches {
        if self.held.num_rows() == 0 && self.join.kind == JoinKind::Inner {
            return Box::new(iter::empty());
        }
        let join = Arc::new(self);
        without_small_batches(Box::new(streamed.flat_map(move |batch| match batch {
            Ok(batch) => join.clone().probe(batch),
            Err(error) => Box::new(iter::once(Err(error))),
        })))
    }

    fn probe(self: Arc<Self>, batch: RecordBatch) -> Batches {
        let side = 1 - self.join.build;
        let mut matches = self.table.groups_of(&keys_of(&batch, &self.join.keys[side]));
        let mut repeated: Vec<(u32, u32)> = Vec::new();
        if let Some(is_repeated) = &self.is_repeated {
            let groups = (0..).zip(matches.iter().map(|&group| group as usize));
            let groups = groups.filter(|&(_, group)| group < is_repeated.len() && is_repeated.value(group));
            repeated.extend(groups.map(|(row, group)| (row, self.first[group])));
        }
        let first = &self.first[..];
        matches.iter_mut().for_each(|found| *found = first.get(*found as usize).copied().unwrap_or(NONE));

        let is_matched = NullBuffer::new(bits_of(&matches, &matches, |found, _| found != NONE));
        let firsts = if is_matched.null_count() == 0 {
            self.pairs(&batch, None, matches.into())
        } else if self.join.kind == JoinKind::Inner {
            let rows: Vec<u32> = is_matched.inner().set_indices_u32().collect();
            let matches: Vec<u32> = rows.iter().map(|&row| matches[row as usize]).collect();
            self.pairs(&batch, Some(rows.into()), matches.into())
        } else {
            // Arrow copies fastest when even the places of NULLs are in bounds.
            matches.iter_mut().for_each(|found| *found = if *found == NONE { 0 } else { *found });
            self.pairs(&batch, None, UInt32Array::new(matches.into(), Some(is_matched)))
        };

        let join = self.clone();
        let mut further = repeated.into_iter().flat_map(move |(row, mut found)| {
            let join = join.clone();
            iter::from_fn(move || {
                found = join.next[found as usize];
                (found != NONE).then_some((row, found))
            })
        });
        let later = iter::from_fn(move || {
            let (rows, matches): (Vec<u32>, Vec<u32>) = further.by_ref().take(BATCH_ROWS).unzip();
            (!rows.is_empty()).then(|| self.pairs(&batch, Some(rows.into()), matches.into()))
        });
        Box::new(firsts.chain(later.flatten()))
    }

    /// These rows of the batch, or all of them, each beside the held row that it matches.
    fn pairs(&self, batch: &RecordBatch, rows: Option<UInt32Array>, matches: UInt32Array) -> Batches {
        let (mut sides, count) = ([(&self.held, Some(matches.clone())), (batch, rows)], matches.len());
        sides.rotate_left(self.join.build);
        let columns = sides.iter().flat_map(|(side, places)| {
            side.columns().iter().map(|values| Indexed { values: values.clone(), places: places.clone() }.whole())
        });
        materialize(columns.collect(), count, self.output.clone())
    }
}

fn keys_of(batch: &RecordBatch, columns: &[usize]) -> Vec<ArrayRef> {
    columns.iter().map(|&column| batch.column(column).clone()).collect()
}

#[cfg(test)]
mod tests {
    use arrow::array::{AsArray, Int64Array};
    use arrow::compute::cast;
    use arrow::datatypes::DataType::{self, Date32, Int8, Int32, Int64, UInt32};
    use arrow::datatypes::Int64Type;
    use itertools::{Itertools, iproduct};

    use super::*;
    use crate::expression::schema_of;
    use crate::tests::PLENTY;

    type Key = Vec<Option<i64>>;
    /// The numbers of a left row and a right row.
    type Pair = [Option<i64>; 2];

    /// Each row's number, and then its key.
    fn side(keys: &[Key], types: &[DataType]) -> RecordBatch {
        let column = |(index, data_type): (usize, &DataType)| {
            // What lies under a NULL is a value that other rows have.
            let values = keys.iter().map(|key| key[index].unwrap_or(1)).collect();
            let valid = keys.iter().map(|key| key[index].is_some()).collect();
            cast(&Int64Array::new(values, Some(valid)), data_type).unwrap()
        };
        let numbers: ArrayRef = Arc::new(Int64Array::from_iter_values(0..keys.len() as i64));
        let columns = iter::once(numbers).chain(types.iter().enumerate().map(column)).collect_vec();
        RecordBatch::try_new(schema_of(columns.iter().map(|column| column.data_type())), columns).unwrap()
    }

    fn joined(join: &Join, sides: [&[Key]; 2], types: &[DataType]) -> Vec<Pair> {
        let sides = sides.map(|keys| side(keys, types));
        assert!(PackedJoin::supports(join) && PackedTable::new(&schema_of(types)).is_some());
        let batches = |side: &RecordBatch| {
            let (side, rows) = (side.clone(), side.num_rows());
            Box::new((0..rows).step_by(333).map(move |start| Ok(side.slice(start, 333.min(rows - start))))) as Batches
        };
        let output = Selection { columns: vec![0, 1 + types.len()], schema: schema_of([&Int64, &Int64]) };
        let schemas = sides.each_ref().map(RecordBatch::schema);
        let pairs = join.open(sides.iter().map(batches).collect(), &schemas, output, PLENTY).unwrap().map(|batch| {
            let batch = batch.unwrap();
            let [left, right] = [0, 1].map(|column| batch.column(column).as_primitive::<Int64Type>());
            left.iter().zip(right).map(<Pair>::from).collect_vec()
        });
        pairs.concat()
    }

    fn by_nested_loops(join: &Join, sides: [&[Key]; 2]) -> Vec<Pair> {
        let mut pairs = Vec::new();
        for (key, streamed) in sides[1 - join.build].iter().zip(0..) {
            let is_match = |other: &Key| other == key && (join.null_equals_null || !key.contains(&None));
            let mut matches = sides[join.build].iter().positions(is_match).map(|held| Some(held as i64)).collect_vec();
            matches.extend((matches.is_empty() && join.kind != JoinKind::Inner).then_some(None));
            pairs.extend(matches.into_iter().map(|held| match join.build {
                0 => [held, Some(streamed)],
                _ => [Some(streamed), held],
            }));
        }
        pairs
    }

    /// Tries every kind of join that is packed, with `held` on the side that is held.
    fn check(held: &[Key], streamed: &[Key], types: &[DataType]) {
        let kinds = [(JoinKind::Inner, 0), (JoinKind::Inner, 1), (JoinKind::Left, 1), (JoinKind::Right, 0)];
        for ((kind, build), null_equals_null) in iproduct!(kinds, [false, true]) {
            let keys = [(); 2].map(|()| (1..=types.len()).collect());
            let join = Join { kind, keys, null_equals_null, condition: None, build };
            let sides = if build == 0 { [held, streamed] } else { [streamed, held] };
            let pairs = joined(&join, sides, types);
            // Each table has another random seed.
            assert!(pairs == joined(&join, sides, types), "{join:?} gave its rows in another order");
            let expected = by_nested_loops(&join, sides);
            assert!(pairs.iter().sorted().eq(expected.iter().sorted()), "{join:?} of {types:?} is wrong");
        }
    }

    /// Keys whose columns each take `values` values, one of them NULL.
    fn keys(rows: u64, columns: u64, values: u64) -> Vec<Key> {
        let value = |seed: u64| (twox_hash::XxHash3_64::oneshot(&seed.to_le_bytes()) % values).checked_sub(1);
        (0..rows)
            .map(|row| (0..columns).map(|column| value(row * 7 + column + rows).map(|it| it as i64)).collect())
            .collect()
    }

    #[test]
    fn it_gives_the_pairs_of_a_nested_loop() {
        for types in [&[Int64][..], &[UInt32], &[Int8, Date32], &[Int64, Int32, Int64]] {
            let (columns, values) = (types.len() as u64, [300, 16, 6][types.len() - 1]);
            check(&keys(400, columns, values), &keys(1000, columns, values + 2), types);
            check(&[], &keys(10, columns, values), types);
            check(&keys(10, columns, values), &[], types);
        }
    }

    #[test]
    fn a_key_outside_the_range_of_the_held_keys_matches_nothing() {
        // Each has the low bits of a held key, and some would spill into the bits of the other column.
        let far = (0..64).flat_map(|bit| [0, 1, 2].map(|near: i64| near.wrapping_add(1 << bit))).chain([i64::MAX]);
        let streamed = far.flat_map(|far| [vec![Some(far), Some(1)], vec![None, Some(far)]]).collect_vec();
        check(&keys(30, 2, 4), &streamed, &[Int64, Int64]);
        check(&streamed, &keys(30, 2, 4), &[Int64, Int64]);
    }

    #[test]
    fn one_key_matches_alike_whether_its_values_are_dense_or_far_apart() {
        for (least, step) in iproduct!([i64::MIN, -5, i64::MAX - (1 << 30)], [1, 1 << 20]) {
            let spread = |keys: Vec<Key>| keys.iter().map(|key| vec![key[0].map(|it| least + it * step)]).collect_vec();
            let mut streamed = spread(keys(500, 1, 60));
            streamed.extend([least.wrapping_sub(1), least.wrapping_add(1 << 32), !least].map(|far| vec![Some(far)]));
            check(&spread(keys(70, 1, 50)), &streamed, &[Int64]);
        }
    }

    #[test]
    fn a_row_can_have_more_matches_than_a_batch_has_rows() {
        let held = vec![vec![Some(5)]; 2 * BATCH_ROWS + 1];
        check(&held, &[vec![Some(5)], vec![Some(6)], vec![Some(5)]], &[Int32]);
    }
}
