//! Reaches the texts in arrays of lists, structs and maps.

use std::ops::Range;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, StringBuilder, UInt32Array, make_array};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use itertools::Itertools;

use crate::simple::cast;

/// The texts in these rows, which may hold lists.
pub(super) fn texts_in(values: &ArrayRef, rows: Range<usize>) -> Vec<&str> {
    texts_at(&[], values, rows)
}

/// The same for those to which the path leads, through structs and the entries of maps.
pub(super) fn texts_at<'a>(path: &[String], values: &'a dyn Array, rows: Range<usize>) -> Vec<&'a str> {
    let in_row = |row: usize| match values.data_type() {
        DataType::Utf8 => vec![values.as_string::<i32>().value(row)],
        DataType::LargeUtf8 => vec![values.as_string::<i64>().value(row)],
        DataType::Utf8View => vec![values.as_string_view().value(row)],
        DataType::List(_) => {
            let lists = values.as_list::<i32>();
            texts_at(path, lists.values(), lists.offsets()[row] as usize..lists.offsets()[row + 1] as usize)
        }
        DataType::Map(..) => {
            let maps = values.as_map();
            texts_at(path, maps.entries(), maps.offsets()[row] as usize..maps.offsets()[row + 1] as usize)
        }
        DataType::Struct(_) if let Some(field) = path.first().and_then(|it| values.as_struct().column_by_name(it)) => {
            texts_at(&path[1..], field, row..row + 1)
        }
        _ => Vec::new(),
    };
    rows.filter(|&row| values.is_valid(row)).flat_map(in_row).collect()
}

/// Replaces each text, in lists too, by what `write` writes, or by NULL if it returns false. Each different text is read once.
pub(super) fn map_texts(values: &ArrayRef, write: &Write) -> Result<ArrayRef> {
    map_texts_at(&[], values, write)
}

type Write<'a> = dyn Fn(&str, &mut String) -> Result<bool> + 'a;

/// The same for those to which the path leads.
pub(super) fn map_texts_at(path: &[String], values: &ArrayRef, write: &Write) -> Result<ArrayRef> {
    if values.data_type().is_nested() {
        let (at, path) = match (values.data_type(), path) {
            (DataType::Struct(fields), [name, rest @ ..]) if let Some((at, _)) = fields.find(name) => (at, rest),
            (DataType::Struct(_), _) => return Ok(values.clone()),
            _ => (0, path),
        };
        let whole = values.to_data();
        let mut parts = whole.child_data().to_vec();
        parts[at] = map_texts_at(path, &make_array(parts[at].clone()), write)?.to_data();
        return Ok(make_array(whole.into_builder().child_data(parts).build()?));
    }
    let texts = cast(values, &DataType::Utf8)?;
    let (mut known, mut keys, mut key) = (datafusion::common::HashMap::new(), StringBuilder::new(), String::new());
    let mut place_of = |text| -> Result<u32> {
        let next = known.len() as u32;
        let place = *known.entry(text).or_insert(next);
        if place == next {
            key.clear();
            keys.append_option(write(text, &mut key)?.then_some(&key));
        }
        Ok(place)
    };
    let places: UInt32Array =
        texts.as_string::<i32>().iter().map(|it| it.map(&mut place_of).transpose()).try_collect()?;
    cast(&take(&keys.finish(), &places, None)?, values.data_type())
}
