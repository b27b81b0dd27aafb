//! A pinned table as job logs of format 9 hold it, so that their jobs go on with the files that they had listed.
//!
//! That encoding names no field, so these must keep theirs, in this order.

use std::collections::BTreeMap;

use arrow::datatypes::SchemaRef;

use serde::Deserialize;
use url::Url;

use crate::column_mapping::ColumnMapping;
use crate::delta::PinnedVersion;
use crate::file::DeletionVector;
use crate::sample::Inferred;
use crate::text_options::Compression;
use crate::{Format, ValueRange};

#[derive(Deserialize)]
pub struct Table {
    schema: SchemaRef,
    location: String,
    format: Format,
    stored_schema: SchemaRef,
    not_null: Vec<usize>,
    partition_columns: Vec<usize>,
    repeated_columns: Vec<usize>,
    options: TextOptions,
    column_mapping: Option<ColumnMapping>,
    files: Vec<File>,
    column_weights: Vec<f64>,
    row_group_bytes: u64,
    value_ranges: BTreeMap<String, ValueRange>,
    delta_version: Option<PinnedVersion>,
    bounds: BTreeMap<String, [Vec<Option<String>>; 2]>,
    skipped_files: usize,
    notices: Vec<String>,
}

#[derive(Deserialize)]
struct TextOptions {
    compression: Option<Compression>,
    has_header: bool,
    is_header_certain: bool,
    is_inferred: bool,
    header: Vec<String>,
    duration_units: BTreeMap<String, String>,
    delimiter: u8,
    quote: u8,
    escape: Option<u8>,
    comment: Option<u8>,
    newlines_in_values: bool,
    forbids_newlines: bool,
    truncated_rows: bool,
    null_regex: Option<String>,
    inference_records: usize,
}

#[derive(Deserialize)]
struct File {
    url: Url,
    size: u64,
    version: Option<String>,
    checksum: Option<u64>,
    partition_values: Vec<Option<String>>,
    scan_bytes: u64,
    is_splittable: bool,
    deletion_vector: Option<Box<DeletionVector>>,
}

impl From<Table> for crate::Table {
    fn from(old: Table) -> Self {
        let Table { location, format, not_null, partition_columns, repeated_columns, column_mapping, .. } = old;
        let (schema, options) = (old.stored_schema, old.options.upgrade(format));
        let layout = crate::Layout {
            location,
            format,
            schema,
            not_null,
            partition_columns,
            repeated_columns,
            options,
            column_mapping,
        };
        let Table {
            schema,
            column_weights,
            row_group_bytes,
            value_ranges,
            delta_version,
            bounds,
            skipped_files,
            notices,
            ..
        } = old;
        let plain = Self::new(layout, old.files.into_iter().map(File::upgrade).collect(), &Inferred::default());
        Self {
            schema,
            column_weights,
            row_group_bytes,
            value_ranges,
            delta_version,
            bounds,
            skipped_files,
            notices,
            ..plain
        }
    }
}

impl TextOptions {
    fn upgrade(self, format: Format) -> crate::text_options::TextOptions {
        let Self { compression, is_inferred, header, duration_units, quote, escape, comment, .. } = self;
        let Self { newlines_in_values, forbids_newlines, truncated_rows, null_regex, inference_records, .. } = self;
        let is_csv = format == Format::Csv;
        crate::text_options::TextOptions {
            delimiter: is_csv.then_some(self.delimiter),
            has_header: (is_csv && (self.is_header_certain || !self.has_header)).then_some(self.has_header),
            compression,
            is_inferred,
            header,
            duration_units,
            quote,
            escape,
            comment,
            newlines_in_values,
            forbids_newlines,
            truncated_rows,
            null_regex,
            inference_records,
            ..crate::text_options::TextOptions::parse(format, &BTreeMap::new()).expect("no option is given")
        }
    }
}

impl File {
    fn upgrade(self) -> crate::File {
        let Self { url, size, version, checksum, partition_values, scan_bytes, is_splittable, deletion_vector } = self;
        crate::File {
            url,
            size,
            version,
            checksum,
            partition_values,
            scan_bytes,
            is_splittable,
            deletion_vector,
            is_truncated: false,
        }
    }
}
