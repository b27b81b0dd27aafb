//! Refuses a write that would remove rows because its input has none, if that input may be a failed download.
//!
//! Sound files can have the same bytes, so any query may read them, and so may a write that loses nothing by it.

use itertools::Itertools;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parquet::file::metadata::ParquetMetaDataReader;
use reweave_delta::commit::Rules;
use reweave_storage::{Access, Stores, is_transient};

use super::export::{Export, shown_output};
use super::options::Mode;
use super::{Destination, Run, header};
use crate::delta::Log;
use crate::listing::{enclosing_stream, is_named_as_flag};
use crate::text::failed_download;
use crate::types::find;
use crate::{Error, File, Format, Layout, Result};

/// A larger exported file is taken to have rows.
const LONGEST_EMPTY_EXPORT_BYTES: u64 = 256 << 10;

impl Layout {
    /// Parquet files are not, since they fail any query then.
    pub fn may_be_failed_download(&self) -> bool {
        matches!(self.format, Format::Csv | Format::Json) && !self.options.may_be_empty
    }
}

impl Destination {
    /// Whether old rows go, whatever rows the query gives.
    pub fn overwrites(&self) -> bool {
        self.options.mode == Mode::Overwrite
    }

    /// Whether old rows go from the partitions for which the query gives rows.
    pub fn overwrites_partitions(&self) -> bool {
        self.options.mode == Mode::OverwritePartitions
    }

    /// The `files` are all that some scan reads, and stored rows may go if they have none.
    pub async fn refuse_failed_download(&self, layout: &Layout, files: &[&File], stores: &Stores) -> Result<()> {
        let is_flag = |it: Path| is_named_as_flag(&it) && !layout.location.ends_with(it.filename().unwrap_or_default());
        let mut suspect = None;
        for file in files {
            if file.size > 0 || !Path::from_url_path(file.url.path()).is_ok_and(is_flag) {
                let Some(sign) = failed_download(file, layout, stores).await? else { return Ok(()) };
                suspect = suspect.filter(|_| file.size == 0).or(Some((file, sign)));
            }
        }
        let Some((file, sign)) = suspect else { return Ok(()) };
        // Only a message in JSON is read as a row, and so has a partition to replace.
        if self.overwrites_partitions() && (file.size == 0 || layout.format != Format::Json) {
            return Ok(());
        }
        // Nothing vouches for an inferred header but the query's use of its names, or a table that has them already.
        let inferred_header = (file.size > 0 && layout.options.is_inferred).then_some(layout);
        if file.size == 0 && has_receipt(file, stores).await? || !self.has_rows_to_lose(inferred_header, stores).await?
        {
            return Ok(());
        }
        let remedy = "if it is meant to be so, declare its table with OPTIONS ('may_be_empty' 'true')";
        Err(Error::about(
            &file.url,
            format!("{sign}, as after a failed download, and stored rows would be lost: {remedy}"),
        ))
    }

    /// With an `inferred_header`, they count only if all its names would become new columns of the table.
    async fn has_rows_to_lose(&self, inferred_header: Option<&Layout>, stores: &Stores) -> Result<bool> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        if let Run::Export(_, export) = self.run {
            let output = Path::parse(shown_output(&format!("/{}", log.root))).map_err(|error| log.explain(error))?;
            let may_replace = export.is_one_file && inferred_header.is_none();
            return Ok(may_replace && has_exported_rows(&log, &output, export).await?);
        }
        let Some(table) = log.load(None).await? else { return Ok(false) };
        let refuse = |problem: String| Error::about(&self.location, problem);
        let old = header::schema(&table.header).map_err(refuse)?;
        let is_new = |name: &str| find(self.schema.fields(), name).is_some() && find(old.fields(), name).is_none();
        if inferred_header.is_some_and(|it| !it.stored_columns().all(|at| is_new(it.schema.field(at).name()))) {
            return Ok(false);
        }
        let live = log.files(&table).await?;
        Ok(match self.overwrites() {
            true => self.replaces(&live.iter().collect_vec(), &[]).map_err(refuse)?.count_set_bits() > 0,
            false => !live.is_empty(),
        })
    }
}

async fn has_exported_rows(log: &Log, output: &Path, export: Export) -> Result<bool> {
    let size = log.head(output).await?.map_or(0, |old| old.size);
    if size == 0 || size > LONGEST_EMPTY_EXPORT_BYTES {
        return Ok(size > 0);
    }
    let bytes = async { log.store.get(output).await?.bytes().await }.await.map_err(|error| log.explain(error))?;
    Ok(match export.format {
        Format::Parquet => {
            !ParquetMetaDataReader::new().parse_and_finish(&bytes).is_ok_and(|it| it.file_metadata().num_rows() == 0)
        }
        _ => !export.has_header || bytes[..bytes.len().saturating_sub(1)].contains(&b'\n'),
    })
}

/// Whether a writer has said that it finished the file's folder, or the table of which that is a partition.
async fn has_receipt(file: &File, stores: &Stores) -> Result<bool> {
    let (store, path) = stores.open(&file.url, Access::Internal)?;
    let folders = std::iter::successors(path.parent(), |it| it.parent().filter(|_| it.as_ref().contains('=')));
    for folder in folders.collect_vec() {
        match store.head(&folder.join("_SUCCESS")).await {
            Ok(_) => return Ok(true),
            Err(error) if is_transient(&error) => return Err(Error::caused(&file.url, &error)),
            Err(_) => {}
        }
    }
    Ok(enclosing_stream(&file.url, stores).await?.is_some())
}
