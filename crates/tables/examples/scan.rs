//! Times the JSON reader on one thread, against Arrow's, on the generator's scans.
//!
//! `cargo run --release --workspace --example scan -- DIR/scans`

use std::error::Error;
use std::io::BufReader;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use futures::TryStreamExt;
use reweave_storage::{StorageOptions, Stores};
use reweave_tables::{Definition, Format, Scan, Table, read};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let columns = [
        ("scan_id", DataType::Int64),
        ("parcel_id", DataType::Int64),
        ("hub_id", DataType::Int32),
        ("leg", DataType::Int32),
        ("event", DataType::Utf8),
        ("scanned_at", DataType::Timestamp(TimeUnit::Nanosecond, None)),
        ("scanner", DataType::Utf8),
        ("operator_id", DataType::Int32),
        ("lat", DataType::Float64),
        ("lon", DataType::Float64),
    ];
    let schema = Arc::new(Schema::new(columns.map(|(name, data_type)| Field::new(name, data_type, true)).to_vec()));
    let definition = Definition {
        locations: std::env::args().skip(1).collect(),
        format: Format::Json,
        schema: Some(schema.clone()),
        partition_columns: Vec::new(),
        options: Default::default(),
    };
    let stores = Stores::new(&StorageOptions::default())?;
    let table = Table::pin(&definition, &stores).await?;
    let files = table.files_matching(None);
    let paths: Vec<_> =
        files.iter().filter(|file| file.size > 0).filter_map(|file| file.url.to_file_path().ok()).collect();

    let mut lines = 0;
    for projection in [(1..6).collect::<Vec<_>>(), (0..10).collect()] {
        let start = cpu_seconds();
        let scan = Scan {
            layout: table.layout.clone(),
            projection: projection.clone(),
            predicate: None,
            skip_malformed: false,
            planned_memory: usize::MAX,
            memory: usize::MAX,
            batch_rows: 8192,
            expects_huge_pages: false,
            ahead_bytes: 32 << 20,
            keeps_encodings: false,
            cache: None,
        };
        let batches = read(scan, table.divide(&files, u64::MAX).concat(), stores.clone(), Arc::default());
        lines = batches.try_fold(0, async |lines, batch| Ok(lines + batch.num_rows())).await?;
        report(&format!("ours, {} columns", projection.len()), start, lines);

        let start = cpu_seconds();
        for path in &paths {
            let text = BufReader::with_capacity(128 << 10, zstd::Decoder::new(std::fs::File::open(path)?)?);
            let reader = arrow::json::ReaderBuilder::new(Arc::new(schema.project(&projection)?));
            reader.build(text)?.try_for_each(|batch| batch.map(drop))?;
        }
        report(&format!("Arrow's, {} columns", projection.len()), start, lines);
    }
    let start = cpu_seconds();
    for path in &paths {
        let mut sink = std::io::BufWriter::with_capacity(128 << 10, std::io::sink());
        std::io::copy(&mut zstd::Decoder::new(std::fs::File::open(path)?)?, &mut sink)?;
    }
    report("decompressing alone", start, lines);
    Ok(())
}

fn report(name: &str, start: f64, lines: usize) {
    println!("{name:22} {:.3} µs of CPU a line", (cpu_seconds() - start) * 1e6 / lines as f64);
}

fn cpu_seconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live value of the type that the call fills.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
