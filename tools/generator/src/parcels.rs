//! The parcel table: every parcel, a few of them twice, and parcel 0, shuffled over all files.

use std::collections::HashSet;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use crate::random::{Permutation, Purpose};
use crate::world::{Parcel, World};

const PARCELS_PER_DOUBLE: u64 = 10_000;
const ROW_GROUP_ROWS: u64 = 128 * 1024;

pub fn rows(world: &World) -> u64 {
    world.parcels + doubled(world) + u64::from(!world.options.uniform)
}

fn doubled(world: &World) -> u64 {
    world.parcels.div_ceil(PARCELS_PER_DOUBLE)
}

/// The ids of the parcels that are in the table twice.
pub fn doubled_ids(world: &World) -> HashSet<u64> {
    let doubles = Permutation::new(world.options.seed, Purpose::DoubledParcels, world.parcels);
    (0..doubled(world)).map(|extra| world.parcel(doubles.at(extra)).id).collect()
}

pub fn write(world: &World, range: Range<u64>, file: File) -> Result<()> {
    let order = Permutation::new(world.options.seed, Purpose::ParcelOrder, rows(world));
    let doubles = Permutation::new(world.options.seed, Purpose::DoubledParcels, world.parcels);
    let parcel_at = |row| match order.at(row) {
        serial if serial < world.parcels => world.parcel(serial),
        extra if extra < world.parcels + doubled(world) => world.parcel(doubles.at(extra - world.parcels)),
        _ => Parcel::UNREADABLE,
    };

    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    let mut writer = ArrowWriter::try_new(file, batch(&[])?.schema(), Some(properties))?;
    for first in range.clone().step_by(ROW_GROUP_ROWS as usize) {
        let parcels: Vec<_> = (first..range.end.min(first + ROW_GROUP_ROWS)).map(parcel_at).collect();
        writer.write(&batch(&parcels)?)?;
        writer.flush()?;
    }
    writer.close()?;
    Ok(())
}

fn batch(parcels: &[Parcel]) -> Result<RecordBatch> {
    let bigint = |field: fn(&Parcel) -> u64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(parcels.iter().map(|parcel| field(parcel) as i64)))
    };
    let int = |field: fn(&Parcel) -> u64| -> ArrayRef {
        Arc::new(Int32Array::from_iter_values(parcels.iter().map(|parcel| field(parcel) as i32)))
    };
    let shipped_at: TimestampMicrosecondArray =
        parcels.iter().map(|parcel| parcel.shipped_ms.map(|ms| ms as i64 * 1000)).collect();
    let service = StringArray::from_iter_values(parcels.iter().map(|parcel| parcel.service));
    Ok(RecordBatch::try_from_iter_with_nullable([
        ("parcel_id", bigint(|parcel| parcel.id), true),
        ("route_id", int(|parcel| parcel.route_id), true),
        ("shipped_at", Arc::new(shipped_at), true),
        ("leg_seconds", int(|parcel| parcel.leg_seconds), true),
        ("customer_id", bigint(|parcel| parcel.customer_id), true),
        ("weight_g", int(|parcel| parcel.weight_g), true),
        ("service", Arc::new(service), true),
    ])?)
}
