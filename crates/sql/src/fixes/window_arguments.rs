//! DataFusion reads some arguments of window functions once, and not for each row. It takes a NULL offset for 0, counts
//! a negative position from the end, and cuts a default down to the type of the values.
//!
//! These are refused, once constants have been folded.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::{Expr, ExprSchemable};

pub fn refuse_variables(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    let Expr::WindowFunction(call) = part else { return Ok(()) };
    let name = call.fun.name();
    let constants: &[_] = match name {
        "lag" | "lead" => &[(1, "offset"), (2, "default")],
        "nth_value" => &[(1, "position")],
        "ntile" => &[(0, "number of groups")],
        _ => &[],
    };
    for &(index, role) in constants {
        match call.params.args.get(index) {
            // DataFusion would read a NULL as 0.
            Some(Expr::Literal(value, _)) if value.is_null() && role != "default" => {
                return plan_err!("the {role} of {name} must not be NULL");
            }
            Some(Expr::Literal(value, _))
                if role == "default" && loses_fraction(value, &call.params.args[0], schema) =>
            {
                return plan_err!(
                    "the default of {name} has a fraction, but its values are integers; cast them to DOUBLE"
                );
            }
            // DataFusion would count from the end.
            Some(Expr::Literal(ScalarValue::Int64(Some(..0)), _)) if role == "position" => {
                return plan_err!("the position of {name} must not be negative; reverse the window's order");
            }
            None | Some(Expr::Literal(..)) => {}
            // Coercion has given it the type of the values, and our own operator reads it for each row.
            Some(default)
                if role == "default" && default.get_type(schema)? == call.params.args[0].get_type(schema)? => {}
            Some(_) => return plan_err!("the {role} of {name} must be a constant"),
        }
    }
    Ok(())
}

fn loses_fraction(default: &ScalarValue, values: &Expr, schema: &DFSchema) -> bool {
    let has_fraction = match *default {
        ScalarValue::Decimal128(Some(digits), _, scale @ 1..) => digits % 10_i128.pow(scale as u32) != 0,
        _ => default.cast_to(&DataType::Float64).and_then(f64::try_from).is_ok_and(|it| it.fract() != 0.0),
    };
    has_fraction && values.get_type(schema).is_ok_and(|found| found.is_integer())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT lag(y, NULL) OVER (ORDER BY y) FROM u WHERE k = 1",
        "1; 3",
        "error: must not be NULL",
    );
}
