//! `trim`, `ltrim` and `rtrim`, which as in DuckDB take off every kind of space unless they are given other characters.
//! DataFusion's would keep the no-break space of a spreadsheet.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::string::{btrim, ltrim, rtrim};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature};

/// Unicode's space separators, among which are neither tabs nor line breaks.
const SPACES: &str = " \u{a0}\u{1680}\u{2000}\u{2001}\u{2002}\u{2003}\u{2004}\u{2005}\u{2006}\u{2007}\u{2008}\u{2009}\
    \u{200a}\u{202f}\u{205f}\u{3000}";

pub(crate) fn functions() -> [Arc<ScalarUDF>; 3] {
    [btrim(), ltrim(), rtrim()].map(|stock| Arc::new(Trim(stock).into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Trim(Arc<ScalarUDF>);

impl ScalarUDFImpl for Trim {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        // DataFusion's pass over the characters to take off if the text is a dictionary, so that is unpacked.
        self.0.return_type(types).map(|text| unpacked(&text).clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if let [text] = &call.args[..] {
            let spaces = ColumnarValue::Scalar(ScalarValue::from(SPACES));
            call.args = vec![text.cast_to(call.return_type(), None)?, spaces];
            call.arg_fields.push(Field::new("", DataType::Utf8, false).into());
        }
        self.0.inner().invoke_with_args(call)
    }
}

fn unpacked(text: &DataType) -> &DataType {
    if let DataType::Dictionary(_, values) = text { values } else { text }
}
