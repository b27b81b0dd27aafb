//! Whose place a job writes to, and what it must have been granted there.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use reweave_delta::commit::SITE_FOLDER;
use reweave_storage::{Access, Stores, expand_braces, list_folder, parse_location, show_location, url_of};
use reweave_warehouse::Privilege::{self, Delete, Insert, Update};
use reweave_warehouse::{MOST_CLAIMED_NAMES, Place, User, Write, refuse_claim};

use super::export::{Export, check_site, is_site, shown_output};
use super::options::Mode;
use super::{Destination, WrittenFile};
use crate::delta::{LOG_FOLDER, LiveFile, Log};
use crate::{Error, Format, Result};

/// A file under one of these names changes what the folder above it is, to everybody who reads or writes there.
const SIGNS: [&str; 4] = [LOG_FOLDER, SITE_FOLDER, "_spark_metadata", ".hoodie"];
const VERDICTS_READ_AT_ONCE: usize = 32;

impl Destination {
    /// See [`Write::files`].
    pub fn file_names(export: Option<Export>) -> &'static [&'static str] {
        match export {
            None => Write::DELTA_FILES,
            Some(export) if export.is_one_file => &[],
            Some(_) => Write::EXPORTED_FILES,
        }
    }

    /// The table, or the file or folder of an export.
    pub fn output(&self) -> Result<url::Url> {
        Ok(parse_location(&shown_output(&show_location(&self.location)))?)
    }

    /// Refuses an output that would pass for a table's log, or for what another job keeps beside its own output.
    pub async fn check_names(&self) -> Result<()> {
        Self::check_names_of(&self.output()?).await
    }

    /// Refuses a table, or the site of an export, where no job may write, whatever its rows are.
    pub async fn check_place(log: &Log, stores: &Stores) -> Result<()> {
        let output = parse_location(&shown_output(&show_location(&log.location)))?;
        Self::check_names_of(&output).await?;
        if is_site(&log.location) {
            return check_site(&output, log, stores).await;
        }
        match log.load(None).await? {
            Some(_) => Ok(()),
            None => super::nesting::find(log, stores).await?.map_or(Ok(()), |why| Err(Error::about(&output, why))),
        }
    }

    async fn check_names_of(output: &url::Url) -> Result<()> {
        let is_kept = |name: &&str| {
            let name = name.to_lowercase();
            SIGNS.contains(&&*name) || name.starts_with("_reweave.") || name.ends_with(".reweave-export")
        };
        match Place::at(output).await.names().find(is_kept) {
            Some(name) => Err(Error::about(output, format!("the name {name} is kept for the logs of tables and jobs"))),
            None => Ok(()),
        }
    }

    /// What it takes to commit the `added` files in place of the `rewritten`, whatever the statement seemed to do.
    pub fn needs(&self, added: &[WrittenFile], rewritten: &[LiveFile]) -> Vec<Privilege> {
        let mut needs = Vec::from(match self.options.mode {
            Mode::Statement(_) => self.noted_needs().unwrap_or(Privilege::ALL),
            _ if self.options.needs() == [Insert, Delete] && added.iter().all(|file| file.rows == 0) => &[Delete],
            _ => self.options.needs(),
        });
        if !rewritten.is_empty() && needs == [Insert] {
            needs.push(Update);
        }
        needs
    }

    /// Refuses to let a user register files that another has exported, and could then not export again.
    pub async fn refuse_others_exports(user: &User, pattern: &str, stores: &Stores) -> Result<()> {
        let locations = expand_braces(pattern)?;
        if locations.len() > MOST_CLAIMED_NAMES {
            return Err(refuse_claim(&format!("over {MOST_CLAIMED_NAMES} locations that scripts may write")));
        }
        for location in locations {
            if let Some(other) =
                exporters(&parse_location(&location)?, stores).await?.iter().find(|it| **it != user.name)
            {
                return Err(refuse_claim(&format!("what {other} has exported")));
            }
        }
        Ok(())
    }
}

/// The users who have committed an export that the pattern matches, as the verdicts beside those tell.
async fn exporters(location: &url::Url, stores: &Stores) -> Result<Vec<String>> {
    let ((store, whole), pattern) = (stores.open_async(location, Access::Read).await?, Place::at(location).await);
    let folder: Path = whole.parts().take_while(|name| !name.as_ref().contains('*')).collect();
    let mut folders = vec![url_of(location, &folder)];
    let as_file = [Format::Csv, Format::Json, Format::Parquet].map(|it| Export::parse(whole.as_ref(), it, []));
    folders.extend(
        as_file
            .into_iter()
            .flatten()
            .find(|it| it.is_one_file && folder == whole)
            .map(|it| it.site_of(location))
            .transpose()?,
    );
    let mut parts = Write::EXPORTED_FILES.to_vec();
    if let Some(part) = whole.filename().filter(|name| folder == whole && name.starts_with("part-")) {
        parts.push(part);
        folders.push(url_of(location, &whole.parent().unwrap_or_default()));
    }
    let mut verdicts = Vec::new();
    for folder in folders {
        let root = Path::from_url_path(folder.path()).map_err(|error| Error::about(&folder, error))?;
        for file in list_folder(store.clone(), &folder, &root).await.map_err(|error| Error::caused(&folder, &error))? {
            let site = url_of(location, &file.location.parent().unwrap_or_default());
            if is_site(&site) && file.size > 0 && file.location.filename().is_some_and(|it| it.starts_with("verdict-"))
            {
                let output = Place::at(&parse_location(&shown_output(&show_location(&site)))?).await;
                if output.with_files(&parts).any(|file| pattern.matches(&file)) {
                    verdicts.push(file.location);
                }
            }
        }
    }
    let read = async |verdict: Path| {
        let text =
            async { store.get(&verdict).await?.bytes().await }.await.map_err(|it| Error::caused(location, &it))?;
        let record: serde_json::Value = serde_json::from_slice(&text).unwrap_or_default();
        Ok::<_, Error>(record["user"].as_str().filter(|_| !record["files"].is_null()).map(String::from))
    };
    let users: Vec<_> = stream::iter(verdicts).map(read).buffer_unordered(VERDICTS_READ_AT_ONCE).try_collect().await?;
    Ok(users.into_iter().flatten().collect())
}
