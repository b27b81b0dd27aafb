//! `random()` and `uuid()` that repeat: a task runs on one thread, and seeds that thread before it starts.

use std::cell::RefCell;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Float64Array, StringArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

thread_local! {
    static GENERATOR: RefCell<SmallRng> = RefCell::new(SmallRng::seed_from_u64(0));
}

/// Restarts the sequence that `random()` and `uuid()` draw from on this thread.
pub fn seed_this_thread(seed: u64) {
    GENERATOR.set(SmallRng::seed_from_u64(seed));
}

pub fn functions() -> [Arc<ScalarUDF>; 2] {
    // Planning passes a label, which only tells one call from another.
    let arguments = vec![TypeSignature::Nullary, TypeSignature::Exact(vec![DataType::Binary])];
    let signature = Signature::one_of(arguments, Volatility::Volatile);
    let seeded = |draws| ScalarUDF::from(Seeded { draws, signature: signature.clone() });
    [Arc::new(seeded(Draws::Fractions).with_aliases(["rand"])), Arc::new(seeded(Draws::Uuids))]
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum Draws {
    Fractions,
    Uuids,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Seeded {
    draws: Draws,
    signature: Signature,
}

impl ScalarUDFImpl for Seeded {
    fn name(&self) -> &str {
        match self.draws {
            Draws::Fractions => "random",
            Draws::Uuids => "uuid",
        }
    }

    fn schema_name(&self, _label: &[Expr]) -> Result<String> {
        Ok(format!("{}()", self.name()))
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.draws {
            Draws::Fractions => DataType::Float64,
            Draws::Uuids => DataType::Utf8,
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = 0..call.number_rows;
        Ok(ColumnarValue::Array(GENERATOR.with_borrow_mut(|generator| -> ArrayRef {
            match self.draws {
                Draws::Fractions => Arc::new(Float64Array::from_iter_values(rows.map(|_| generator.random()))),
                Draws::Uuids => Arc::new(StringArray::from_iter_values(
                    rows.map(|_| uuid::Builder::from_random_bytes(generator.random()).into_uuid().to_string()),
                )),
            }
        })))
    }
}
