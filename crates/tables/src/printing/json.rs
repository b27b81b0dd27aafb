//! Rows as JSON, one object a line.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{Array, AsArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::json;
use arrow::json::writer::{NullableEncoder, make_encoder};
use arrow::util::display::ArrayFormatter;

use super::{AS_TEXT, check_can_be_written};

pub fn lines(batch: &RecordBatch) -> Result<Vec<u8>> {
    let writer = json::WriterBuilder::new().with_encoder_factory(Arc::new(ExactJson));
    let mut writer: json::LineDelimitedWriter<_> = writer.with_explicit_nulls(true).build(Vec::new());
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    let schema = with_distinct_names(batch.schema_ref());
    writer.write(&RecordBatch::try_new_with_options(schema, batch.columns().to_vec(), &options)?)?;
    Ok(writer.into_inner())
}

/// Readers of JSON keep only one value of a key, so a name that is repeated gets its column's number, as in `id_3`.
fn with_distinct_names(schema: &Schema) -> SchemaRef {
    let mut names = HashSet::new();
    let rename = |(field, number): (&FieldRef, usize)| {
        let mut name = field.name().clone();
        while name != *field.name() && schema.fields().find(&name).is_some() || !names.insert(name.clone()) {
            name = format!("{name}_{number}");
        }
        field.as_ref().clone().with_name(name).with_nullable(true)
    };
    Arc::new(Schema::new(schema.fields().iter().zip(1..).map(rename).collect::<Vec<_>>()))
}

/// Arrow's JSON writer puts null for NaN and the infinities, and an error's text for a time that it cannot write.
#[derive(Debug)]
struct ExactJson;

impl json::EncoderFactory for ExactJson {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a json::EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        if array.data_type().is_temporal() {
            check_can_be_written(array)?;
        } else if array.data_type().is_floating() {
            let floats = JsonFloats(ArrayFormatter::try_new(array, &AS_TEXT)?);
            return Ok(Some(NullableEncoder::new(Box::new(floats), array.nulls().cloned())));
        } else if let Some(maps) = array.as_map_opt().filter(|maps| !maps.key_type().is_string()) {
            check_can_be_written(maps.keys())?;
            let keys = ArrayFormatter::try_new(maps.keys(), &AS_TEXT.with_quoted_strings(maps.key_type().is_nested()))?;
            let maps =
                JsonMaps { ends: maps.value_offsets(), keys, values: make_encoder(field, maps.values(), options)? };
            return Ok(Some(NullableEncoder::new(Box::new(maps), array.nulls().cloned())));
        }
        Ok(None)
    }
}

/// JSON's keys are text, so others are written as text. Arrow refuses them.
struct JsonMaps<'a> {
    ends: &'a [i32],
    keys: ArrayFormatter<'a>,
    values: NullableEncoder<'a>,
}

impl json::Encoder for JsonMaps<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        let entries = self.ends[row] as usize..self.ends[row + 1] as usize;
        out.push(b'{');
        for entry in entries.clone() {
            out.extend((entry > entries.start).then_some(b','));
            out.extend(format!("{}:", serde_json::Value::from(self.keys.value(entry).to_string())).bytes());
            match self.values.is_null(entry) {
                true => out.extend_from_slice(b"null"),
                false => self.values.encode(entry, out),
            }
        }
        out.push(b'}');
    }
}

/// JSON has no number for NaN or an infinity, so those are text.
struct JsonFloats<'a>(ArrayFormatter<'a>);

impl json::Encoder for JsonFloats<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        let number = self.0.value(row).to_string();
        let written = match number.as_str() {
            "NaN" => "\"NaN\"",
            "inf" => "\"Infinity\"",
            "-inf" => "\"-Infinity\"",
            finite => finite,
        };
        out.extend_from_slice(written.as_bytes());
    }
}
