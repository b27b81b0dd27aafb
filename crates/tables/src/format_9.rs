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
        let mut layout = crate::Layout {
            location,
            format,
            schema,
            not_null,
            partition_columns,
            repeated_columns,
            options,
            column_mapping,
        };
        let stored: Vec<_> = layout.stored_columns().map(|column| layout.schema.field(column).clone()).collect();
        // That release pinned any first line, and left the check to its tasks. Ours check only a line that is not pinned.
        let header = std::mem::take(&mut layout.options.header);
        if crate::text::is_header(&header, &layout.options, &stored) {
            layout.options.header = header;
        }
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

#[tokio::test]
async fn test_a_job_that_was_queued_before_the_upgrade_drops_no_row() {
    use arrow::datatypes::{DataType, Field, Schema};
    use futures::TryStreamExt;

    let stores = reweave_storage::Stores::new(&Default::default()).unwrap();
    let schema = SchemaRef::new(Schema::new(["id", "n"].map(|name| Field::new(name, DataType::Int32, true)).to_vec()));
    for (first_line, rows) in [("id,n", Some(1)), ("key,count", Some(1)), ("1,5", None)] {
        let (file, text) = (tempfile::NamedTempFile::new().unwrap(), format!("{first_line}\n2,7\n"));
        std::fs::write(&file, &text).unwrap();
        let old = serde_json::json!({
            "schema": schema, "stored_schema": schema, "location": "t", "format": Format::Csv,
            "not_null": [], "partition_columns": [], "repeated_columns": [], "column_weights": [1, 1], "row_group_bytes": 0,
            "value_ranges": {}, "bounds": {}, "skipped_files": 0, "notices": [],
            "options": {
                "header": first_line.split(',').collect::<Vec<_>>(), "has_header": true, "is_header_certain": false,
                "is_inferred": false, "duration_units": {}, "delimiter": b',', "quote": b'"', "inference_records": 1,
                "newlines_in_values": false, "forbids_newlines": false, "truncated_rows": false,
            },
            "files": [{
                "url": Url::from_file_path(file.path()).unwrap(), "size": text.len(),
                "partition_values": [], "scan_bytes": 1, "is_splittable": true,
            }],
        });
        let table = crate::Table::from(serde_json::from_value::<Table>(old).unwrap());
        let (scan, parts) =
            (crate::tests::How::default().scan_of(&table), vec![crate::FilePart::whole(&table.files[0])]);
        let batches = crate::read(scan, parts, stores.clone(), Default::default()).try_collect::<Vec<_>>().await;
        match rows {
            Some(rows) => assert_eq!(batches.unwrap()[0].num_rows(), rows),
            None => assert!(batches.unwrap_err().to_string().contains("looks like a row")),
        }
    }
}
