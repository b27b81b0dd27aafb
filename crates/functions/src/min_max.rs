//! `min` and `max` that are right for every float and interval.
//!
//! NaN is the greatest float, as it is in a sort, and [intervals](crate::intervals) go by their length. `reweave-sql`'s
//! `fixes/min_max_of_floats.rs` describes the bug in DataFusion's own versions.

use std::cmp::Ordering;
use std::sync::Arc;

use datafusion::arrow::array::ArrowNativeTypeOp;
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType, Float32Type, Float64Type, IntervalMonthDayNanoType};
use datafusion::common::Result;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, ReversedUDAF, Signature,
};
use datafusion_functions_aggregate_common::aggregate::groups_accumulator::prim_op::PrimitiveGroupsAccumulator;

use crate::intervals::{self, INTERVAL};

pub fn functions() -> [Arc<AggregateUDF>; 2] {
    [(min_udaf(), Ordering::Less), (max_udaf(), Ordering::Greater)]
        .map(|(built_in, wins)| Arc::new(Extreme { built_in, wins }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Extreme {
    built_in: Arc<AggregateUDF>,
    wins: Ordering,
}

impl Extreme {
    fn by<T: ArrowPrimitiveType + Send>(
        &self,
        compare: impl Fn(&T::Native, &T::Native) -> Ordering + Send + Sync + 'static,
    ) -> Box<dyn GroupsAccumulator> {
        let wins = self.wins;
        let keep_winner = move |best: &mut T::Native, value: T::Native| {
            if compare(&value, best) == wins {
                *best = value;
            }
        };
        let worst = if wins.is_lt() { T::Native::MAX_TOTAL_ORDER } else { T::Native::MIN_TOTAL_ORDER };
        Box::new(PrimitiveGroupsAccumulator::<T, _>::new(&T::DATA_TYPE, keep_winner).with_starting_value(worst))
    }
}

impl AggregateUDFImpl for Extreme {
    fn create_groups_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        match arguments.return_type() {
            DataType::Float32 => Ok(self.by::<Float32Type>(f32::total_cmp)),
            DataType::Float64 => Ok(self.by::<Float64Type>(f64::total_cmp)),
            &INTERVAL => Ok(self.by::<IntervalMonthDayNanoType>(intervals::compare)),
            _ => self.built_in.create_groups_accumulator(arguments),
        }
    }

    fn name(&self) -> &str {
        self.built_in.name()
    }

    fn signature(&self) -> &Signature {
        self.built_in.signature()
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        self.built_in.coerce_types(arguments)
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.built_in.return_type(arguments)
    }

    /// Tasks use only the grouped accumulator.
    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.built_in.accumulator(arguments)
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.built_in.create_sliding_accumulator(arguments)
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        *arguments.return_type() == INTERVAL || self.built_in.groups_accumulator_supported(arguments)
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}
