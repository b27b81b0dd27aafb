//! A file or folder queried by its path, as in `FROM 'logs/2027/'`. Names tell what CREATE would have said.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use reweave_storage::{
    Access, Stores, describe, expand_braces, is_hidden, list_folder, parse_location, parse_unambiguous,
};
use reweave_tables::{Definition, Error, Format};

use crate::Result;

pub async fn define(location: String, stores: &Stores) -> Result<Definition> {
    let format = match format_of(&location) {
        Some(format) => format,
        None => {
            let first = expand_braces(&location)?.into_iter().next().unwrap_or_default();
            stores.watch_mount(&parse_location(&first)?, inspect_folder(&location, &first, stores)).await?
        }
    };
    Ok(Definition { format, ..delta(location) })
}

pub fn delta(location: String) -> Definition {
    let (partition_columns, options) = (Vec::new(), BTreeMap::new());
    Definition { locations: vec![location], format: Format::Delta, schema: None, partition_columns, options }
}

fn format_of(name: &str) -> Option<Format> {
    let name = [".gz", ".gzip", ".zst", ".zstd"].iter().find_map(|end| name.strip_suffix(end)).unwrap_or(name);
    let ending = name.rsplit_once('.')?.1;
    if ending.eq_ignore_ascii_case("tsv") { Some(Format::Csv) } else { ending.parse().ok() }
}

/// Finds a folder's format. It is Delta if it has a log. Otherwise its first data file decides.
async fn inspect_folder(location: &str, first: &str, stores: &Stores) -> Result<Format> {
    let url = parse_unambiguous(first)?;
    if first.contains('*') {
        let remedy = "end it in *.json, *.csv or *.parquet, or declare it with CREATE EXTERNAL TABLE";
        return Err(Error::Data(format!("{location} does not say what format its files have: {remedy}")).into());
    }
    let (store, folder) = stores.open_async(&url, Access::Read).await?;
    if store.head(&folder).await.is_ok_and(|file| file.size > 0) {
        let declare = "declare it with CREATE EXTERNAL TABLE name STORED AS CSV LOCATION '...'";
        let remedy = match location.rsplit('.').next() {
            Some("zip" | "bz2" | "xz" | "7z" | "tar") => "unpack it first".to_owned(),
            _ => declare.to_owned(),
        };
        return Err(Error::Data(format!("{location} does not end in .json, .csv or .parquet; {remedy}")).into());
    }
    let unreadable = |error| match reweave_storage::is_transient(&error) {
        true => Error::Transient(format!("{location}: {}", describe(&error))),
        false => Error::Data(format!("{location}: {}", describe(&error))),
    };
    if store.list(Some(&folder.clone().join("_delta_log"))).try_next().await.map_err(unreadable)?.is_some() {
        return Ok(Format::Delta);
    }
    let files = list_folder(store, &url, &folder).await.map_err(unreadable)?;
    let found = files.iter().map(|file| &file.location).find_map(|file| {
        let names: Vec<String> = file.prefix_match(&folder)?.map(|name| name.as_ref().to_owned()).collect();
        format_of(names.last().filter(|_| !names.iter().any(|name| is_hidden(name)))?)
    });
    let nothing = "no file there ends in .json, .csv or .parquet; CREATE EXTERNAL TABLE reads files of any name";
    Ok(found.ok_or_else(|| Error::Data(format!("{location}: {nothing}")))?)
}
