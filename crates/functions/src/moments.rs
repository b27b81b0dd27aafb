//! `corr`, `covar_*`, `regr_*` and the variances for many groups at once.
//!
//! All of them follow from the count, the means and the sums of products of deviations of two columns. DataFusion keeps
//! those in a separate accumulator for each group, which is slow. Its one exception, `corr`, subtracts sums of squares,
//! which leaves only noise where values are large and close, as times in seconds are. A single group or a window's frame
//! still uses DataFusion's accumulator, so the states and the results here are the same as its own.
//!
//! Its variances round a mean as they merge two parts, so that equal values have a spread. They have one column, `y`.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, Float64Array, UInt64Array};
use datafusion::arrow::datatypes::{DataType, FieldRef, Float64Type, UInt64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature};
use datafusion_functions_aggregate_common::aggregate::groups_accumulator::accumulate::accumulate_multiple;

/// The count, the means of the arguments `y` and `x`, and the sums of the products of their deviations: `yy`, `xx`, `xy`.
type Moments = [f64; 6];

/// `function` with our accumulator for groups, if it is one of these.
pub fn for_groups(function: &Arc<AggregateUDF>) -> Option<Arc<AggregateUDF>> {
    let is_ours = ["corr", "covar_", "regr_", "stddev", "var"].iter().any(|prefix| function.name().starts_with(prefix));
    is_ours.then(|| Arc::new(ByMoments(function.clone()).into()))
}

/// The moments that DataFusion's state has after the count, in its order.
fn state_layout(name: &str) -> &'static [usize] {
    match name {
        "corr" => &[1, 3, 2, 4, 5],
        "covar_pop" | "covar_samp" => &[1, 2, 5],
        "stddev" | "stddev_pop" | "var" | "var_pop" => &[1, 3],
        _ => &[2, 1, 4, 3, 5],
    }
}

fn result(name: &str, [count, y, x, yy, xx, xy]: Moments) -> Option<f64> {
    let has_slope = count > 1.0 && xx != 0.0;
    match name {
        _ if count == 0.0 => None,
        "corr" if x.is_nan() || y.is_nan() => (x.is_nan() && y.is_nan()).then_some(f64::NAN),
        "corr" => (has_slope && yy != 0.0).then(|| xy / xx.sqrt() / yy.sqrt()),
        "covar_pop" => Some(xy / count),
        "covar_samp" => (count > 1.0).then(|| xy / (count - 1.0)),
        "regr_slope" => has_slope.then(|| xy / xx),
        "regr_intercept" => has_slope.then(|| y - xy / xx * x),
        "regr_r2" => (has_slope && yy != 0.0).then(|| xy * xy / (xx * yy)),
        "regr_avgx" => Some(x),
        "regr_avgy" => Some(y),
        "regr_sxx" => Some(xx),
        "regr_syy" => Some(yy),
        "regr_sxy" => Some(xy),
        "stddev" => (count > 1.0).then(|| (yy / (count - 1.0)).sqrt()),
        "stddev_pop" => Some((yy / count).sqrt()),
        "var" => (count > 1.0).then(|| yy / (count - 1.0)),
        "var_pop" => Some(yy / count),
        other => unreachable!("{other} has no formula"),
    }
}

/// Adds the moments of more rows, by the formula of Chan, Golub and LeVeque. For one row it is Welford's.
fn add([count, y, x, yy, xx, xy]: &mut Moments, more: Moments) {
    let (dy, dx, share) = (more[1] - *y, more[2] - *x, more[0] / (*count + more[0]));
    let weight = *count * share;
    (*count, *y, *x) = (*count + more[0], *y + dy * share, *x + dx * share);
    *yy += more[3] + dy * weight * dy;
    *xx += more[4] + dx * weight * dx;
    *xy += more[5] + dx * weight * dy;
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ByMoments(Arc<AggregateUDF>);

impl AggregateUDFImpl for ByMoments {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.0.default_value(data_type)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(arguments)
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        !arguments.is_distinct
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(GroupMoments { function: self.0.clone(), groups: Vec::new() }))
    }
}

struct GroupMoments {
    function: Arc<AggregateUDF>,
    groups: Vec<Moments>,
}

fn counts(groups: &[Moments]) -> ArrayRef {
    Arc::new(UInt64Array::from_iter_values(groups.iter().map(|moments| moments[0] as u64)))
}

impl GroupsAccumulator for GroupMoments {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize(group_count, Moments::default());
        let (y, x) = (values[0].as_primitive::<Float64Type>(), values[values.len() - 1].as_primitive());
        accumulate_multiple(groups, &[y, x], filter, |group, row, _| {
            add(&mut self.groups[group], [1.0, y.value(row), x.value(row), 0.0, 0.0, 0.0])
        });
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.groups.resize(group_count, Moments::default());
        let columns: Vec<&Float64Array> = states[1..].iter().map(AsArray::as_primitive).collect();
        let layout = state_layout(self.function.name());
        for (row, count) in states[0].as_primitive::<UInt64Type>().iter().enumerate() {
            let Some(count @ 1..) = count else { continue };
            let mut more = [count as f64, 0.0, 0.0, 0.0, 0.0, 0.0];
            layout.iter().zip(&columns).for_each(|(&moment, column)| more[moment] = column.value(row));
            add(&mut self.groups[groups[row]], more);
        }
        Ok(())
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let groups = emit.take_needed(&mut self.groups);
        let column =
            |&moment: &usize| Arc::new(Float64Array::from_iter_values(groups.iter().map(|it| it[moment]))) as _;
        Ok([counts(&groups)].into_iter().chain(state_layout(self.function.name()).iter().map(column)).collect())
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut each, rows) = (Self { function: self.function.clone(), groups: Vec::new() }, values[0].len());
        each.update_batch(values, &Vec::from_iter(0..rows), filter, rows)?;
        each.state(EmitTo::All)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let groups = emit.take_needed(&mut self.groups);
        Ok(match self.function.name() {
            "regr_count" => counts(&groups),
            name => Arc::new(groups.into_iter().map(|moments| result(name, moments)).collect::<Float64Array>()),
        })
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<Moments>()
    }
}
