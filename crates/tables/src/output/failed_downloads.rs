//! Refuses a write that would remove rows because its input has none, if that input may be a failed download.
//!
//! Sound files can have the same bytes, so any query may read them, and so may a write that loses nothing by it.

use std::collections::HashSet;

use arrow::row::{RowConverter, SortField};
use itertools::Itertools;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaDataReader;
use reweave_delta::commit::Rules;
use reweave_storage::{Access, Stores, is_transient};

use super::condition::Condition;
use super::export::{Export, shown_output};
use super::options::Mode;
use super::{Destination, Run, header};
use crate::delta::Log;
use crate::listing::{enclosing_stream, is_named_as_flag};
use crate::text::{Sign, failed_download};
use crate::types::{find, letters};
use crate::{Error, File, Format, Layout, Result, partitions};

/// A larger exported file is taken to have rows.
const LONGEST_EMPTY_EXPORT_BYTES: u64 = 256 << 10;
const LONGEST_FOOTER_BYTES: u64 = 16 << 20;

/// The key of a refusal among the notes of the rows' columns. No column has this name.
const REFUSAL_NOTE: &str = "\0";

/// An input that may be a failed download.
pub struct Suspect {
    file: url::Url,
    sign: &'static str,
    /// A message in JSON is.
    pub is_read_as_row: bool,
}

impl Suspect {
    pub fn refusal(&self) -> Error {
        let remedy = "if it is meant to be so, declare its table with OPTIONS ('may_be_empty' 'true')";
        let problem = format!("{}, as after a failed download, and stored rows would be lost: {remedy}", self.sign);
        Error::about(&self.file, problem)
    }
}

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

    /// Whether the query reads the table that it writes.
    pub fn is_read(&self) -> bool {
        self.read_version.is_some()
    }

    pub fn exports_over(&self, file: &File) -> bool {
        matches!(self.run, Run::Export(_, export) if export.is_one_file)
            && shown_output(self.location.as_str().trim_end_matches('/')) == file.url.as_str()
    }

    /// The `files` are all that some scan reads. They are suspect only if there are stored rows to lose.
    /// If the statement fills the table's columns `by_position`, that has its text, and that of its views.
    pub async fn find_failed_download(
        &self,
        layout: &Layout,
        files: &[&File],
        by_position: Option<[&str; 2]>,
        stores: &Stores,
    ) -> Result<Option<Suspect>> {
        let is_flag = |it: Path| is_named_as_flag(&it) && !layout.location.ends_with(it.filename().unwrap_or_default());
        let mut suspect = None;
        for file in files {
            let Some(sign) = failed_download(file, layout, stores).await? else { return Ok(None) };
            if sign != Sign::Blank || !Path::from_url_path(file.url.path()).is_ok_and(is_flag) {
                suspect = suspect.filter(|_| sign == Sign::Blank).or(Some((file, sign)));
            }
        }
        let Some((file, sign)) = suspect else { return Ok(None) };
        // Nothing vouches for an inferred header but the query's use of its names, or an output that has them already.
        let names = layout.stored_columns().map(|at| layout.schema.field(at).name().as_str()).collect_vec();
        let inferred_header = (sign == Sign::Message && layout.options.is_inferred).then_some(&names[..]);
        let is_passed_on = |name: &&str| {
            find(self.schema.fields(), name).is_some()
                || by_position.is_some_and(|texts| !texts.iter().any(|text| has_words(text, name)))
        };
        if inferred_header.is_some_and(|names| !names.iter().all(is_passed_on))
            || sign == Sign::Blank && has_receipt(file, stores).await?
            || !self.has_rows_to_lose(inferred_header, stores).await?
        {
            return Ok(None);
        }
        let is_read_as_row = sign == Sign::Message && layout.format == Format::Json;
        let sign = match sign {
            Sign::Blank if file.size == 0 => "it has no bytes",
            Sign::Blank => "it has no text",
            Sign::Message => "its only line names none of the columns",
        };
        Ok(Some(Suspect { file: file.url.clone(), sign, is_read_as_row }))
    }

    /// Of an input's `files`, those whose partition values are also those of stored rows that the write singles out.
    ///
    /// A join or a subquery may narrow a scan to them only once the job runs, and the other files then vouch for nothing.
    pub async fn files_of_chosen_partitions<'a>(
        &self,
        layout: &Layout,
        files: &[&'a File],
        stores: &Stores,
    ) -> Result<Vec<&'a File>> {
        let everything = Condition::of_filters(&[], |_| false);
        let choices = match self.options.mode {
            Mode::Overwrite => self.replace_where.iter().collect_vec(),
            Mode::Statement(_) => self.read_partitions.iter().filter(|it| **it != everything).collect(),
            Mode::Append | Mode::OverwritePartitions => Vec::new(),
        };
        let names = layout.partition_columns.iter().map(|&at| layout.schema.field(at).name());
        let ours = |name: &String| self.partition_by.iter().position(|it| it.eq_ignore_ascii_case(name));
        let shared = names.enumerate().filter_map(|(theirs, name)| Some((ours(name)?, theirs))).collect_vec();
        if choices.is_empty() || shared.is_empty() {
            return Ok(Vec::new());
        }
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let Some(table) = log.load(None).await? else { return Ok(Vec::new()) };
        let live = log.files(&table).await?;
        // Folders whose values do not fit the table's types are not its partitions.
        let matching = || {
            let stored = self.partitions_of_live(&live.iter().collect_vec()).ok()?;
            let chosen: Vec<_> = choices.iter().map(|it| it.evaluate_partitions(&stored)).try_collect().ok()?;
            let stored = shared.iter().map(|&(ours, _)| stored.column(ours).clone()).collect_vec();
            let read = shared.iter().zip(&stored).map(|(&(_, theirs), stored)| {
                partitions::parse(files.iter().map(|file| &file.partition_values[theirs]), stored.data_type())
            });
            let read: Vec<_> = read.try_collect().ok()?;
            let keys =
                RowConverter::new(stored.iter().map(|it| SortField::new(it.data_type().clone())).collect()).ok()?;
            let (stored, read) = (keys.convert_columns(&stored).ok()?, keys.convert_columns(&read).ok()?);
            let chosen: HashSet<_> = chosen.iter().flat_map(|it| it.set_indices()).map(|at| stored.row(at)).collect();
            Some(files.iter().zip(&read).filter(|(_, key)| chosen.contains(key)).map(|(&file, _)| file).collect())
        };
        Ok(matching().unwrap_or_default())
    }

    /// Has the commit fail if it would replace a partition, since only then is that known.
    pub fn forbid_replacing(&mut self, suspect: &Suspect) {
        let mut notes = header::notes_of(&self.schema);
        notes.insert(REFUSAL_NOTE.into(), suspect.refusal().to_string());
        self.schema = header::with_notes((*self.schema).clone(), &notes).into();
    }

    pub(super) fn refusal_to_replace(&self) -> Option<String> {
        header::notes_of(&self.schema).remove(REFUSAL_NOTE)
    }

    /// With an `inferred_header`, they count only if the old output has none of its names.
    async fn has_rows_to_lose(&self, inferred_header: Option<&[&str]>, stores: &Stores) -> Result<bool> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        if let Run::Export(_, export) = self.run {
            let output = Path::parse(shown_output(&format!("/{}", log.root))).map_err(|error| log.explain(error))?;
            let has_rows = export.is_one_file && has_exported_rows(&log, &output, export).await?;
            let Some(names) = inferred_header.filter(|_| has_rows) else { return Ok(has_rows) };
            let old = exported_names(&log, &output, export).await.map_err(|error| log.explain(error))?;
            return Ok(old.is_some_and(|old| !names.iter().any(|name| has_words(&old, name))));
        }
        let Some(table) = log.load(None).await? else { return Ok(false) };
        let refuse = |problem: String| Error::about(&self.location, problem);
        let old = header::schema(&table.header).map_err(refuse)?;
        let is_old = |name: &&str| old.fields().iter().any(|it| letters(it.name()) == letters(name));
        if inferred_header.is_some_and(|names| names.iter().any(is_old)) {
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

/// A text that has the names of an exported file's columns, if the file has those.
async fn exported_names(log: &Log, output: &Path, export: Export) -> object_store::Result<Option<String>> {
    let size = log.store.head(output).await?.size;
    let mut length = size.min(LONGEST_EMPTY_EXPORT_BYTES);
    if export.format != Format::Parquet {
        let start = log.store.get_range(output, 0..length).await?;
        let line = start.split(|&byte| byte == b'\n').next().and_then(|it| str::from_utf8(it).ok());
        return Ok(line.filter(|_| export.format == Format::Json || export.has_header).map(String::from));
    }
    let mut reader = ParquetMetaDataReader::new();
    while let Err(ParquetError::NeedMoreData(needed)) =
        reader.try_parse_sized(&log.store.get_range(output, size - length..size).await?, size)
        && (length + 1..=size.min(LONGEST_FOOTER_BYTES)).contains(&(needed as u64))
    {
        length = needed as u64;
    }
    let footer = reader.finish().ok();
    Ok(footer.map(|it| it.file_metadata().schema().get_fields().iter().map(|it| it.name()).join(",")))
}

/// Whether the text has the name, in any case, and not only as a part of a longer word.
fn has_words(text: &str, name: &str) -> bool {
    let words = |text: &str| {
        let words = text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| !it.is_empty());
        format!(" {} ", words.format(" ")).to_lowercase()
    };
    words(text).contains(&words(name))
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
