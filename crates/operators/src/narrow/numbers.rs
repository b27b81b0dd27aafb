//! A batch's integers, decimals, dates or times as numbers of 64 bits, with a range that holds them all.
//!
//! The ranges of two operands give that of their result. If it fits, no row can overflow, so the loops check nothing and
//! work on vectors. Each overwrites its operand, unless something else still needs that.
//!
//! Invariant: the range also holds what lies under the NULLs, which does not depend on what lay there in the input.

use arrow::array::{Array, ArrayData, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, PrimitiveArray, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Decimal128Type, Decimal256Type, i256};
use arrow::util::bit_chunk_iterator::BitChunks;
use datafusion::common::Result;
use itertools::Itertools;
use reweave_functions::Divisor;
use reweave_shuffle::{least_and_most, with_wide_vectors, with_widest_vectors};

use crate::packed_keys::as_integers;

/// The least value and the greatest.
pub(crate) type Range = (i64, i64);

/// Doubles have no fraction from here on, so adding it rounds a number, and leaves that in the low bits.
const WHOLE: f64 = (1_u64 << 52) as f64;
/// Below this, a quotient that is computed with doubles is off by less than a half.
const EXACT_IN_DOUBLES: u64 = 1 << 51;

/// The numbers that a value of this type may have, if it is a type whose values are numbers here.
pub(crate) fn range_of_type(data_type: &DataType) -> Option<Range> {
    let of_bits = |bits: usize| (i64::MIN >> (64 - bits), i64::MAX >> (64 - bits));
    match *data_type {
        DataType::Decimal128(digits @ ..=18, _) => Some((1 - 10_i64.pow(digits.into()), 10_i64.pow(digits.into()) - 1)),
        DataType::Decimal128(..) | DataType::Timestamp(..) => Some(of_bits(64)),
        DataType::Date32 => Some(of_bits(32)),
        _ if data_type.is_signed_integer() => Some(of_bits(8 * data_type.primitive_width()?)),
        _ => None,
    }
}

#[derive(Clone)]
pub(crate) struct Numbers {
    /// Without them, every row has the range's one value.
    values: Option<ScalarBuffer<i64>>,
    pub range: Range,
    pub nulls: Option<NullBuffer>,
}

impl Numbers {
    pub fn constant(value: i64) -> Self {
        Self { values: None, range: (value, value), nulls: None }
    }

    pub fn new(values: Vec<i64>, range: Range, nulls: Option<NullBuffer>) -> Self {
        Self { values: Some(values.into()), range, nulls }
    }

    /// The array's values, if they fit, with `nulls` in place of its own. It has zeros under those.
    pub fn of(array: &dyn Array, nulls: Option<NullBuffer>) -> Option<Self> {
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        let values = match array.data_type() {
            DataType::Decimal128(..) => {
                let halves = |digits: i128| (digits as i64, (digits >> 64) as i64 ^ (digits as i64 >> 63));
                narrowed(array.as_primitive::<Decimal128Type>(), &nulls, halves)?
            }
            DataType::Decimal256(..) => narrowed(array.as_primitive::<Decimal256Type>(), &nulls, |digits| {
                (digits.as_i128() as i64, i64::from(digits != i256::from(digits.as_i128() as i64)))
            })?,
            other if other.primitive_width() == Some(8) => {
                let data = array.to_data();
                ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
            }
            _ => as_integers!(array, |integers| mapped(integers.values(), i64::from)).into(),
        };
        Some(Self { values: Some(values), range: (i64::MIN, i64::MAX), nulls }.with_under_nulls(0).measured())
    }

    /// The same numbers, with the least range that holds them.
    pub fn measured(self) -> Self {
        let Some(values) = self.values.as_deref().filter(|values| !values.is_empty()) else { return self };
        Self { range: least_and_most(values), ..self }
    }

    pub fn with_nulls(self, nulls: Option<NullBuffer>) -> Self {
        Self { nulls, ..self }
    }

    pub fn with_under_nulls(self, value: i64) -> Self {
        match self.nulls.clone() {
            Some(nulls) => self.with_nulls(None).or_else(nulls.inner(), Self::constant(value)).with_nulls(Some(nulls)),
            None => self,
        }
    }

    /// The greatest distance from zero.
    pub fn magnitude(&self) -> u64 {
        self.range.0.unsigned_abs().max(self.range.1.unsigned_abs())
    }

    /// `None` if some number is outside the range.
    pub fn within(self, (least, greatest): Range) -> Option<Self> {
        let fits = |numbers: &Self| least <= numbers.range.0 && numbers.range.1 <= greatest;
        if fits(&self) { Some(self) } else { Some(self.with_under_nulls(0).measured()).filter(fits) }
    }

    pub fn add(self, other: Self) -> Option<Self> {
        self.combine(other, i64::checked_add, |left, right| left.zip(right, i64::wrapping_add))
    }

    pub fn subtract(self, other: Self) -> Option<Self> {
        self.combine(other, i64::checked_sub, |left, right| left.zip(right, i64::wrapping_sub))
    }

    pub fn multiply(self, other: Self) -> Option<Self> {
        // Vectors multiply numbers of 32 bits in one instruction, and wider ones in seven.
        self.combine(other, i64::checked_mul, |left, right| match left.magnitude().max(right.magnitude()) >> 31 {
            0 => left.zip(right, |a, b| i64::from(a as i32) * i64::from(b as i32)),
            _ => left.zip(right, i64::wrapping_mul),
        })
    }

    /// For an operation whose extremes are at the ends of the ranges. Those may be loose, so they are measured before it gives up.
    fn combine(
        self,
        other: Self,
        checked: fn(i64, i64) -> Option<i64>,
        compute: impl FnOnce(Self, Self) -> Option<ScalarBuffer<i64>>,
    ) -> Option<Self> {
        let range_from = |(a, b): Range, (c, d): Range| {
            [checked(a, c)?, checked(a, d)?, checked(b, c)?, checked(b, d)?].into_iter().minmax().into_option()
        };
        let (left, right) = match range_from(self.range, other.range) {
            Some(_) => (self, other),
            None => (self.measured(), other.measured()),
        };
        let range = range_from(left.range, right.range)?;
        let nulls = NullBuffer::union(left.nulls.as_ref(), right.nulls.as_ref());
        Some(Self { values: compute(left, right), range, nulls })
    }

    /// Cuts off the fraction.
    pub fn quotient(self, divisor: Divisor) -> Self {
        let (range, nulls) = ((divisor.quotient(self.range.0), divisor.quotient(self.range.1)), self.nulls.clone());
        let values = match self.magnitude().max(divisor.value() as u64) < EXACT_IN_DOUBLES {
            true => self.map(in_doubles(divisor, |quotient, _| quotient)),
            false => self.map(move |value| divisor.quotient(value)),
        };
        Self { values, range, nulls }
    }

    pub fn remainder(self, divisor: Divisor) -> Self {
        let (most, nulls) = (divisor.value() - 1, self.nulls.clone());
        let range = match self.values {
            Some(_) => (self.range.0.clamp(-most, 0), self.range.1.clamp(0, most)),
            None => (divisor.remainder(self.range.0), divisor.remainder(self.range.0)),
        };
        let values = match self.magnitude().max(divisor.value() as u64) < EXACT_IN_DOUBLES {
            true => self.map(in_doubles(divisor, |_, remainder| remainder)),
            false => self.map(move |value| divisor.remainder(value)),
        };
        Self { values, range, nulls }
    }

    /// These numbers for the rows that are `chosen`, and the others for the rest.
    pub fn or_else(self, chosen: &BooleanBuffer, other: Self) -> Self {
        match chosen.count_set_bits() {
            0 => return other,
            all if all == chosen.len() => return self,
            _ => {}
        }
        let range = (self.range.0.min(other.range.0), self.range.1.max(other.range.1));
        let valid_among = |numbers: &Self, rows: BooleanBuffer| match &numbers.nulls {
            Some(nulls) => &rows & nulls.inner(),
            None => rows,
        };
        let nulls = (self.nulls.is_some() || other.nulls.is_some())
            .then(|| NullBuffer::new(&valid_among(&self, chosen.clone()) | &valid_among(&other, !chosen)));
        let mut values = owned(self.into_values(chosen.len()));
        let others = other.values.as_deref().map(|others| others.chunks(64));
        let constant = [other.range.0; 64];
        let others = others.into_iter().flatten().chain(std::iter::repeat(&constant[..]));
        with_widest_vectors(
            #[inline(always)]
            || {
                for ((values, others), bits) in values.chunks_mut(64).zip(others).zip(chosen.bit_chunks().iter_padded())
                {
                    blend(values, others, bits);
                }
            },
        );
        Self::new(values, range, nulls)
    }

    pub fn is_less(&self, other: &Self, rows: usize) -> BooleanArray {
        self.compare(other, rows, |a, b| a < b)
    }

    pub fn equals(&self, other: &Self, rows: usize) -> BooleanArray {
        self.compare(other, rows, |a, b| a == b)
    }

    fn compare(&self, other: &Self, rows: usize, holds: impl Fn(i64, i64) -> bool + Copy) -> BooleanArray {
        let (a, b) = (self.range.0, other.range.0);
        let bits = match (&self.values, &other.values) {
            (Some(left), Some(right)) => bits_of(left, right, holds),
            (Some(left), None) => bits_of(left, left, move |a, _| holds(a, b)),
            (None, Some(right)) => bits_of(right, right, move |_, b| holds(a, b)),
            (None, None) if holds(a, b) => BooleanBuffer::new_set(rows),
            (None, None) => BooleanBuffer::new_unset(rows),
        };
        BooleanArray::new(bits, NullBuffer::union(self.nulls.as_ref(), other.nulls.as_ref()))
    }

    #[inline]
    pub fn at(&self, row: usize) -> i64 {
        self.values.as_ref().map_or(self.range.0, |values| values[row])
    }

    /// As many values from `start` on as there is `room` for, with `under_nulls` for each NULL. They are copied only if need be.
    pub fn part<'a>(&'a self, start: usize, under_nulls: i64, room: &'a mut [i64]) -> &'a [i64] {
        match (&self.values, &self.nulls) {
            (Some(values), None) => return &values[start..][..room.len()],
            (Some(values), _) => room.copy_from_slice(&values[start..][..room.len()]),
            (None, _) => room.fill(self.range.0),
        }
        if let Some(nulls) = &self.nulls {
            let valid = BitChunks::new(nulls.validity(), nulls.offset() + start, room.len());
            with_widest_vectors(
                #[inline(always)]
                || {
                    for (values, bits) in room.chunks_mut(64).zip(valid.iter_padded()) {
                        blend(values, &[under_nulls; 64], bits);
                    }
                },
            );
        }
        room
    }

    pub fn into_values(self, rows: usize) -> ScalarBuffer<i64> {
        self.values.unwrap_or_else(|| vec![self.range.0; rows].into())
    }

    /// The type must have room for the numbers.
    pub fn into_array(self, rows: usize, data_type: &DataType) -> Result<ArrayRef> {
        let (nulls, values) = (self.nulls.clone(), self.into_values(rows));
        let values = match data_type.primitive_width() {
            Some(1) => Buffer::from_vec(mapped(&values, |value| value as i8)),
            Some(2) => Buffer::from_vec(mapped(&values, |value| value as i16)),
            Some(4) => Buffer::from_vec(mapped(&values, |value| value as i32)),
            Some(8) => values.into_inner(),
            Some(16) => Buffer::from_vec(mapped(&values, i128::from)),
            _ => Buffer::from_vec(mapped(&values, i256::from)),
        };
        Ok(make_array(ArrayData::builder(data_type.clone()).len(rows).add_buffer(values).nulls(nulls).build()?))
    }

    fn map(self, compute: impl Fn(i64) -> i64) -> Option<ScalarBuffer<i64>> {
        let mut values = owned(self.values?);
        with_widest_vectors(
            #[inline(always)]
            || values.iter_mut().for_each(move |value| *value = compute(*value)),
        );
        Some(values.into())
    }

    fn zip(self, other: Self, compute: impl Fn(i64, i64) -> i64) -> Option<ScalarBuffer<i64>> {
        let (a, b) = (self.range.0, other.range.0);
        let (mut left, right) = match (self.values.is_some(), &other.values) {
            (true, Some(right)) => (owned(self.values?), right),
            (true, None) => return self.map(move |a| compute(a, b)),
            (false, _) => return other.map(move |b| compute(a, b)),
        };
        with_widest_vectors(
            #[inline(always)]
            || left.iter_mut().zip(right.iter()).for_each(move |(a, &b)| *a = compute(*a, b)),
        );
        Some(left.into())
    }
}

/// It copies only if something else has the values too.
fn owned(values: ScalarBuffer<i64>) -> Vec<i64> {
    let rows = values.len();
    let mut values = values.into_inner().into_vec().unwrap_or_else(|shared| shared.typed_data().to_vec());
    values.truncate(rows);
    values
}

fn mapped<A: Copy, B>(values: &[A], convert: impl Fn(A) -> B) -> Vec<B> {
    values.iter().copied().map(convert).collect()
}

/// Keeps each value whose bit is set, and takes the other for the rest.
#[inline(always)]
fn blend(values: &mut [i64], others: &[i64], bits: u64) {
    if bits != u64::MAX {
        for (row, (value, &other)) in values.iter_mut().zip(others).enumerate() {
            let kept = ((bits >> row & 1) as i64).wrapping_neg();
            *value = *value & kept | other & !kept;
        }
    }
}

/// `halves` gives a value's low 64 bits, and zero if those are all of it.
fn narrowed<T: ArrowPrimitiveType>(
    array: &PrimitiveArray<T>,
    nulls: &Option<NullBuffer>,
    halves: impl Fn(T::Native) -> (i64, i64),
) -> Option<ScalarBuffer<i64>> {
    let (wide, mut values) = (array.values(), vec![0; array.len()]);
    let excess = with_wide_vectors(
        #[inline(always)]
        || {
            values.iter_mut().zip(wide.iter()).fold(0, |excess, (value, &wide)| {
                *value = halves(wide).0;
                excess | halves(wide).1
            })
        },
    );
    let valid_ones_fit =
        || nulls.as_ref().is_some_and(|nulls| nulls.valid_indices().all(|row| halves(wide[row]).1 == 0));
    (excess == 0 || valid_ones_fit()).then(|| values.into())
}

/// Vectors cannot divide integers, nor give the high half of a product. `choose` takes the quotient or the remainder.
fn in_doubles(divisor: Divisor, choose: impl Fn(f64, f64) -> f64) -> impl Fn(i64) -> i64 {
    let divisor = divisor.value() as f64;
    let reciprocal = 1.0 / divisor;
    move |dividend| {
        let sign = dividend >> 63;
        let magnitude = f64::from_bits(((dividend ^ sign) - sign) as u64 | WHOLE.to_bits()) - WHOLE;
        // It is the quotient, or one more.
        let nearest = magnitude * reciprocal + WHOLE - WHOLE;
        let rest = magnitude - nearest * divisor;
        let result = if rest < 0.0 { choose(nearest - 1.0, rest + divisor) } else { choose(nearest, rest) };
        (((result + WHOLE).to_bits() ^ WHOLE.to_bits()) as i64 ^ sign) - sign
    }
}

/// A bit for each pair of values.
pub(crate) fn bits_of<T: ArrowNativeType>(left: &[T], right: &[T], holds: impl Fn(T, T) -> bool) -> BooleanBuffer {
    let mut words = vec![0_u64; left.len().div_ceil(64)];
    with_widest_vectors(
        #[inline(always)]
        || {
            for ((word, left), right) in words.iter_mut().zip(left.as_chunks::<64>().0).zip(right.as_chunks::<64>().0) {
                *word = (0..64).fold(0, |word, row| word | u64::from(holds(left[row], right[row])) << row).to_le();
            }
        },
    );
    if let Some(word) = words.get_mut(left.len() / 64) {
        let rest = left.iter().zip(right).skip(left.len() / 64 * 64);
        *word = rest.rfold(0, |word, (&a, &b)| word << 1 | u64::from(holds(a, b))).to_le();
    }
    BooleanBuffer::new(words.into(), 0, left.len())
}
