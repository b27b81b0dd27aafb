//! Refuses links on a disk that lead past the log of a table or a stream. A link has other folders above it than its name shows.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use reweave_storage::{Access, Stores, show_location};
use url::Url;

use crate::listing::{enclosing_stream, enclosing_table, in_delta_table, real_path, refuse_table_without_log};
use crate::{Error, Format, Result, other_tables};

/// The `files` were found in `folder`, which is `location` up to its first wildcard.
pub(crate) async fn refuse_those_into_tables(
    location: &Url,
    folder: &Url,
    files: Vec<Url>,
    format: Format,
    stores: &Stores,
) -> Result<()> {
    let folder = folder.clone();
    let linked = tokio::task::spawn_blocking(move || linked_places(folder, files)).await;
    for (spelled, real) in linked.map_err(|error| Error::Transient(error.to_string()))? {
        let Ok(real) = Url::from_file_path(real) else { continue };
        if format == Format::Parquet {
            if let Some(table) = enclosing_table(&real, stores).await? {
                return Err(in_delta_table(location, &table));
            }
            refuse_table_without_log(location, &real, stores).await?;
            let (_, path) = stores.open(&real, Access::Internal)?;
            other_tables::above(&real, stores).await?.iter().try_for_each(|table| table.check(location, &path))?;
        }
        if let Some(stream) = enclosing_stream(&real, stores).await?
            && enclosing_stream(&spelled, stores).await?.is_none()
        {
            let problem = format!("a link leads into the stream at {}", show_location(&stream));
            return Err(Error::about(
                location,
                format!("{problem}, and only its log says which files count: read it by that path"),
            ));
        }
    }
    Ok(())
}

/// The name and the real path of the folder, if they differ, and of one file for each way by which links lead to another folder.
/// A file that has vanished is the business of its reader.
fn linked_places(folder: Url, files: Vec<Url>) -> Vec<(Url, PathBuf)> {
    let root = folder.to_file_path().unwrap_or_default();
    let (real_root, mut folders) = (root.canonicalize().unwrap_or_else(|_| root.clone()), HashMap::new());
    let linked = files.into_iter().filter_map(|file| {
        let real = real_path(&file, &mut folders).ok()?;
        (real != real_root.join(file.to_file_path().ok()?.strip_prefix(&root).ok()?)).then_some((file, real))
    });
    let linked = linked.unique_by(|(file, real)| (file.join(".").ok(), real.parent().map(Path::to_owned)));
    (root != real_root).then(|| (folder, real_root.clone())).into_iter().chain(linked).collect()
}
