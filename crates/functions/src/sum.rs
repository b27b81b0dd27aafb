//! `sum` of integers and decimals that never wraps, and whose outcome does not depend on how the rows were split.
//!
//! Partial sums are kept in a type so much wider than the input that no table can overflow it. Only the final total
//! has to fit the result's type: MAX + 1 - 1 is MAX in any order. Other inputs go to DataFusion's `sum`.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::marker::PhantomData;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, ArrowNativeTypeOp, AsArray, BooleanArray, PrimitiveArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal32Type, Decimal64Type, Decimal128Type, Decimal256Type, DecimalType, Field,
    FieldRef, Int64Type, UInt64Type, i256,
};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{DataFusionError, Result, ScalarValue, exec_datafusion_err};
use datafusion::functions_aggregate::sum::Sum;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, ReversedUDAF, Signature,
};
use datafusion::physical_expr::NullState;

pub fn function() -> Arc<AggregateUDF> {
    Arc::new(ExactSum(Sum::new()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ExactSum(Sum);

impl AggregateUDFImpl for ExactSum {
    fn name(&self) -> &str {
        "sum"
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        match summing(arguments.return_type()) {
            Some(sum) if !arguments.is_distinct => {
                Ok(vec![Arc::new(Field::new(format_state_name(arguments.name, "sum"), sum.state_type(), true))])
            }
            _ => self.0.state_fields(arguments),
        }
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match summing(arguments.return_type()) {
            Some(sum) => Ok(sum.accumulator(arguments.is_distinct)),
            None => self.0.accumulator(arguments),
        }
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match summing(arguments.return_type()) {
            Some(sum) => Ok(sum.accumulator(arguments.is_distinct)),
            None => self.0.create_sliding_accumulator(arguments),
        }
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        !arguments.is_distinct
    }

    fn create_groups_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        match summing(arguments.return_type()) {
            Some(sum) => Ok(sum.groups_accumulator()),
            None => self.0.create_groups_accumulator(arguments),
        }
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

/// How to reach a total of type `result`, if it is one of ours.
fn summing(result: &DataType) -> Option<Box<dyn Summing>> {
    fn widths<T: ArrowPrimitiveType + Send, W: Wide<T>>(result: &DataType) -> Box<dyn Summing> {
        Box::new(Widths::<T, W> { result: result.clone(), types: PhantomData })
    }
    Some(match result {
        DataType::Int64 => widths::<Int64Type, Decimal128Type>(result),
        DataType::UInt64 => widths::<UInt64Type, Decimal128Type>(result),
        DataType::Decimal32(..) => widths::<Decimal32Type, Decimal128Type>(result),
        DataType::Decimal64(..) => widths::<Decimal64Type, Decimal128Type>(result),
        // The result has ten digits more than the input, which leaves room for 10^18 rows.
        DataType::Decimal128(..=30, _) => widths::<Decimal128Type, Decimal128Type>(result),
        DataType::Decimal128(..) => widths::<Decimal128Type, Decimal256Type>(result),
        DataType::Decimal256(..) => widths::<Decimal256Type, Decimal256Type>(result),
        _ => return None,
    })
}

trait Summing {
    fn state_type(&self) -> DataType;
    fn accumulator(&self, distinct: bool) -> Box<dyn Accumulator>;
    fn groups_accumulator(&self) -> Box<dyn GroupsAccumulator>;
}

/// A type that holds partial sums of `T`.
trait Wide<T: ArrowPrimitiveType>: DecimalType + Debug + Send + Sync {
    fn widen(value: T::Native) -> Self::Native;
    fn narrow(total: Self::Native) -> Option<T::Native>;
}

impl<T: ArrowPrimitiveType<Native: Into<i128> + TryFrom<i128>>> Wide<T> for Decimal128Type {
    fn widen(value: T::Native) -> i128 {
        value.into()
    }

    fn narrow(total: i128) -> Option<T::Native> {
        total.try_into().ok()
    }
}

impl Wide<Decimal128Type> for Decimal256Type {
    fn widen(value: i128) -> i256 {
        i256::from_i128(value)
    }

    fn narrow(total: i256) -> Option<i128> {
        total.to_i128()
    }
}

impl Wide<Decimal256Type> for Decimal256Type {
    fn widen(value: i256) -> i256 {
        value
    }

    fn narrow(total: i256) -> Option<i256> {
        Some(total)
    }
}

/// Sums values of type `T` by way of `W`.
struct Widths<T, W> {
    result: DataType,
    types: PhantomData<fn() -> (T, W)>,
}

impl<T: ArrowPrimitiveType, W: Wide<T>> Widths<T, W> {
    /// There is nothing wider than 256 bits, so such sums must check every step.
    const CAN_WRAP: bool = size_of::<T::Native>() == 32;

    fn copy(&self) -> Self {
        Self { result: self.result.clone(), types: PhantomData }
    }

    fn overflow(&self) -> DataFusionError {
        exec_datafusion_err!("Arithmetic overflow: a sum does not fit in {}", self.result)
    }

    /// Returns whether the total is still right.
    fn add(total: &mut W::Native, value: W::Native) -> bool {
        let fits = !Self::CAN_WRAP || total.add_checked(value).is_ok();
        *total = total.add_wrapping(value);
        fits
    }

    fn finish(&self, total: W::Native) -> Result<T::Native> {
        let has_room = match self.result {
            DataType::Decimal32(digits, _)
            | DataType::Decimal64(digits, _)
            | DataType::Decimal128(digits, _)
            | DataType::Decimal256(digits, _) => W::is_valid_decimal_precision(total, digits),
            _ => true,
        };
        W::narrow(total).filter(|_| has_room).ok_or_else(|| self.overflow())
    }
}

impl<T: ArrowPrimitiveType + Send, W: Wide<T>> Summing for Widths<T, W> {
    fn state_type(&self) -> DataType {
        W::DATA_TYPE
    }

    fn accumulator(&self, distinct: bool) -> Box<dyn Accumulator> {
        let seen = distinct.then(BTreeMap::new);
        Box::new(Total { widths: self.copy(), total: W::Native::ZERO, values: 0, seen })
    }

    fn groups_accumulator(&self) -> Box<dyn GroupsAccumulator> {
        Box::new(GroupTotals { widths: self.copy(), totals: Vec::new(), nulls: NullState::new() })
    }
}

/// The sum of one group or window frame.
struct Total<T: ArrowPrimitiveType, W: Wide<T>> {
    widths: Widths<T, W>,
    total: W::Native,
    /// The sum of no values is NULL.
    values: usize,
    /// For DISTINCT, how often each value is present.
    seen: Option<BTreeMap<Ordered<T::Native>, usize>>,
}

impl<T: ArrowPrimitiveType, W: Wide<T>> Total<T, W> {
    fn add(&mut self, value: W::Native) -> Result<()> {
        if Widths::<T, W>::add(&mut self.total, value) { Ok(()) } else { Err(self.widths.overflow()) }
    }

    /// Counts a value in or out of the frame, and tells whether that changes the sum.
    fn counts(&mut self, value: T::Native, change: isize) -> bool {
        self.values = self.values.wrapping_add_signed(change);
        let Some(seen) = &mut self.seen else { return true };
        let before = seen.remove(&Ordered(value)).unwrap_or(0);
        let after = before.wrapping_add_signed(change);
        if after > 0 {
            seen.insert(Ordered(value), after);
        }
        before == 0 || after == 0
    }
}

impl<T: ArrowPrimitiveType, W: Wide<T>> Accumulator for Total<T, W> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in values[0].as_primitive::<T>().iter().flatten() {
            if self.counts(value, 1) {
                self.add(W::widen(value))?;
            }
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in values[0].as_primitive::<T>().iter().flatten() {
            if self.counts(value, -1) {
                self.add(W::widen(value).neg_wrapping())?;
            }
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![match &self.seen {
            None => ScalarValue::new_primitive::<W>((self.values > 0).then_some(self.total), &W::DATA_TYPE)?,
            Some(seen) => {
                let values = PrimitiveArray::<T>::from_iter_values(seen.keys().map(|value| value.0));
                SingleRowListArrayBuilder::new(Arc::new(values.with_data_type(self.widths.result.clone())))
                    .build_list_scalar()
            }
        }])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        if self.seen.is_some() {
            return states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]));
        }
        self.values += states[0].len() - states[0].null_count();
        states[0].as_primitive::<W>().iter().flatten().try_for_each(|partial| self.add(partial))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let total = (self.values > 0).then(|| self.widths.finish(self.total)).transpose()?;
        ScalarValue::new_primitive::<T>(total, &self.widths.result)
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.seen.as_ref().map_or(0, |seen| 2 * seen.len() * size_of::<(T::Native, usize)>())
    }
}

impl<T: ArrowPrimitiveType, W: Wide<T>> Debug for Total<T, W> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "Total({:?})", self.total)
    }
}

/// Arrow's native types promise only a partial order, for the sake of floats.
#[derive(PartialEq)]
struct Ordered<N>(N);

impl<N: ArrowNativeTypeOp> Eq for Ordered<N> {}

impl<N: ArrowNativeTypeOp> Ord for Ordered<N> {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.0.compare(other.0)
    }
}

impl<N: ArrowNativeTypeOp> PartialOrd for Ordered<N> {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// The sums of all groups of a hash aggregate.
struct GroupTotals<T: ArrowPrimitiveType, W: Wide<T>> {
    widths: Widths<T, W>,
    totals: Vec<W::Native>,
    nulls: NullState,
}

impl<T: ArrowPrimitiveType, W: Wide<T>> GroupTotals<T, W> {
    fn add<V: ArrowPrimitiveType + Send>(
        &mut self,
        values: &PrimitiveArray<V>,
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
        widen: impl Fn(V::Native) -> W::Native + Send + Sync,
    ) -> Result<()> {
        self.totals.resize(group_count, W::Native::ZERO);
        let (totals, mut fits) = (self.totals.as_mut_slice(), true);
        self.nulls.accumulate(groups, values, filter, group_count, |group, value| {
            fits &= Widths::<T, W>::add(&mut totals[group], widen(value));
        });
        if fits { Ok(()) } else { Err(self.widths.overflow()) }
    }

    fn take(&mut self, emit: EmitTo) -> PrimitiveArray<W> {
        PrimitiveArray::new(emit.take_needed(&mut self.totals).into(), self.nulls.build(emit))
    }
}

impl<T: ArrowPrimitiveType + Send, W: Wide<T>> GroupsAccumulator for GroupTotals<T, W> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.add(values[0].as_primitive::<T>(), groups, filter, group_count, W::widen)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.add(states[0].as_primitive::<W>(), groups, None, group_count, |partial| partial)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![Arc::new(self.take(emit))])
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (_, partials, mut nulls) = values[0].as_primitive::<T>().unary::<_, W>(W::widen).into_parts();
        if let Some(filter) = filter {
            let passed = NullBuffer::union(Some(&filter.values().clone().into()), filter.nulls());
            nulls = NullBuffer::union(nulls.as_ref(), passed.as_ref());
        }
        Ok(vec![Arc::new(PrimitiveArray::<W>::new(partials, nulls))])
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let totals = self.take(emit).try_unary::<_, T, _>(|total| self.widths.finish(total))?;
        Ok(Arc::new(totals.with_data_type(self.widths.result.clone())))
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<W::Native>() + self.nulls.size()
    }
}
