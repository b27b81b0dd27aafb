//! Finds the data files of a table: all that are under its locations, except names that start with `_` or `.`.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use reweave_storage::{
    Access, MAX_FILES, NOT_A_FILE, Stores, expand_braces, inode_in, is_hidden, is_named_as_upload, is_transient,
    list_folder, parse_unambiguous, patterns_reached, show_location, url_of, wildcard,
};
use url::Url;

use crate::delta::LOG_FOLDER;
use crate::output::export::UnfinishedFolders;
use crate::output::unmade;
use crate::pin::Folders;
use crate::stream_log::{self, drop_uncommitted};
use crate::text_options::Compression;
use crate::types::is_same_name;
use crate::{Error, File, Format, Result, links, other_tables, partitions};

pub(crate) const LISTINGS_AT_ONCE: usize = 64;
/// What a job or a stream leaves in its folder even if it has no rows.
const RECEIPTS: [&str; 2] = ["_SUCCESS", "_spark_metadata"];
/// This bounds the text of all of a table's locations, once their braces are expanded.
const MAX_LOCATIONS_BYTES: usize = 64 << 20;

#[derive(Clone, PartialEq)]
pub(crate) struct Listed {
    pub file: File,
    /// The column and the value of each folder on its path that is named like `day=2027-01-04`.
    pub labels: Vec<(String, Option<String>)>,
    /// How many of the labels are in the table's location, and not below it.
    pub labels_in_location: usize,
}

impl Listed {
    fn new(file: File, path: &Path, location_depth: usize) -> Self {
        let folders = path.as_ref().rsplit_once('/').map_or("", |(folders, _)| folders).split('/');
        let labels_in_location = folders.clone().take(location_depth).filter_map(partitions::from_folder).count();
        Self { file, labels: folders.filter_map(partitions::from_folder).collect(), labels_in_location }
    }

    /// The labels below the table's location.
    pub fn own_labels(&self) -> &[(String, Option<String>)] {
        &self.labels[self.labels_in_location..]
    }

    /// Whether it has no bytes and no ending, and lies outside these partitions.
    pub fn is_placeholder_among(&self, columns: &[String]) -> bool {
        self.file.size == 0
            && Path::from(self.file.url.path()).extension().is_none()
            && columns.iter().any(|it| self.label(it).is_none())
    }

    pub fn label(&self, column: &str) -> Option<&Option<String>> {
        self.labels.iter().rev().find(|(name, _)| is_same_name(name, column)).map(|(_, value)| value)
    }
}

pub(crate) fn expand(locations: &[String]) -> Result<Vec<Url>> {
    let (mut urls, mut bytes) = (Vec::new(), 0);
    for pattern in locations {
        for mut location in expand_braces(pattern)? {
            // A last slash asks for folders, and a URL does not keep it.
            if location.strip_suffix('/').and_then(|it| it.rsplit('/').next()).is_some_and(|name| name.contains('*')) {
                location.push('*');
            }
            bytes += location.len() + size_of::<Url>();
            if bytes > MAX_LOCATIONS_BYTES {
                return Err(Error::Script("a table has too many locations".into()));
            }
            urls.push(parse_unambiguous(&location)?);
        }
    }
    Ok(urls)
}

/// Lists each file once, in the order of the locations and then of the names. It returns notes for the user too.
/// If an option says that the files are compressed, one without bytes is listed unless it is named as a flag.
pub(crate) async fn list(
    locations: &[Url],
    format: Format,
    is_compressed: bool,
    folders: &Folders,
    stores: &Stores,
) -> Result<(Vec<Listed>, Vec<String>)> {
    let list = |at: usize| {
        stores.watch_mount(&locations[at], list_one(&locations[at], format, is_compressed, folders, stores))
    };
    let mut listings = stream::iter(0..locations.len()).map(list).buffered(LISTINGS_AT_ONCE);
    let (mut files, mut notices) = (Vec::new(), Vec::new());
    for location in locations {
        let Some((found, notes)) = listings.next().await.expect("each location has one")? else {
            // A bucket has no empty folders, so one that has no share of a table looks like one whose share is late.
            let remedy = "; if it is meant to be an empty folder, put an empty file named _SUCCESS in it";
            let is_share = location.has_host() && locations.len() > 1 && !location.path().contains('*');
            return Err(Error::about(
                location,
                format!("no such file or folder{}", if is_share { remedy } else { "" }),
            ));
        };
        files.extend(found);
        notices.extend(notes);
        if files.len() > MAX_FILES {
            return Err(Error::about(location, format!("its table has more than {MAX_FILES} files")));
        }
    }
    if format != Format::Parquet && !is_compressed {
        drop_placeholders(&mut files);
    }
    Ok((each_once(files)?, notices))
}

/// Drops a bucket's empty objects of plain text that lie outside the partitions in which the table has its rows.
fn drop_placeholders(files: &mut Vec<Listed>) {
    let columns = |listed: &Listed| listed.labels.iter().map(|(name, _)| name.clone()).collect_vec();
    let usual: HashSet<_> = files.iter().filter(|it| it.file.size > 0).map(columns).collect();
    files.retain(|listed @ Listed { file, .. }| {
        let is_blank = file.size == 0 && file.url.has_host() && !has_compressed_ending(&file.url.path().into());
        !is_blank || usual.is_empty() || usual.contains(&columns(listed))
    });
}

/// Drops the second mention of a file, whether by the same name or through a link such as `latest`. Hard links are
/// separate files, since tools make them of files that merely have the same contents.
fn each_once(mut files: Vec<Listed>) -> Result<Vec<Listed>> {
    let mut seen = HashSet::new();
    let mut is_first = files.iter().map(|listed| seen.insert(&listed.file.url)).collect_vec().into_iter();
    files.retain(|_| is_first.next() == Some(true));

    // Only files that share an inode need a closer look. The rest of a version may change between two of a file's names.
    let on_disk = files.iter().enumerate().filter(|(_, listed)| !listed.file.url.has_host());
    let alike = on_disk.into_group_map_by(|(_, listed)| listed.file.version.as_deref().map(inode_in)).into_values();
    let (mut kept, mut folders, mut is_repeat) = (HashMap::new(), HashMap::new(), vec![false; files.len()]);
    let suspects = alike.filter(|names| names.len() > 1).flatten();
    for (at, listed) in suspects.sorted_by_key(|(at, listed)| (std::cmp::Reverse(listed.labels.len()), *at)) {
        let url = &listed.file.url;
        let real = real_path(url, &mut folders).map_err(|error| Error::caused(url, &error))?;
        let first: &Listed = kept.entry(real).or_insert(listed);
        if !listed.labels.iter().all(|label| first.labels.contains(label)) {
            let first = show_location(&first.file.url);
            return Err(Error::about(
                url,
                format!("it is the same file as {first}, in another partition: remove the link"),
            ));
        }
        is_repeat[at] = first.file.url != *url;
    }
    Ok(files.into_iter().zip(is_repeat).filter_map(|(listed, is_repeat)| (!is_repeat).then_some(listed)).collect())
}

/// Resolves each folder only once, since that takes a system call for every name on its path.
pub(crate) fn real_path(file: &Url, folders: &mut HashMap<PathBuf, PathBuf>) -> std::io::Result<PathBuf> {
    let path = file.to_file_path().unwrap_or_default();
    let Some((folder, name)) = path.parent().zip(path.file_name()).filter(|_| !path.is_symlink()) else {
        return path.canonicalize();
    };
    if !folders.contains_key(folder) {
        folders.insert(folder.to_owned(), folder.canonicalize()?);
    }
    Ok(folders[folder].join(name))
}

/// Returns `None` if the location does not exist. A `*` in it stands for any part of one name, and `**` for any
/// number of folders.
async fn list_one(
    location: &Url,
    format: Format,
    is_compressed: bool,
    folders: &Folders,
    stores: &Stores,
) -> Result<Option<(Vec<Listed>, Vec<String>)>> {
    let (store, whole) = stores.open_async(location, Access::Read).await?;
    let folder = above_patterns(&whole);
    let location_depth = folder.parts().count();
    let patterns: Vec<_> = whole.parts().skip(location_depth).map(|name| wildcard(name.as_ref())).collect();

    let folder_url = url_of(location, &folder);
    let tables_above = async {
        match format {
            Format::Parquet => {
                try_join(enclosing_table(&folder_url, stores), other_tables::above(&folder_url, stores)).await
            }
            _ => Ok((None, Vec::new())),
        }
    };
    let (found, tables_above) = try_join(folders.objects_at(&store, location, &folder, stores), tables_above).await?;
    let Some(mut found) = found else { return Ok(None) };
    // A single file that is asked for by name means just its own rows.
    let is_named_file = found.iter().any(|file| file.location == whole && file.size > 0);
    let (enclosing, mut other_tables) = if is_named_file { Default::default() } else { tables_above };
    if let Some(table) = enclosing {
        return Err(in_delta_table(location, &table));
    }
    // A part of a stream has the files that it would have in a listing of the whole.
    let mut whole_stream = None;
    if !is_named_file && let Some(stream) = enclosing_stream(&folder_url, stores).await? {
        let (store, root) = stores.open_async(&stream, Access::Read).await?;
        let all = folders.objects_at(&store, &stream, &root, stores).await?.unwrap_or_default();
        found = Arc::new(all.iter().filter(|file| file.location.prefix_matches(&folder)).cloned().collect());
        whole_stream = Some((store, root, all));
    }
    other_tables.extend(other_tables::among(&found).filter(|_| format == Format::Parquet));
    let table_of = |file: &ObjectMeta| {
        let is_below = file.location.parts().skip(location_depth).any(|name| name.as_ref() == LOG_FOLDER);
        is_below.then(|| file.location.parts().take_while(|name| name.as_ref() != LOG_FOLDER).collect::<Path>())
    };
    let tables: Vec<Path> = found.iter().filter_map(table_of).dedup().collect();
    let unfinished = UnfinishedFolders::among(&found, &store).await.map_err(|error| Error::caused(location, &error))?;
    let mut matching = Vec::new();
    for (at, object) in found.iter().enumerate() {
        let path = &object.location;
        let names: Vec<&str> = path.as_ref().split('/').skip(location_depth).collect();
        let is_file = object.e_tag.is_some() || location.has_host();
        let reached = patterns_reached(&patterns, &names);
        // A broken link may stand for a folder that would have matched.
        if !reached[patterns.len()] && (is_file || !reached.contains(&true)) {
            continue;
        }
        let is_in_log = names.contains(&LOG_FOLDER);
        let owner = tables.iter().find(|table| path.prefix_matches(table));
        if let Some(table) = owner.filter(|_| is_in_log || format == Format::Parquet) {
            return Err(in_delta_table(location, &url_of(location, table)));
        }
        if names.iter().any(|name| is_hidden(name)) {
            continue;
        }
        other_tables.iter().try_for_each(|table| table.check(location, path))?;
        unfinished.check(location, path)?;
        let url = url_of(location, path);
        if !is_file {
            return Err(Error::about(&url, NOT_A_FILE));
        }
        let is_asked_for = whole.filename().is_some_and(|name| name.contains('#'));
        if !url.has_host() && !is_asked_for && path.filename().is_some_and(is_named_as_upload) {
            return Err(Error::about(&url, "its name is that of an unfinished upload: delete it, or rename it"));
        }
        matching.push(at);
    }
    // A folder in which no writer has finished anything may be a disk that is not mounted, or input that is late.
    let is_receipt = |file: &ObjectMeta| file.location.parts().any(|name| RECEIPTS.contains(&name.as_ref()));
    let is_file = |&at: &usize| found[at].size > 0 || !location.has_host() || found[at].location.extension().is_some();
    let is_written = matching.iter().any(is_file) || found.iter().any(is_receipt);
    let is_compressed_data =
        |path: &Path| has_compressed_ending(path) || is_compressed && (*path == whole || !is_named_as_flag(path));
    // An empty object of plain text has no rows, so whether it is a file matters only if it may be all that a scan reads.
    let with_bytes = matching.iter().map(|&at| &found[at]).filter(|it| it.size > 0).map(|it| &it.location);
    let filled: HashSet<_> = with_bytes.clone().map(folder_of).dedup().collect();
    let endings: HashSet<_> = with_bytes.map(plain_ending).dedup().collect();
    let may_be_alone = |path: &Path| {
        let is_partition = folder_of(path).contains('=') && !filled.contains(folder_of(path));
        // A pattern that matches nothing else is refused.
        let is_all = filled.is_empty() && patterns.is_empty();
        (is_all || is_partition && endings.contains(&path.extension())) && !is_named_as_flag(path)
    };
    let matters = |path: &Path| format == Format::Parquet || is_compressed_data(path) || may_be_alone(path);
    let mut chosen = Vec::new();
    for at in matching {
        let ObjectMeta { location: path, size, .. } = &found[at];
        // A copy of a bucket may have the marker of an empty partition as a file.
        let may_be_download = may_be_alone(path) && !path.filename().is_some_and(|name| name.contains('='));
        let is_text = (*path == whole || may_be_download) && !location.has_host() && format != Format::Parquet;
        if *size > 0
            || is_text
            || !is_marker(&found[at..], &url_of(location, path), matters(path), is_compressed_data(path), &store)
                .await?
        {
            chosen.push(&found[at]);
        }
    }
    if !patterns.is_empty() && chosen.is_empty() {
        return Ok(None);
    }
    if chosen.is_empty() && !is_written {
        let remedy = "if it is meant to be empty, put an empty file named _SUCCESS in it";
        return Err(Error::about(location, format!("there are no files in this folder; {remedy}")));
    }
    if !is_named_file && format == Format::Parquet {
        unmade::refuse_uncommitted(location, &chosen.iter().map(|file| &file.location).collect_vec(), stores).await?;
    }
    if !is_named_file && !location.has_host() {
        let files = chosen.iter().map(|file| url_of(location, &file.location)).collect();
        links::refuse_those_into_tables(location, &folder_url, files, format, stores).await?;
    }
    let notices = match &whole_stream {
        Some((store, root, all)) => drop_uncommitted(&mut chosen, all, root, store, location).await?,
        None => drop_uncommitted(&mut chosen, &found, &folder, &store, location).await?,
    };
    if whole_stream.is_some() && chosen.is_empty() && !notices.is_empty() {
        let remedy = "if the stream is running, try again; if they are not its files, move them out of its folder";
        return Err(Error::about(location, format!("the log of a stream above it names none of its files: {remedy}")));
    }
    chosen.retain(|object| object.size > 0 || !is_compressed || is_compressed_data(&object.location));
    let listed = |ObjectMeta { location: path, size, e_tag, .. }: &ObjectMeta| {
        Listed::new(File::new(url_of(location, path), *size, e_tag.clone()), path, location_depth)
    };
    Ok(Some((chosen.into_iter().map(listed).collect(), notices)))
}

pub(crate) fn above_patterns(location: &Path) -> Path {
    location.parts().take_while(|name| !name.as_ref().contains('*')).collect()
}

fn folder_of(file: &Path) -> &str {
    file.as_ref().rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// Only its name tells a flag such as `export.done` from a file that was truncated.
pub(crate) fn is_named_as_flag(path: &Path) -> bool {
    const FLAGS: [&str; 14] = [
        "done",
        "ok",
        "ready",
        "success",
        "complete",
        "completed",
        "finished",
        "flag",
        "marker",
        "trigger",
        "trg",
        "lock",
        "keep",
        "folder",
    ];
    let name = path.filename().unwrap_or_default().to_ascii_lowercase();
    let mut words = name.trim_end_matches(".txt").rsplit(|it: char| !it.is_alphabetic());
    words.find(|word| !word.is_empty()).is_some_and(|last| FLAGS.contains(&last))
}

/// It is `csv` for `a.csv.gz` too.
fn plain_ending(path: &Path) -> Option<&str> {
    let (_, endings) = path.filename()?.split_once('.')?;
    endings.rsplit('.').nth(usize::from(has_compressed_ending(path)))
}

fn has_compressed_ending(path: &Path) -> bool {
    path.extension().and_then(Compression::named).is_some_and(|compression| compression != Compression::Plain)
}

/// Whether the first of these sorted objects, which has no bytes, only marks a folder. Some tools make such an object
/// with a key that ends in a slash, and the store's client drops that slash. The store is asked only if that `matters`.
async fn is_marker(
    objects: &[ObjectMeta],
    url: &Url,
    matters: bool,
    is_compressed: bool,
    store: &dyn ObjectStore,
) -> Result<bool> {
    let path = &objects[0].location;
    let may_be_data = is_compressed || path.extension().is_some();
    if !may_be_data || !url.has_host() {
        return Ok(!may_be_data);
    }
    let inside = format!("{path}/");
    let next = objects.get(objects.partition_point(|object| object.location.as_ref() < inside.as_str()));
    if !matters || next.is_some_and(|next| next.location.as_ref().starts_with(&inside)) {
        return Ok(true);
    }
    match store.head(path).await {
        Err(object_store::Error::NotFound { .. }) => Ok(true),
        found => found.map(|_| false).map_err(|error| Error::caused(url, &error)),
    }
}

/// The error for reading a Delta table as plain files. Its folder also holds the rows of replaced versions and of unfinished jobs.
pub(crate) fn in_delta_table(location: &Url, table: &Url) -> Error {
    let table = show_location(table);
    let remedy = "read it whole, by that path or with STORED AS DELTA, and choose partitions with WHERE";
    Error::about(
        location,
        format!("there is a Delta table at {table}, and only its log says which files count: {remedy}"),
    )
}

/// The Delta table in a folder above this location, if there is one. A folder that may not be listed is taken for none.
pub(crate) async fn enclosing_table(location: &Url, stores: &Stores) -> Result<Option<Url>> {
    enclosing_folder(location, LOG_FOLDER, |_| true, stores).await
}

/// The same for the folder of a stream.
pub(crate) async fn enclosing_stream(location: &Url, stores: &Stores) -> Result<Option<Url>> {
    enclosing_folder(location, stream_log::LOG_FOLDER, |_| true, stores).await
}

/// The nearest folder above this location whose `subfolder` has a file that `is_sign`.
pub(crate) async fn enclosing_folder(
    location: &Url,
    subfolder: &str,
    is_sign: fn(&ObjectMeta) -> bool,
    stores: &Stores,
) -> Result<Option<Url>> {
    // The allowed prefixes may start inside the table. All that a script learns of what is outside is that it is one.
    let (store, path) = stores.open(location, Access::Internal)?;
    let names: Vec<_> = path.parts().collect();
    // What is under a hidden folder, such as the log's own checkpoints, is no part of a table's data.
    let first = names.iter().rposition(|name| is_hidden(name.as_ref())).map_or(0, |hidden| hidden + 1);
    let table_at = async |depth: usize| {
        let folder: Path = names[..depth].iter().cloned().collect();
        let files = store.list(Some(&folder.clone().join(subfolder)));
        match files.try_filter(|file| std::future::ready(is_sign(file))).try_next().await {
            Err(error) if is_transient(&error) => Err(Error::caused(location, &error)),
            entry => Ok(entry.ok().flatten().map(|_| url_of(location, &folder))),
        }
    };
    let searches: Vec<_> = (first..names.len()).map(table_at).collect();
    Ok(try_join_all(searches).await?.into_iter().flatten().next_back())
}

/// What is under a folder, in the order of the names, or the one file of that name.
pub(crate) async fn objects_at(
    store: &Arc<dyn ObjectStore>,
    url: &Url,
    path: &Path,
) -> Result<Option<Vec<ObjectMeta>>> {
    let found = match list_folder(store.clone(), url, path).await.map_err(|error| Error::caused(url, &error)) {
        // A shared object often comes without the right to list its bucket.
        Err(denial) if url.has_host() && !path.is_root() && denial.is_denied() => {
            return match store.head(path).await {
                Ok(file) if file.size > 0 => Ok(Some(vec![file])),
                Err(error) if is_transient(&error) => Err(Error::caused(url, &error)),
                _ => Err(denial),
            };
        }
        found => found?,
    };
    if !found.is_empty() || path.is_root() || !url.has_host() && std::path::Path::new(&format!("/{path}")).is_dir() {
        return Ok(Some(found));
    }
    match store.head(path).await {
        Ok(file) => Ok(Some(vec![file])),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(Error::caused(url, &error)),
    }
}
