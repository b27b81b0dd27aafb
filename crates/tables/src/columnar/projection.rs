//! Some of a table's columns, as one Parquet file has them.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, FixedSizeBinaryArray, RecordBatch};
use arrow::datatypes::{DataType, FieldRef};

use super::footer::{Footer, with_leaf_types};
use super::row_group::RowGroup;
use super::{explain, null_bytes};
use crate::column_mapping::with_names_of;
use crate::encoded::is_encoded;
use crate::partitions::stand_in;
use crate::scan::Decoded;
use crate::types::{UUID, adapt, belies_guess, find_stored, has_infinite_time, plain};
use crate::{Error, File, Result, Scan};

pub(super) struct Projection {
    scan: Arc<Scan>,
    file: Arc<File>,
    footer: Arc<Footer>,
    /// Each column's index in the table, and in the file if it is there.
    places: Vec<(usize, Option<usize>)>,
    /// The file's columns that are read, in order.
    roots: Vec<usize>,
    /// About what a row takes once decoded.
    pub row_bytes: usize,
}

impl Projection {
    /// Partition columns among `columns` are left out.
    pub fn new(scan: Arc<Scan>, file: Arc<File>, footer: Arc<Footer>, columns: &[usize]) -> Self {
        let wanted = scan.layout.stored_columns().filter(|column| columns.contains(column));
        let fields = scan.layout.schema.fields();
        let places: Vec<_> =
            wanted.map(|column| (column, find_stored(&footer.fields, fields, fields[column].name()))).collect();
        let mut roots: Vec<usize> = places.iter().filter_map(|(_, root)| *root).collect();
        roots.sort_unstable();
        roots.dedup();

        let (rows, arrow_bytes) = (footer.metadata.file_metadata().num_rows().max(1) as f64, footer.arrow_bytes());
        let bytes_in_row = |&(column, root): &(usize, Option<usize>)| {
            root.map_or_else(|| null_bytes(scan.layout.schema.field(column)), |root| arrow_bytes[root] / rows)
        };
        let row_bytes = places.iter().map(bytes_in_row).sum::<f64>() as usize;
        Self { scan, file, footer, places, roots, row_bytes }
    }

    pub fn row_group(&self, index: usize, rows: Range<usize>) -> RowGroup {
        let (scan, footer, roots) = (self.scan.clone(), self.footer.clone(), self.roots.clone());
        RowGroup { scan, footer, index, rows, roots, row_bytes: self.row_bytes }
    }

    /// Brings a batch of one of its row groups to the table's types.
    pub fn decode(&self, batch: parquet::errors::Result<RecordBatch>) -> Result<Decoded> {
        let (batch, layout) = (batch.map_err(|error| explain(&self.file, error))?, &self.scan.layout);
        let mapped_field = |at: usize| layout.column_mapping.as_ref().map(|_| &*self.footer.fields[self.roots[at]]);
        let mut columns = vec![None; layout.schema.fields().len()];
        for &(column, root) in &self.places {
            let field = layout.schema.field(column);
            let untyped = layout.options.untyped.iter().find(|it| it.name() == field.name());
            columns[column] = Some(match root.and_then(|root| self.roots.binary_search(&root).ok()) {
                None => stand_in(layout, &self.file, column, batch.num_rows())
                    .map_err(|error| Error::about(&self.file.url, format!("column {}: {error}", field.name())))?,
                Some(at)
                    if untyped.is_some_and(|it| belies_guess(batch.column(at), it.data_type(), field.data_type())) =>
                {
                    let (name, stored, guessed) =
                        (field.name(), plain(batch.column(at).data_type()), field.data_type());
                    let problem = format!("is {stored} here, but the sampled files have only NULLs of {guessed}");
                    return Err(Error::about(&self.file.url, format!("column {name} {problem}: declare the columns")));
                }
                Some(at) if is_encoded(batch.column(at), field.data_type()) => batch.column(at).clone(),
                Some(at)
                    if self.makes_uuid_of_text(batch.column(at), self.roots[at], &layout.schema.fields()[column]) =>
                {
                    let problem =
                        "has 16 fixed bytes, which may be text or a UUID: declare it BYTEA, and cast or encode that";
                    return Err(Error::about(&self.file.url, format!("column {} {problem}", field.name())));
                }
                Some(at) if has_infinite_time(batch.column(at)) => {
                    let problem = "holds infinity, which Reweave's dates and times lack: write NULL or a far date";
                    return Err(Error::about(&self.file.url, format!("column {} {problem}", field.name())));
                }
                Some(at) => self
                    .footer
                    .julian
                    .rebase(self.roots[at], batch.column(at))
                    .and_then(|stored| with_names_of(&stored, mapped_field(at)))
                    .and_then(|stored| adapt(&stored, field.data_type(), layout.options.is_inferred))
                    .map_err(|error| {
                        Error::about(&self.file.url, format!("column {}: {}", field.name(), error.message()))
                    })?,
            });
        }
        Ok(Decoded { rows: batch.num_rows(), columns })
    }

    /// Not every writer marks its UUIDs, so any 16 bytes are read as one. But no standard UUID is all ASCII.
    fn makes_uuid_of_text(&self, values: &ArrayRef, root: usize, wanted: &FieldRef) -> bool {
        has_leaf(&self.footer.fields[root], &[UUID])
            && !has_leaf(wanted, &[UUID, DataType::Binary])
            && has_fixed_text(&values.to_data())
            && has_leaf(&self.footer.inferred_fields()[root], &[UUID])
    }
}

fn has_leaf(field: &FieldRef, types: &[DataType]) -> bool {
    with_leaf_types(field, &mut |leaf| types.contains(leaf).then_some(DataType::Null)) != *field
}

fn has_fixed_text(values: &ArrayData) -> bool {
    let is_text = |bytes: &[u8]| bytes[0] != 0 && bytes.iter().all(|byte| matches!(byte, 0 | b' '..=b'~'));
    match *values.data_type() == UUID {
        true => FixedSizeBinaryArray::from(values.clone()).iter().flatten().any(is_text),
        false => values.child_data().iter().any(has_fixed_text),
    }
}
