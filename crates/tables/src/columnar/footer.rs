//! A Parquet file's footer: its row groups, and its columns in types that hold their values exactly.
//!
//! The coordinator reads footers too, so each is weighed before the library parses it.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Fields, IntervalUnit, TimeUnit};
use bytes::Bytes;
use bytesize::ByteSize;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parquet::arrow::async_reader::MetadataFetch;
use parquet::arrow::{FieldLevels, ProjectionMask, parquet_to_arrow_field_levels, parquet_to_arrow_schema};
use parquet::basic::{ConvertedType, Type as Physical};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData, ParquetMetaDataReader};
use parquet::schema::types::{ColumnDescPtr, SchemaDescPtr, SchemaDescriptor, Type, TypePtr};

use super::compact::{self, BYTES, INTEGER, LIST, STRUCT};
use super::expansion::value_bytes;
use crate::Error;
use crate::delta::ColumnMapping;
use crate::fetch::Source;

/// Most footers fit in this, and so do small files.
const TAIL_BYTES: u64 = 64 << 10;
/// The footer's length, and `PAR1`.
const ENDING_BYTES: usize = 8;
/// About how many times larger a footer is once parsed.
const GROWTH: usize = 8;
/// About what is kept for each element of the schema, and for each name in a column's path.
const ELEMENT_BYTES: usize = 1024;
const NAME_BYTES: usize = 48;
/// The library, and much after it, would overflow the stack. A list counts twice.
const DEEPEST_COLUMN: usize = 128;

/// A file, and its last bytes.
#[derive(Clone)]
pub(super) struct Tail {
    pub source: Source,
    bytes: Bytes,
}

impl Tail {
    /// The request is made at once.
    pub fn request(source: Source) -> impl Future<Output = crate::Result<Tail>> {
        let size = source.file.size;
        source.fetch(size.saturating_sub(TAIL_BYTES)..size).map_ok(|bytes| Tail { source, bytes })
    }

    /// About what parsing the footer takes, going by its length alone.
    pub fn parsed_bytes(&self) -> usize {
        self.footer_bytes().unwrap_or(0) * GROWTH
    }

    fn footer_bytes(&self) -> Option<usize> {
        let (length, magic) = self.bytes.last_chunk::<ENDING_BYTES>()?.split_first_chunk()?;
        let length = u32::from_le_bytes(*length) as usize;
        (magic == b"PAR1" && (length + ENDING_BYTES) as u64 <= self.source.file.size).then_some(length)
    }

    pub fn fetch(&self, range: Range<u64>) -> BoxFuture<'static, Result<Bytes>> {
        let start = self.source.file.size - self.bytes.len() as u64;
        if start <= range.start && range.start <= range.end && range.end <= self.source.file.size {
            let bytes = self.bytes.slice((range.start - start) as usize..(range.end - start) as usize);
            return std::future::ready(Ok(bytes)).boxed();
        }
        self.source.fetch(range).map_err(|error| ParquetError::External(Box::new(error))).boxed()
    }
}

/// Fetches what would take at most `room` once parsed.
struct Within<'a> {
    tail: &'a Tail,
    room: usize,
}

impl Within<'_> {
    fn check(&self, bytes: usize) -> Result<()> {
        if bytes <= self.room {
            return Ok(());
        }
        let (bytes, room) = (ByteSize(bytes as u64), ByteSize(self.room as u64));
        let problem = format!(
            "its footer needs about {bytes} once parsed, and there is room for {room}; \
             write the rows as several files, or in larger row groups"
        );
        Err(ParquetError::External(Box::new(Error::about(&self.tail.source.file.url, problem))))
    }
}

impl MetadataFetch for Within<'_> {
    fn fetch(&mut self, range: Range<u64>) -> BoxFuture<'_, Result<Bytes>> {
        match self.check((range.end.saturating_sub(range.start) as usize).saturating_mul(GROWTH)) {
            Ok(()) => self.tail.fetch(range),
            Err(error) => std::future::ready(Err(error)).boxed(),
        }
    }
}

pub(super) struct Footer {
    pub metadata: ParquetMetaData,
    pub fields: Fields,
    /// The schema as the library is to decode it, which knows nothing of a table's column mapping.
    decoded_as: SchemaDescPtr,
    decoded_fields: Fields,
}

impl Footer {
    /// With `page_offsets`, part of a row group can be read without fetching all of it.
    pub async fn read(tail: &Tail, page_offsets: bool, room: usize) -> Result<Footer> {
        let corrupt = |problem: &str| ParquetError::General(problem.into());
        let length = tail.footer_bytes().ok_or_else(|| corrupt("it does not end in a footer, or is encrypted"))?;
        let (mut within, end) = (Within { tail, room }, tail.source.file.size - ENDING_BYTES as u64);
        let bytes = within.fetch(end - length as u64..end).await?;
        let schema_bytes = weigh_schema(&bytes).ok_or_else(|| corrupt("its footer is corrupt, or nests too deeply"))?;
        within.check(length * GROWTH + schema_bytes)?;

        let policy = if page_offsets { PageIndexPolicy::Optional } else { PageIndexPolicy::Skip };
        let metadata = ParquetMetaDataReader::decode_metadata(&bytes)?;
        let mut reader = ParquetMetaDataReader::new_with_metadata(metadata).with_offset_index_policy(policy);
        reader.load_page_index(within).await?;
        let metadata = reader.finish()?;

        let schema = metadata.file_metadata().schema_descr_ptr();
        let mut leaves = schema.columns().iter();
        let fields: Fields =
            parquet_to_arrow_schema(&schema, None)?.fields().iter().map(|it| exact(it, &mut leaves)).collect();
        let decoded_as = match schema.columns().iter().any(|leaf| leaf.converted_type() == ConvertedType::INTERVAL) {
            true => Arc::new(SchemaDescriptor::new(with_intervals_as_bytes(&schema.root_schema_ptr())?)),
            false => schema.clone(),
        };
        Ok(Footer { metadata, decoded_fields: fields.clone(), fields, decoded_as })
    }

    /// Gives the fields the names that their table knows them by.
    pub fn mapped_by(self, mapping: Option<&ColumnMapping>) -> Result<Footer> {
        let Some(mapping) = mapping else { return Ok(self) };
        Ok(Footer { fields: mapping.logical_fields(&self.fields).map_err(ParquetError::General)?, ..self })
    }

    pub fn schema(&self) -> &SchemaDescriptor {
        self.metadata.file_metadata().schema_descr()
    }

    /// What the library needs to decode these columns.
    pub fn levels(&self, roots: &[usize]) -> Result<FieldLevels> {
        let mask = ProjectionMask::roots(&self.decoded_as, roots.iter().copied());
        parquet_to_arrow_field_levels(&self.decoded_as, mask, Some(&self.decoded_fields))
    }

    /// About how large each column is when decoded.
    pub fn arrow_bytes(&self) -> Vec<f64> {
        let mut bytes = vec![0.0; self.fields.len()];
        for (leaf, chunk) in self.metadata.row_groups().iter().flat_map(|group| group.columns().iter().enumerate()) {
            let (root, values) = (self.schema().get_column_root_idx(leaf), chunk.num_values() as f64);
            let width = self.fields.get(root).and_then(|field| field.data_type().primitive_width());
            let Some(bytes) = bytes.get_mut(root) else { continue };
            *bytes += match (width, chunk.unencoded_byte_array_data_bytes()) {
                (Some(width), _) => values * width as f64,
                (None, Some(text)) => values * 4.0 + text as f64,
                (None, None) => (values * value_bytes(chunk.column_descr()).max(16) as f64)
                    .max(values * 4.0 + chunk.uncompressed_size() as f64),
            };
        }
        bytes
    }
}

/// What the library keeps for the schema, in which every column has a copy of all the names above it.
fn weigh_schema(mut footer: &[u8]) -> Option<usize> {
    const SCHEMA: i16 = 2;
    const NAME: i16 = 4;
    const CHILDREN: i16 = 5;
    let mut total = 0;
    compact::fields(&mut footer, |number, kind, bytes| {
        if number != SCHEMA {
            return compact::skip(kind, bytes, 0);
        }
        let (elements, _) = compact::list(bytes).filter(|&(_, item)| (kind, item) == (LIST, STRUCT))?;
        // For each group that is open, the children still to come and the bytes of its path.
        let mut groups: Vec<(i64, usize)> = Vec::new();
        for _ in 0..elements {
            let (mut children, mut path) = (0, groups.last().map_or(0, |(_, path)| *path) + NAME_BYTES);
            compact::fields(bytes, |number, kind, bytes| {
                match (number, kind) {
                    (NAME, BYTES) => path += compact::unsigned(&mut &**bytes)? as u32 as usize,
                    (CHILDREN, INTEGER) => children = (compact::signed(&mut &**bytes)? as i32).into(),
                    (NAME | CHILDREN, _) => return None,
                    _ => {}
                }
                compact::skip(kind, bytes, 0)
            })?;
            total += ELEMENT_BYTES + path;
            groups.last_mut().into_iter().for_each(|(siblings, _)| *siblings -= 1);
            groups.push((children, path));
            while groups.pop_if(|(children, _)| *children <= 0).is_some() {}
            (groups.len() <= DEEPEST_COLUMN).then_some(())?;
        }
        Some(())
    })?;
    Some(total)
}

/// The library would read Spark's timestamps as nanoseconds, in which the year 9999 silently wraps around, and intervals
/// without their months.
fn exact<'a>(field: &FieldRef, leaves: &mut impl Iterator<Item = &'a ColumnDescPtr>) -> FieldRef {
    let data_type = match field.data_type() {
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(|field| exact(field, leaves)).collect()),
        DataType::List(item) => DataType::List(exact(item, leaves)),
        DataType::Map(entries, is_sorted) => DataType::Map(exact(entries, leaves), *is_sorted),
        other => match (other, leaves.next().map(|leaf| leaf.physical_type())) {
            (DataType::Timestamp(..), Some(Physical::INT96)) => DataType::Timestamp(TimeUnit::Microsecond, None),
            (DataType::Interval(_), _) => DataType::Interval(IntervalUnit::MonthDayNano),
            _ => return field.clone(),
        },
    };
    Arc::new((**field).clone().with_data_type(data_type))
}

/// It cannot decode a whole interval at all, so [`adapt`](crate::types::adapt) is given the bytes.
fn with_intervals_as_bytes(node: &TypePtr) -> Result<TypePtr> {
    let info = node.get_basic_info();
    let node = match &**node {
        Type::GroupType { basic_info, fields } => Type::GroupType {
            basic_info: basic_info.clone(),
            fields: fields.iter().map(with_intervals_as_bytes).collect::<Result<_>>()?,
        },
        &Type::PrimitiveType { physical_type, type_length, .. } if info.converted_type() == ConvertedType::INTERVAL => {
            let bytes = Type::primitive_type_builder(node.name(), physical_type).with_length(type_length);
            bytes.with_repetition(info.repetition()).build()?
        }
        _ => return Ok(node.clone()),
    };
    Ok(Arc::new(node))
}
