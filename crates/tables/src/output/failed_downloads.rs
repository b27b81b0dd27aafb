//! Keeps blank and missing input from costing stored rows.
//!
//! In a statement that can remove or change stored rows, each scan's constant filters must leave a file, and one for each folder that
//! they list. Each CSV or JSON file that they leave must show its table's columns. Otherwise it needs a `_SUCCESS`, or the option
//! `may_be_empty`. The one exception is an empty zstd part of JSON in a folder where another file passes.
//!
//! What is wrong is noted as the job is prepared, and refuses the commit if that would remove rows. If there are such rows already,
//! the job is refused at once. Only the smallest files are judged here, and each of the others by the task that reads it.

use std::collections::HashSet;
use std::io::Read;

use arrow::datatypes::Schema;
use datafusion::physical_expr::PhysicalExprRef;
use futures::future::try_join_all;
use itertools::Itertools;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaDataReader;
use reweave_delta::commit::Rules;
use reweave_storage::{Access, Stores, show_location};
use serde::{Deserialize, Serialize};

use super::export::{Export, shown_output};
use super::input_folders::InputFolders;
use super::listed_folders::Missing;
use super::missing_partitions::PresentPartitions;
use super::options::Mode;
use super::{Clause, Destination, Verb, Work, WrittenFile, header};
use crate::delta::{Header, Log};
use crate::listing::{LISTINGS_AT_ONCE, has_receipt};
use crate::text::{Names, REMEDY, Sign, failed_download};
use crate::text_options::Compression;
use crate::types::{is_same_name, letters};
use crate::{Error, File, Format, Result, Table};

/// Files are opened from the smallest up until so many have passed, so that preparing does not grow with a large input.
const SOUND_FILES_OPENED: usize = 64;
/// Of so many files, only one above this size is opened while there are no rows to lose. That saves a first run about 0.1 s.
const SMALL_FILE_BYTES: u64 = 4 << 10;
/// A larger exported file is taken to have rows.
const LONGEST_EMPTY_EXPORT_BYTES: u64 = 256 << 10;
const LONGEST_FOOTER_BYTES: u64 = 16 << 20;

/// What the input leaves in doubt, for the commit to decide.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Doubts {
    /// While any of these stands, the job may remove no row.
    complaints: Vec<Complaint>,
    pub partitions: Vec<PresentPartitions>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Complaint {
    message: String,
    /// The names in a file whose columns are inferred. It falls if they are the old output's.
    names: Option<Names>,
}

impl Doubts {
    fn complain(&mut self, problem: String, names: Option<Names>) {
        self.complaints.push(Complaint { message: format!("{problem}, {REMEDY}"), names });
    }

    fn is_settled(&self) -> bool {
        self.complaints.iter().any(|it| it.names.is_none())
    }

    /// Fails if a complaint stands against removing the rows of an output with these columns.
    pub fn check(&self, stored: &HashSet<String>) -> Result<(), String> {
        let stands = |it: &&Complaint| it.names.as_ref().is_none_or(|names| !names.show(stored));
        self.complaints.iter().find(stands).map_or(Ok(()), |it| Err(it.message.clone()))
    }
}

impl Destination {
    /// Applies the rules to one scan. `later` are the filters that the query applies above it, each joined to the `predicate`.
    /// `words` are the names that the statement uses as columns.
    /// If it leaves files to the tasks, it returns the size of the smallest, for [`Table::judge_from`].
    pub async fn refuse_failed_downloads(
        &mut self,
        table: &Table,
        predicate: Option<&PhysicalExprRef>,
        later: &[PhysicalExprRef],
        words: &[String],
        stores: &Stores,
    ) -> Result<Option<u64>> {
        let keeps_rows = self.edits_catalog()
            || self.export().is_some_and(|it| !it.is_one_file)
            || matches!(self.options.mode, Mode::Append | Mode::Statement(Verb::Merge { only_inserts: true }));
        let layout = &table.layout;
        if keeps_rows || layout.options.may_be_empty || matches!(layout.format, Format::Delta | Format::Frame) {
            return Ok(None);
        }
        let (files, folders) = (table.files_matching(predicate), InputFolders::of(table, predicate));
        let complaints = self.doubts.complaints.len();
        self.judge_folders(&folders, later, files.is_empty());
        let texts = if layout.format == Format::Parquet || self.doubts.is_settled() { Vec::new() } else { files };
        let (mut suspects, unopened) = self.suspects(texts, table, words, stores).await?;
        let strays = folders.left_of(&table.beside.strays);
        suspects.extend(strays.iter().map(|stray| (&stray.file, Sign::Blank { is_empty_part: false })));
        let mut vouched = HashSet::new();
        for (file, sign) in suspects {
            let problem = format!("{}: {}", show_location(&file.url), sign.problem(file));
            let names = sign.into_names().filter(|_| layout.options.is_inferred);
            let is_noted = self.doubts.is_settled() || self.doubts.complaints.iter().any(|it| it.names == names);
            if is_noted || vouched.contains(folder_of(file)) {
                continue;
            }
            match has_receipt(&file.url, stores).await? {
                true => _ = vouched.insert(folder_of(file)),
                false => self.doubts.complain(problem, names),
            }
        }
        if self.doubts.complaints.len() > complaints && self.has_rows_to_lose(stores).await? {
            self.doubts.check(&self.stored_names(stores).await?).map_err(Error::Data)?;
        }
        Ok(unopened.filter(|_| !self.doubts.is_settled()))
    }

    fn judge_folders(&mut self, folders: &InputFolders, later: &[PhysicalExprRef], has_no_file: bool) {
        let (table, input) = (folders.table, &folders.table.layout.location);
        let mut read = folders.left_of(&table.beside.folders);
        let has_no_file = has_no_file || read.is_empty();
        if has_no_file && !folders.have_receipt() {
            return self.doubts.complain(format!("{input}: the partitions that the query reads have no file"), None);
        }
        read.extend(folders.left_of(&table.beside.receipts));
        let under = |filter| InputFolders { table, predicate: Some(filter), columns: folders.columns.clone() };
        let missing = folders.predicate.into_iter().chain(later).flat_map(|it| under(it).missing(&read)).collect_vec();
        // A location such as `day={1,3}/` has no folders below it, and yet lacks a day.
        if missing.is_empty() && folders.are_all_listed(&self.partition_by) {
            return;
        }
        // If the output has the same partitions, the commit sees whether the missing one had rows.
        let is_kept = |(name, _): &(&str, _)| self.partition_by.iter().any(|it| is_same_name(it, name));
        let missing = missing.into_iter().flatten().collect_vec();
        if let Some(Missing { name, .. }) = missing.iter().find(|it| !it.columns.iter().all(is_kept)) {
            return self.doubts.complain(format!("{input}: the query reads {name}, which has no file"), None);
        }
        let empties = self.options.mode == Mode::Overwrite
            || matches!(self.work(), Some(Work::Edit(clauses)) if clauses.contains(&Clause::Delete));
        let is_declared_empty = has_no_file && self.partition_by.iter().all(|name| !folders.have_column(name));
        if !missing.is_empty() || empties && !is_declared_empty {
            self.doubts.partitions.push(self.present_partitions(input, folders, &missing));
        }
    }

    /// The files of text that do not show the columns, and the least size of those that were not opened.
    async fn suspects<'a>(
        &self,
        mut files: Vec<&'a File>,
        table: &Table,
        words: &[String],
        stores: &Stores,
    ) -> Result<(Vec<(&'a File, Sign)>, Option<u64>)> {
        let layout = &table.layout;
        files.sort_by_key(|file| file.size);
        let leaves_more_to_tasks = files.len() > SOUND_FILES_OPENED && !self.has_rows_to_lose(stores).await?;
        let is_opened = |file: &&File| !leaves_more_to_tasks || file.size < SMALL_FILE_BYTES;
        let most = files.len().min(files.partition_point(is_opened) + 1);
        let (mut signs, mut with_text) = (Vec::new(), 0);
        while with_text < SOUND_FILES_OPENED && signs.len() < most {
            let next = &files[signs.len()..most.min(signs.len() + LISTINGS_AT_ONCE)];
            let opened =
                try_join_all(next.iter().map(|file| failed_download(file, layout, stores)).collect_vec()).await?;
            with_text += opened.iter().filter(|sign| !matches!(sign, Sign::Blank { .. })).count();
            signs.extend(opened);
        }
        let unopened = files.get(signs.len()).map(|file| file.size);
        signs.resize_with(files.len(), || Sign::Rows);

        // Inferred columns may stem from a message. So the statement, the old output or a file that passes must have them too.
        let is_inferred = layout.options.is_inferred;
        let words: HashSet<_> = words.iter().filter(|_| is_inferred).map(|word| letters(word)).collect();
        let is_used = |sign: &Sign| sign.names().iter().any(|name| words.contains(name));
        let mut known = vec![if is_inferred { HashSet::new() } else { layout.names_to_show() }];
        let passes = |sign: &Sign, known: &[_]| is_used(sign) || known.iter().any(|names| sign.shows(names));
        if is_inferred && !signs.iter().all(|sign| passes(sign, &known)) {
            known.push(self.stored_names(stores).await?);
            known.push(signs.iter().filter(|sign| passes(sign, &known)).flat_map(Sign::names).cloned().collect());
        }
        let (sound, mut others): (Vec<_>, Vec<_>) = files.into_iter().zip(signs).partition(|it| passes(&it.1, &known));
        let sound_folders: HashSet<_> = sound.iter().map(|(file, _)| shared_folder_of(file)).collect();
        others.retain(|(file, sign)| {
            !matches!(sign, Sign::Blank { is_empty_part: true }) || !sound_folders.contains(shared_folder_of(file))
        });
        Ok((others, unopened))
    }

    /// Why an export with these drafts may not replace the file that is there now.
    pub(super) async fn obstacle_to_replacing(
        &self,
        drafts: &[WrittenFile],
        stores: &Stores,
    ) -> Result<Option<String>> {
        let emptier = self.doubts.partitions.first().filter(|_| drafts.iter().all(|it| it.rows == 0));
        if self.doubts.complaints.is_empty() && emptier.is_none() || !self.has_rows_to_lose(stores).await? {
            return Ok(None);
        }
        let complaint = self.doubts.check(&self.stored_names(stores).await?).err();
        Ok(complaint.or(emptier.map(|input| input.refusal_to_empty(""))))
    }

    async fn has_rows_to_lose(&self, stores: &Stores) -> Result<bool> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        if let Some(export) = self.export() {
            return Ok(export.is_one_file && has_exported_rows(&log, &exported_file(&log)?, export).await?);
        }
        let Some(table) = log.load(None).await? else { return Ok(false) };
        let live = log.files(&table).await?;
        if self.options.mode != Mode::Overwrite {
            return Ok(!live.is_empty());
        }
        let replaced = self.replaces(&live.iter().collect_vec(), &[]);
        Ok(replaced.map_err(|problem| Error::about(&self.location, problem))?.count_set_bits() > 0)
    }

    /// The names of the columns that the output has now.
    async fn stored_names(&self, stores: &Stores) -> Result<HashSet<String>> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let Some(export) = self.export() else {
            return Ok(names_in(log.load(None).await?.as_ref().map(|table| &table.header)));
        };
        match exported_names(&log, &exported_file(&log)?, export).await {
            Err(object_store::Error::NotFound { .. }) => Ok(HashSet::new()),
            names => Ok(names.map_err(|error| log.explain(error))?.iter().map(|name| letters(name)).collect()),
        }
    }
}

pub(super) fn names_in(table: Option<&Header>) -> HashSet<String> {
    let columns = table.and_then(|it| header::schema(it).ok()).unwrap_or_else(Schema::empty);
    columns.fields().iter().map(|field| letters(field.name())).collect()
}

impl Table {
    pub fn has_location_of(&self, other: &Table) -> bool {
        self.layout.location == other.layout.location
    }

    /// Has its tasks judge the files of at least this size.
    pub fn judge_from(&mut self, bytes: u64) {
        let options = &mut self.layout.options;
        if !options.may_be_empty {
            options.judged_from_bytes = Some(options.judged_from_bytes.map_or(bytes, |least| least.min(bytes)));
        }
    }
}

/// Folders of one name in several buckets count as one, since a table that is spread over stores may leave one with only an empty part.
fn shared_folder_of(file: &File) -> &str {
    file.url.path().rsplit_once('/').map(|(folder, _)| folder).filter(|it| !it.is_empty()).unwrap_or(folder_of(file))
}

fn folder_of(file: &File) -> &str {
    file.url.as_str().rsplit_once('/').map_or("", |(folder, _)| folder)
}

fn exported_file(site: &Log) -> Result<Path> {
    Path::parse(shown_output(&format!("/{}", site.root))).map_err(|error| site.explain(error))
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
        _ => match start_of_text(&bytes) {
            (text, true) => text.iter().rev().skip(1).contains(&b'\n') || !export.has_header && !text.is_empty(),
            (_, false) => true,
        },
    })
}

/// The first of the text that an exported file starts with, and whether that is all that these bytes hold.
fn start_of_text(bytes: &[u8]) -> (Vec<u8>, bool) {
    let mut text = Vec::new();
    let mut read = |from: &mut dyn Read| from.take(LONGEST_EMPTY_EXPORT_BYTES + 1).read_to_end(&mut text);
    let length = match Compression::announced_by(bytes) {
        Ok(Some(Compression::Gzip)) => read(&mut flate2::read::MultiGzDecoder::new(bytes)),
        Ok(Some(Compression::Zstd)) => zstd::Decoder::new(bytes).and_then(|mut it| read(&mut it)),
        _ => read(&mut &*bytes),
    };
    (text, length.is_ok_and(|it| it as u64 <= LONGEST_EMPTY_EXPORT_BYTES))
}

/// The names of an exported file's columns, if the file has those.
async fn exported_names(log: &Log, output: &Path, export: Export) -> object_store::Result<Vec<String>> {
    let size = log.store.head(output).await?.size;
    let mut length = size.min(LONGEST_EMPTY_EXPORT_BYTES);
    if length == 0 {
        return Ok(Vec::new());
    }
    if export.format != Format::Parquet {
        let (start, _) = start_of_text(&log.store.get_range(output, 0..length).await?);
        let line = String::from_utf8_lossy(start.split(|&byte| byte == b'\n').next().unwrap_or_default());
        return Ok(match export.format {
            Format::Json => {
                serde_json::from_str::<serde_json::Map<_, _>>(&line).unwrap_or_default().keys().cloned().collect()
            }
            _ => line.split(char::from(export.delimiter)).filter(|_| export.has_header).map(String::from).collect(),
        });
    }
    let mut reader = ParquetMetaDataReader::new();
    while let Err(ParquetError::NeedMoreData(needed)) =
        reader.try_parse_sized(&log.store.get_range(output, size - length..size).await?, size)
        && (length + 1..=size.min(LONGEST_FOOTER_BYTES)).contains(&(needed as u64))
    {
        length = needed as u64;
    }
    let footer = reader.finish().ok();
    let columns = footer.iter().flat_map(|it| it.file_metadata().schema().get_fields());
    Ok(columns.map(|column| column.name().to_owned()).collect())
}
