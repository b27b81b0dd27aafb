//! A file or folder queried by its path, as in `FROM 'logs/2027/'`. Names tell what CREATE would have said.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use reweave_storage::{Access, Stores, describe, expand_braces, list_folder, parse_location};
use reweave_tables::{Definition, Error, Format};

use crate::Result;

pub async fn define(location: String, stores: &Stores) -> Result<Definition> {
    let (format, partition_columns) = match format_of(&location) {
        Some(format) => (format, Vec::new()),
        None => inspect_folder(&location, stores).await?,
    };
    Ok(Definition { locations: vec![location], format, schema: None, partition_columns, options: BTreeMap::new() })
}

fn format_of(name: &str) -> Option<Format> {
    let name = [".gz", ".gzip", ".zst", ".zstd"].iter().find_map(|end| name.strip_suffix(end)).unwrap_or(name);
    name.rsplit_once('.')?.1.parse().ok()
}

/// Finds a folder's format and partition columns. It is Delta if it has a log. Otherwise its first data file and the
/// `name=value` folders above that decide.
async fn inspect_folder(location: &str, stores: &Stores) -> Result<(Format, Vec<String>)> {
    let first = expand_braces(location)?.into_iter().next().unwrap_or_default();
    let url = parse_location(&first)?;
    let (store, folder) = stores.open(&url, Access::Read)?;
    if store.head(&folder).await.is_ok_and(|file| file.size > 0) {
        let declare = "declare it with CREATE EXTERNAL TABLE name STORED AS CSV LOCATION '...'";
        let remedy = match location.rsplit('.').next() {
            Some("zip" | "bz2" | "xz" | "7z" | "tar") => "unpack it first".to_owned(),
            Some("tsv") => format!(r"{declare} OPTIONS ('delimiter' '\t')"),
            _ => declare.to_owned(),
        };
        return Err(Error::Data(format!("{location} does not end in .json, .csv or .parquet; {remedy}")).into());
    }
    let unreadable = |error| match reweave_storage::is_transient(&error) {
        true => Error::Transient(format!("{location}: {}", describe(&error))),
        false => Error::Data(format!("{location}: {}", describe(&error))),
    };
    if store.list(Some(&folder.clone().join("_delta_log"))).try_next().await.map_err(unreadable)?.is_some() {
        return Ok((Format::Delta, Vec::new()));
    }
    let files = list_folder(store, &url, &folder).await.map_err(unreadable)?;
    let found = files.iter().map(|file| &file.location).find_map(|file| {
        let names: Vec<String> = file.prefix_match(&folder)?.map(|name| name.as_ref().to_owned()).collect();
        let (name, folders) = names.split_last().filter(|_| !names.iter().any(|name| name.starts_with(['_', '.'])))?;
        let partition_columns = folders.iter().filter_map(|folder| Some(folder.split_once('=')?.0.to_owned()));
        Some((format_of(name)?, partition_columns.collect()))
    });
    let nothing = "no file there ends in .json, .csv or .parquet; CREATE EXTERNAL TABLE reads files of any name";
    Ok(found.ok_or_else(|| Error::Data(format!("{location}: {nothing}")))?)
}
