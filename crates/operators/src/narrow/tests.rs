//! Random expressions and aggregates of random rows, against DataFusion's and the accumulators alone.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, Decimal128Array, Int64Array, RecordBatch, StringArray};
use arrow::buffer::NullBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType::{self, *};
use arrow::datatypes::{Decimal64Type, SchemaRef, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::{EmitTo, Expr, ExprSchemable, Operator, binary_expr, col, lit, when};
use datafusion::physical_expr::create_physical_expr;
use itertools::Itertools;
use reweave_tables::encoded::{batch_with_encodings, expanded};

use super::Program;
use crate::encoded::expand;
use crate::equal_texts::by_words;
use crate::expression::{DATAFUSION, evaluate, schema_of};
use crate::selection::Selection;
use crate::tests::PLENTY;
use crate::{Aggregate, Argument, Call, Emit, Feed, Function};

const NUMBERS: [DataType; 8] =
    [Int8, Int16, Int32, Int64, Int64, Decimal128(15, 2), Decimal128(9, 4), Decimal128(38, 1)];
const TIME: DataType = Timestamp(TimeUnit::Microsecond, None);
const TEXTS: [&str; 7] = ["", "a", "b", "12345678", "12345679", "123456789", "123456780"];

struct Draws(u64);

impl Draws {
    fn any(&mut self) -> u64 {
        self.0 += 1;
        twox_hash::XxHash3_64::oneshot(&self.0.to_le_bytes())
    }

    fn below(&mut self, count: usize) -> usize {
        self.any() as usize % count
    }

    fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())].clone()
    }

    /// Often at an end of the bits' range.
    fn number(&mut self, bits: u32) -> i128 {
        let most = (1_i128 << bits) - 1;
        let any = (i128::from(self.any() as i64) << 63 | i128::from(self.any() >> 1)) >> (126 - bits);
        self.pick(&[any, any, any, any, any, 0, most, -most - 1])
    }

    /// Bits that fit the type, and are mostly few.
    fn bits(&mut self, data_type: &DataType) -> u32 {
        let most = match data_type {
            Decimal128(digits, _) => u32::from(*digits) * 33 / 10,
            other => 8 * other.primitive_width().unwrap() as u32 - 1,
        };
        self.pick(&[2, 2, 3, 3, 6, 6, 10, 15, 20, 31, 32, 50, 51, 52, 62, 63, 64, 100]).min(most)
    }

    /// A slice, with any values under its NULLs. A decimal may be encoded.
    fn column(&mut self, data_type: &DataType, rows: usize) -> ArrayRef {
        let one_in = self.pick(&[usize::MAX, usize::MAX, 50, 2, 1]);
        let nulls: NullBuffer = (0..rows + 3).map(|_| self.below(one_in) > 0).collect();
        let array: ArrayRef = match *data_type {
            Boolean => Arc::new(BooleanArray::new((0..rows + 3).map(|_| self.below(3) > 0).collect(), Some(nulls))),
            Utf8 => Arc::new(StringArray::from_iter(nulls.iter().map(|valid| valid.then(|| self.pick(&TEXTS))))),
            Decimal128(digits, scale) => {
                let bits = self.bits(data_type);
                let values =
                    nulls.iter().map(|valid| self.number(if valid || digits < 38 { bits } else { 120 })).collect();
                let wide = Decimal128Array::new(values, Some(nulls)).with_data_type(data_type.clone());
                if digits > 18 || self.below(2) == 0 {
                    Arc::new(wide)
                } else {
                    Arc::new(wide.unary::<_, Decimal64Type>(|it| it as i64).with_data_type(Decimal64(digits, scale)))
                }
            }
            _ => {
                let bits = self.bits(data_type);
                let values = nulls.iter().map(|valid| self.number(if valid { bits } else { 63 }) as i64).collect();
                cast(&Int64Array::new(values, Some(nulls)), data_type).unwrap()
            }
        };
        array.slice(3, rows)
    }

    fn batch(&mut self, schema: &SchemaRef) -> RecordBatch {
        let rows = self.pick(&[1, 2, 63, 64, 65, 300, 1100]);
        let columns = schema.fields().iter().map(|field| self.column(field.data_type(), rows)).collect();
        batch_with_encodings(schema, columns, rows).unwrap()
    }

    fn constant(&mut self, data_type: &DataType) -> Expr {
        let value = expanded(&self.column(data_type, 1), data_type).unwrap();
        lit(ScalarValue::try_from_array(&value, 0).unwrap())
    }

    fn value(&mut self, data_type: &DataType, depth: u32) -> Expr {
        let call = |name: &str, arguments: Vec<Expr>| DATAFUSION.udf(name).unwrap().call(arguments);
        let to_type = |value: Expr| value.cast_to(data_type, &names()).unwrap();
        let (other, third) = (self.pick(&NUMBERS), self.pick(&NUMBERS[5..]));
        let arithmetic = self.pick(&["checked_add", "checked_subtract", "checked_multiply"]);
        match if depth == 0 { self.below(4) } else { self.below(16) } {
            0 => self.constant(data_type),
            1..4 => col(format!("c{}", self.pick(&NUMBERS.iter().positions(|it| it == data_type).collect_vec()))),
            4..9 if data_type.is_integer() => {
                call(arithmetic, [(); 2].map(|()| self.value(data_type, depth - 1)).into())
            }
            4..11 if data_type.is_decimal() => {
                let operands = vec![self.value(data_type, depth - 1), self.value(&third, depth - 1)];
                to_type(call("checked_precision", vec![call(arithmetic, operands)]))
            }
            9 | 10 => {
                let operands = vec![self.value(data_type, depth - 1), self.constant(data_type)];
                call(self.pick(&["checked_divide", "checked_remainder"]), operands)
            }
            11 if data_type.is_integer() => call("checked_negate", vec![self.value(data_type, depth - 1)]),
            12 if *data_type == Int64 => call("epoch_ms", vec![col(format!("c{}", NUMBERS.len()))]),
            11..14 => to_type(self.value(&other, depth - 1)),
            _ => self.case(depth, |draws| draws.value(data_type, depth - 1)),
        }
    }

    fn case(&mut self, depth: u32, value: impl Fn(&mut Self) -> Expr) -> Expr {
        let mut case = when(self.test(depth - 1), value(self));
        if self.below(2) == 0 {
            case = case.when(self.test(depth - 1), value(self));
        }
        if self.below(2) == 0 { case.end() } else { case.otherwise(value(self)) }.unwrap()
    }

    fn test(&mut self, depth: u32) -> Expr {
        use Operator::*;
        let of = self.pick(&NUMBERS);
        let comparison = self.pick(&[Eq, NotEq, Lt, LtEq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom]);
        match self.below(if depth == 0 { 7 } else { 12 }) {
            0 => binary_expr(col(format!("c{}", NUMBERS.len() + 1)), comparison, lit(self.pick(&TEXTS))),
            1 => self.value(&of, depth).in_list(vec![self.constant(&of), self.constant(&of)], self.below(2) == 0),
            2 => self.pick(&[Expr::is_null, Expr::is_not_null])(self.value(&of, depth)),
            3..7 => binary_expr(self.value(&of, depth), comparison, self.value(&of, depth)),
            7 => self.pick(&[std::ops::Not::not, Expr::is_true, Expr::is_not_true])(self.test(depth - 1)),
            8 => self.case(depth, |draws| draws.test(depth - 1)),
            _ => binary_expr(self.test(depth - 1), self.pick(&[And, Or]), self.test(depth - 1)),
        }
    }
}

fn schema() -> SchemaRef {
    schema_of(NUMBERS.iter().chain(&[TIME, Utf8, Boolean]))
}

fn names() -> DFSchema {
    DFSchema::try_from(schema()).unwrap()
}

#[test]
fn a_program_gives_datafusions_values_and_errors() {
    let (schema, mut computed, mut failed) = (schema(), 0, 0);
    for seed in 0..5_000 {
        let mut draws = Draws(seed << 32);
        let (data_type, depth) = (draws.pick(&NUMBERS), 1 + draws.below(3) as u32);
        let first = if draws.below(3) == 0 { draws.test(depth) } else { draws.value(&data_type, depth) };
        // The two often have parts in common.
        let list = [first, draws.value(&data_type, 1)]
            .map(|it| create_physical_expr(&it, &names(), &Default::default(), &Default::default()).unwrap());
        let mut program = Program::new(list.iter().map(|it| by_words(it.clone(), &schema).unwrap()).collect(), &schema);
        for _ in 0..4 {
            let batch = draws.batch(&schema);
            let plain = expand(batch.clone(), &schema).unwrap();
            let expected: Result<Vec<_>> = list.iter().map(|it| evaluate(it, &plain)).collect();
            match (program.evaluate(&batch), expected) {
                (Ok(given), Ok(expected)) => {
                    computed += usize::from(program.failures == 0 && program.outputs[0].1.is_some());
                    for (given, expected) in given.iter().zip(&expected) {
                        assert_eq!(&expanded(given, expected.data_type()).unwrap(), expected, "seed {seed}: {list:?}");
                    }
                }
                (Err(given), Err(expected)) => {
                    failed += 1;
                    assert_eq!(given.to_string(), expected.to_string(), "seed {seed}");
                }
                (given, expected) => panic!("seed {seed}: {given:?}, not {expected:?}, for {list:?}"),
            }
        }
    }
    assert!(computed > 4_000 && failed > 1_000, "{computed} were computed, and {failed} failed");
}

#[test]
fn division_is_exact_beside_each_multiple() {
    let mut draws = Draws(0);
    for _ in 0..20_000 {
        let (divisor_bits, bits) = (1 + draws.below(62) as u32, draws.pick(&[10, 49, 50, 51, 52, 63]));
        let divisor = draws.number(divisor_bits).abs().max(2) as i64;
        let multiple = draws.number(bits) as i64 / divisor * divisor;
        let values = [-1, 0, 1, divisor / 2].map(|step| multiple.saturating_add(step));
        let numbers = super::Numbers::of(&Int64Array::from(values.to_vec()), None).unwrap();
        let by = super::Divisor::new(divisor).unwrap();
        assert_eq!(numbers.clone().quotient(by).into_values(4)[..], values.map(|value| value / divisor));
        assert_eq!(numbers.remainder(by).into_values(4)[..], values.map(|value| value % divisor));
    }
}

/// Each group's result from the call's accumulator alone.
fn by_accumulator(call: &Call, batches: &[RecordBatch], groups: &[Vec<usize>], count: usize) -> Result<ArrayRef> {
    let Feed::Values { columns, filter } = &call.feed else { unreachable!() };
    let mut accumulator = call.function.sparse_accumulators()?()?;
    for (batch, groups) in batches.iter().zip(groups) {
        let filter = filter.map(|filter| crate::aggregate::true_rows(batch.column(filter)));
        let values = expanded(batch.column(columns[0]), &call.function.arguments[0].data_type)?;
        accumulator.update_batch(&[values], groups, filter.as_ref(), count)?;
    }
    accumulator.evaluate(EmitTo::All)
}

fn aggregated(plan: Aggregate, batches: Vec<RecordBatch>, schema: &SchemaRef) -> Result<Vec<RecordBatch>> {
    let type_of = |Call { function, .. }: &Call| match plan.emit {
        Emit::Values => function.result_type().unwrap(),
        _ => function.state_types().unwrap().remove(0),
    };
    let types = plan.keys.iter().map(|_| Int64).chain(plan.calls.iter().map(type_of)).collect_vec();
    let output = Selection::all(schema_of(&types));
    plan.open(Box::new(batches.into_iter().map(Ok)), schema, Vec::new(), output, PLENTY)?.collect()
}

#[test]
fn totals_are_those_of_the_accumulators_alone() {
    let schema = schema();
    let keyed = schema_of(schema.fields().iter().map(|field| field.data_type()).chain([&Int64]));
    for seed in 0..3_000 {
        let mut draws = Draws(seed << 32);
        let keys = Vec::from_iter((draws.below(4) > 0).then_some(schema.fields().len()));
        let (mut count, mut groups, mut batches) = (1, Vec::new(), Vec::new());
        for _ in 0..1 + draws.below(4) {
            let batch = draws.batch(&schema);
            let mut group = |row| {
                let is_new = !keys.is_empty() && (row > 0 || !batches.is_empty()) && draws.below(4) == 0;
                count += usize::from(is_new);
                if is_new { count - 1 } else { draws.below(count) }
            };
            let of_rows = (0..batch.num_rows()).map(&mut group).collect_vec();
            let key = Arc::new(Int64Array::from_iter_values(of_rows.iter().map(|&group| group as i64))) as ArrayRef;
            batches.push(batch_with_encodings(&keyed, [batch.columns(), &[key]].concat(), of_rows.len()).unwrap());
            groups.push(of_rows);
        }
        let mut calls = Vec::new();
        for _ in 0..1 + draws.below(10) {
            let name = draws.pick(&["count", "sum", "sum", "min", "max"]);
            let column = if name == "sum" { 3 + draws.below(5) } else { draws.below(NUMBERS.len() + 2) };
            let arguments = vec![Argument { data_type: schema.field(column).data_type().clone(), constant: None }];
            let function =
                Function { name: name.into(), arguments, order: Vec::new(), distinct: false, ignore_nulls: false };
            let filter = (draws.below(3) == 0).then_some(NUMBERS.len() + 2);
            calls.push(Call { function, feed: Feed::Values { columns: vec![column], filter } });
        }
        let expected: Result<Vec<_>> =
            calls.iter().map(|call| by_accumulator(call, &batches, &groups, count)).collect();

        let merge =
            |(index, call): (usize, &Call)| Call { feed: Feed::States(vec![keys.len() + index]), ..call.clone() };
        let merging = Aggregate {
            keys: (0..keys.len()).collect(),
            calls: calls.iter().enumerate().map(merge).collect(),
            emit: Emit::Values,
        };
        let plan = |emit| Aggregate { keys: keys.clone(), calls: calls.clone(), emit };
        let flush_bytes = draws.pick(&[1, u64::MAX]);
        let states = aggregated(plan(Emit::partial(flush_bytes)), batches.clone(), &keyed).unwrap();
        for given in
            [aggregated(plan(Emit::Values), batches, &keyed), aggregated(merging, states.clone(), &states[0].schema())]
        {
            match (given, &expected) {
                (Ok(given), Ok(expected)) => assert_eq!(&given[0].columns()[keys.len()..], expected, "seed {seed}"),
                (given, expected) => {
                    assert!(given.is_err() && expected.is_err(), "seed {seed}: {given:?}, not {expected:?}")
                }
            }
        }
    }
}
