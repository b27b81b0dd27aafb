//! Turns a definition into a table: which files, at which versions, with which columns, and about how large.
//!
//! Apart from the listing, the work does not grow with the table: schemas and sizes come from a sample of files.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use reweave_storage::{Stores, show_location};
use url::Url;

use crate::found::Found;
use crate::listing::{self, Listed};
use crate::recent::{self, Listing};
use crate::text::{Guess, TextOptions};
use crate::types::plain;
use crate::{Definition, Error, File, Format, Layout, Result, Table, columnar, delta, partitions, text};

pub(crate) async fn pin(definition: &Definition, stores: &Stores) -> Result<Table> {
    let format = definition.format;
    let locations = listing::expand(&definition.locations)?;
    let location = locations.first().ok_or_else(|| Error::Script("a table needs a location".into()))?;
    let declared = definition.schema.iter().flat_map(|schema| schema.fields().iter());
    let fields: Vec<Field> =
        declared.map(|field| Field::new(field.name(), plain(field.data_type()), field.is_nullable())).collect();
    match format {
        Format::Delta if locations.len() > 1 => return Err(Error::Script("a Delta table has one location".into())),
        Format::Delta => return delta::pin(definition, location, fields, stores).await,
        _ => {}
    }

    let options = TextOptions::parse(format, &definition.options)?;
    let (found, partition_names) = list(definition, &locations, &fields, stores).await?;
    let listing = Listing { definition: definition.clone(), fields, partition_names, found };
    if let Some(table) = recent::recall(&listing) {
        return Ok(table);
    }
    let table = survey(&listing, options, location, stores).await?;
    recent::remember(listing, &table);
    Ok(table)
}

async fn survey(listing: &Listing, mut options: TextOptions, location: &Url, stores: &Stores) -> Result<Table> {
    let (format, found) = (listing.definition.format, &listing.found);
    let (mut fields, mut partition_names) = (listing.fields.clone(), listing.partition_names.clone());
    let is_stored = |field: &Field| !partition_names.contains(field.name());
    let stored: Vec<Field> = fields.iter().filter(|field| is_stored(field)).cloned().collect();
    options.is_inferred = stored.is_empty();

    let mut files: Vec<File> = found.iter().map(|found| found.file.clone()).collect();
    let survey = match format {
        Format::Json | Format::Csv => text::survey(format, &mut options, stored, &mut files, stores).await?,
        Format::Parquet | Format::Delta => columnar::survey(stored, None, &mut files, stores).await?,
    };
    if survey.fields.is_empty() {
        let hint = if format == Format::Json {
            " (JSON must have one object on each line: `jq -c '.[]'` makes that of an array)"
        } else {
            ""
        };
        let problem = format!("there are no rows to learn the table's columns from: declare them{hint}");
        return Err(Error::about(location, problem));
    }
    if options.is_inferred {
        // A column that is in the files as well as in the folders' names is there once.
        fields = survey
            .fields
            .iter()
            .filter(|field| !fields.iter().any(|other| other.name() == field.name()))
            .cloned()
            .chain(fields.clone())
            .collect();
        partition_names.retain(|name| !survey.fields.iter().any(|field| field.name() == name));
    }

    let partition_columns = partition_names
        .iter()
        .map(|name| add_partition_column(name, &mut fields, found, &mut files))
        .collect::<Result<_>>()?;
    let column_shares = survey.shares_of(&fields);
    let schema = Arc::new(Schema::new(fields));
    Ok(Table {
        layout: Layout {
            location: listing.definition.locations.join(", "),
            format,
            schema: schema.clone(),
            partition_columns,
            options,
            column_mapping: None,
        },
        schema,
        files,
        skipped_files: 0,
        column_shares,
        grain: survey.grain,
        delta_version: None,
        statistics: Default::default(),
        notices: survey.notices.iter().map(|notice| format!("{}: {notice}", show_location(location))).collect(),
    })
}

/// The files and the names of the partition columns. Unless those are given, they are the columns that the
/// folders of every file name, below the location.
async fn list(
    definition: &Definition,
    locations: &[Url],
    declared: &[Field],
    stores: &Stores,
) -> Result<(Vec<Found>, Vec<String>)> {
    let is_given = !definition.partition_columns.is_empty();
    let label = |Listed { file, path, location_depth }| {
        let folders = path.as_ref().rsplit_once('/').map_or("", |(folders, _)| folders).split('/');
        let labels = folders.skip(if is_given { 0 } else { location_depth }).filter_map(partitions::from_folder);
        Found { labels: labels.collect(), file }
    };
    let found: Vec<Found> = listing::list(locations, definition.format, stores).await?.into_iter().map(label).collect();
    // The declared columns of a CSV file are its fields, by position.
    if is_given || definition.format == Format::Csv && !declared.is_empty() {
        return Ok((found, definition.partition_columns.clone()));
    }
    let mut names = Vec::new();
    for (name, _) in found.first().iter().flat_map(|first| &first.labels) {
        let column = declared.iter().map(Field::name).find(|column| column.eq_ignore_ascii_case(name));
        let column = if declared.is_empty() { Some(name) } else { column };
        if found.iter().all(|file| file.label(name).is_some()) {
            names.extend(column.filter(|column| !names.contains(*column)).cloned());
        }
    }
    Ok((found, names))
}

/// Gives each file its value, and returns the column's index.
fn add_partition_column(name: &str, fields: &mut Vec<Field>, found: &[Found], files: &mut [File]) -> Result<usize> {
    for (found, file) in found.iter().zip(&mut *files) {
        let missing = || Error::about(&file.url, format!("none of its folders is named {name}=..."));
        file.partition_values.push(found.label(name).ok_or_else(missing)?.clone());
    }
    let values = || files.iter().filter_map(|file| file.partition_values.last());
    let column = fields.iter().position(|field| field.name() == name).unwrap_or_else(|| {
        let values = values().flatten().filter(|value| !value.is_empty());
        let guess = values.fold(Guess::Unknown, |guess, value| guess.or(Guess::of_text(value)));
        let data_type = Some(guess.data_type()).filter(|guess| matches!(guess, DataType::Int64 | DataType::Date32));
        fields.push(Field::new(name, data_type.unwrap_or(DataType::Utf8), true));
        fields.len() - 1
    });
    match partitions::parse(values(), fields[column].data_type()) {
        Ok(_) => Ok(column),
        Err(error) => Err(Error::Data(format!("a folder has a bad value for the partition column {name}: {error}"))),
    }
}
