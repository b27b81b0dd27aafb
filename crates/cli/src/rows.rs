//! The formats in which rows are printed. What is printed reads back as the same value.

use std::collections::HashSet;
use std::io::Write;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::timezone::Tz;
use arrow::array::{Array, AsArray, RecordBatch, RecordBatchOptions, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Int64Type, Schema, SchemaRef, TimeUnit, TimestampSecondType};
use arrow::error::ArrowError;
use arrow::json;
use arrow::json::writer::{NullableEncoder, make_encoder};
use arrow::temporal_conversions::as_datetime_with_timezone;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use arrow::util::pretty::pretty_format_batches_with_options;

use crate::csv;

/// A table's columns are sized from its rows, so a long result is printed as several tables.
const ROWS_PER_TABLE: usize = 10_000;

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum Format {
    #[default]
    Table,
    Csv,
    /// One object a line
    Json,
    /// An Arrow IPC stream
    Arrow,
}

/// A batch on its way to the [`Printer`].
pub enum Rendered {
    Text(Vec<u8>),
    Batch(RecordBatch),
}

impl Format {
    /// Does all that needs no other batch, so that many threads can share the work.
    pub fn render(self, batch: RecordBatch) -> Result<Rendered> {
        batch.columns().iter().try_for_each(|column| check_offsets(column))?;
        Ok(match self {
            Self::Csv => Rendered::Text(csv::lines(&batch)?),
            Self::Json => Rendered::Text(json_lines(&batch)?),
            Self::Table | Self::Arrow => Rendered::Batch(batch),
        })
    }
}

pub enum Printer {
    Table { waiting: Vec<RecordBatch>, rows: usize },
    Text,
}

impl Printer {
    pub fn new(format: Format, schema: SchemaRef) -> Result<Self> {
        Ok(match format {
            // An empty batch brings out the header, even if no rows follow.
            Format::Table => Self::Table { waiting: vec![RecordBatch::new_empty(schema)], rows: 0 },
            Format::Csv => {
                let mut header = Vec::new();
                for field in schema.fields() {
                    header.extend((!header.is_empty()).then_some(b','));
                    csv::write_text(field.name(), &mut header);
                }
                header.push(b'\n');
                std::io::stdout().write_all(&header)?;
                Self::Text
            }
            Format::Json => Self::Text,
            Format::Arrow => unreachable!("its parts are passed on without being decoded"),
        })
    }

    pub fn print(&mut self, rendered: Rendered) -> Result<()> {
        match (self, rendered) {
            (_, Rendered::Text(lines)) => std::io::stdout().write_all(&lines)?,
            (Self::Table { waiting, rows }, Rendered::Batch(batch)) => {
                if *rows >= ROWS_PER_TABLE {
                    print_table(&std::mem::take(waiting))?;
                    *rows = 0;
                }
                *rows += batch.num_rows();
                waiting.push(batch);
            }
            (Self::Text, Rendered::Batch(_)) => unreachable!("its formats render text"),
        }
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        match self {
            Self::Table { waiting, .. } => print_table(&waiting)?,
            Self::Text => {}
        }
        Ok(())
    }
}

fn json_lines(batch: &RecordBatch) -> Result<Vec<u8>> {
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

/// A value that cannot be written must be an error, and not have the error's text in its place.
pub const AS_TEXT: FormatOptions = FormatOptions::new().with_null("NULL").with_display_error(false);

fn check_can_be_written(values: &dyn Array) -> Result<(), ArrowError> {
    let formatter = ArrayFormatter::try_new(values, &AS_TEXT)?;
    (0..values.len()).try_for_each(|row| formatter.value(row).try_to_string().map(drop))
}

/// Arrow writes a zone's offset in whole minutes. Until 1972 some had seconds too, and the text would be another instant.
fn check_offsets(values: &dyn Array) -> Result<()> {
    let DataType::Timestamp(unit, Some(name)) = values.data_type() else {
        let children = if values.data_type().is_nested() { values.to_data().child_data().to_vec() } else { Vec::new() };
        return children.into_iter().try_for_each(|child| check_offsets(&make_array(child)));
    };
    if &**name == "UTC" {
        return Ok(());
    }
    let (zone, numbers): (Tz, _) = (name.parse()?, cast(values, &DataType::Int64)?);
    for number in numbers.as_primitive::<Int64Type>().iter().flatten() {
        let time = as_datetime_with_timezone::<TimestampSecondType>(number.div_euclid(per_second(*unit)), zone);
        let is_exact = time.is_none_or(|time| (time.naive_local() - time.naive_utc()).num_seconds() % 60 == 0);
        ensure!(is_exact, "an old time in {name} cannot be written exactly: cast it to TIMESTAMPTZ, which is in UTC");
    }
    Ok(())
}

pub fn per_second(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    }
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

fn print_table(batches: &[RecordBatch]) -> Result<()> {
    // Arrow's table would panic at such a value.
    batches.iter().flat_map(RecordBatch::columns).try_for_each(|column| check_can_be_written(column))?;
    let table = pretty_format_batches_with_options(batches, &AS_TEXT)?;
    Ok(writeln!(std::io::stdout(), "{table}")?)
}
