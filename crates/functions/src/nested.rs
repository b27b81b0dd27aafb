//! Functions of structs, lists and maps.

use std::sync::Arc;

use datafusion::arrow::array::{Array, AsArray, StructArray, UInt32Array};
use datafusion::arrow::compute::{SortOptions, is_null, nullif, take};
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::row::{RowConverter, SortField};

use crate::numbers::canonical;
use crate::simple::{Body::Arrays, Naming, Simple, as_first};

/// Returns the same values, laid out so that a NULL struct has NULL fields, and a NULL list or map has no items.
pub const WITHOUT_HIDDEN_VALUES: Simple = Simple {
    name: "without_hidden_values",
    naming: Naming::Argument,
    result: as_first,
    body: Arrays(|arguments, _| {
        let values = &arguments[0];
        let Some(nulls) = values.nulls().filter(|nulls| nulls.null_count() > 0) else { return Ok(values.clone()) };
        let Some(structs) = values.as_struct_opt() else {
            let rows = UInt32Array::new((0..values.len() as u32).collect(), Some(nulls.clone()));
            return Ok(take(values, &rows, None)?);
        };
        let hidden = is_null(values)?;
        let fields = structs.columns().iter().map(|field| nullif(field, &hidden)).collect::<Result<_, _>>()?;
        Ok(Arc::new(StructArray::try_new_with_length(
            structs.fields().clone(),
            fields,
            Some(nulls.clone()),
            values.len(),
        )?))
    }),
};

/// Bytes that sort as the value does, with a NULL inside it larger than any value. A NULL itself stays NULL.
pub const SORT_KEY: Simple = Simple {
    name: "sort_key",
    naming: Naming::Argument,
    result: |_| Some(DataType::Binary),
    body: Arrays(|values, _| {
        let nulls_last = SortOptions { descending: false, nulls_first: false };
        let converter =
            RowConverter::new(vec![SortField::new_with_options(values[0].data_type().clone(), nulls_last)])?;
        Ok(nullif(&converter.convert_columns(&[canonical(&values[0])?])?.try_into_binary()?, &is_null(&values[0])?)?)
    }),
};
