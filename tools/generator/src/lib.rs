//! Makes the nightly job's data: parcel scans as zstd JSON lines, and parcels as Parquet.
//!
//! Every file is a function of the options and its own number. A parcel is computed, never looked up, so the scans of
//! a parcel agree with its row although no machine holds the table, and shards need no shared state.

mod files;
mod parcels;
mod random;
mod scans;
mod totals;
mod world;

use std::cmp::Reverse;
use std::fs::{self, File};
use std::path::Path;
use std::str::FromStr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Context, Result, ensure};

pub use crate::totals::Totals;
use crate::world::{HUBS, World};

#[derive(Clone, Debug)]
pub struct Options {
    /// The number of well-formed lines, over all shards.
    pub scans: u64,
    pub seed: u64,
    /// Makes the twin without skew: equal hubs, no parcel 0 and no tie.
    pub uniform: bool,
    /// The hub that has 30% of the scans.
    pub hot_hub: u32,
    /// Malformed lines to add for each good one. The good lines stay the same.
    pub malformed: f64,
    pub shard: Shard,
}

impl Options {
    pub fn new(scans: u64) -> Self {
        Self { scans, seed: 0, uniform: false, hot_hub: 1, malformed: 0.0, shard: Shard { index: 0, count: 1 } }
    }

    pub fn check(&self) -> Result<()> {
        ensure!((1..=HUBS).contains(&self.hot_hub), "the hot hub must be from 1 to {HUBS}");
        ensure!((0.0..=1.0).contains(&self.malformed), "the rate of malformed lines must be from 0 to 1");
        Ok(())
    }
}

/// The files whose number leaves `index` when divided by `count`.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    index: usize,
    count: usize,
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(index, count)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? }))
            .filter(|shard| shard.index < shard.count)
            .ok_or("expected I/N, with I from 0 to N - 1")
    }
}

/// What one call wrote.
#[derive(Clone, Debug, Default)]
pub struct Written {
    pub files: usize,
    pub bytes: u64,
    pub totals: Totals,
}

/// Writes this shard's part of `folder/scans/` and `folder/parcels/`, on all cores.
pub fn generate(folder: &Path, options: &Options) -> Result<Written> {
    options.check()?;
    let world = World::new(options);
    let scan_files = files::of_scans(&world);
    let parcel_files = files::of_parcels(&world);

    let scans = Table { folder: &folder.join("scans"), ending: "json.zst", rows: scan_files.iter().map(|f| f.lines) };
    let totals = Mutex::new(Totals::new(&world, &scan_files));
    let doubled = parcels::doubled_ids(&world);
    let mut written = scans.write(options.shard, |number, file| {
        let Some(number) = number else { return Ok(zstd::Encoder::new(file, 0)?.finish().map(drop)?) };
        let sums = scans::write(&world, &doubled, number, &scan_files[number], file)?;
        let mut totals = totals.lock().expect("a writer panicked");
        sums.into_iter().for_each(|(hub, sums)| totals.add(hub, sums));
        Ok(())
    })?;
    written.totals = totals.into_inner().expect("a writer panicked");

    let rows = parcel_files.iter().map(|rows| rows.end - rows.start);
    let parcels = Table { folder: &folder.join("parcels"), ending: "parquet", rows };
    let more = parcels.write(options.shard, |number, file| {
        parcels::write(&world, number.map_or(0..0, |number| parcel_files[number].clone()), file)
    })?;

    written.files += more.files;
    written.bytes += more.bytes;
    Ok(written)
}

/// A folder of numbered files.
struct Table<'a, Rows> {
    folder: &'a Path,
    ending: &'a str,
    /// The size of each file, by number.
    rows: Rows,
}

impl<Rows: ExactSizeIterator<Item = u64>> Table<'_, Rows> {
    /// A shard that gets none of the numbers has `fill` make a file without rows, since a bucket has no empty folders.
    fn write(self, shard: Shard, fill: impl Fn(Option<usize>, File) -> Result<()> + Sync) -> Result<Written> {
        let Self { folder, ending, rows } = self;
        let name = |number: usize| format!("part-{number:06}.{ending}");
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        ensure!(
            !folder.join(name(rows.len())).exists(),
            "{} holds files of another data set, which would mix with this one",
            folder.display()
        );

        // Largest first, so that no core is left alone with a large file at the end.
        let mut queue: Vec<_> = rows.enumerate().skip(shard.index).step_by(shard.count).collect();
        queue.sort_by_key(|&(_, rows)| Reverse(rows));
        let next = AtomicUsize::new(0);
        // Files without rows pass for failed downloads unless one with rows is beside them.
        if queue.iter().all(|&(_, rows)| rows == 0) {
            File::create(folder.join("_SUCCESS"))?;
        }
        if queue.is_empty() && shard.count > 1 {
            let empty = folder.join(format!("part-empty-{}.{ending}", shard.index));
            fill(None, File::create(&empty)?)?;
            return Ok(Written { files: 1, bytes: empty.metadata()?.len(), ..Written::default() });
        }

        let write_one = |number: usize| -> Result<u64> {
            // Tables ignore names that start with a dot, so a file cut short by Ctrl-C is never read.
            let hidden = folder.join(format!(".{}.partial", name(number)));
            fill(Some(number), File::create(&hidden)?)?;
            let bytes = hidden.metadata()?.len();
            fs::rename(&hidden, folder.join(name(number)))?;
            Ok(bytes)
        };
        let drain_queue = || -> Result<u64> {
            std::iter::from_fn(|| queue.get(next.fetch_add(1, Ordering::Relaxed)))
                .map(|&(number, _)| {
                    write_one(number).with_context(|| format!("cannot write {}", folder.join(name(number)).display()))
                })
                .sum()
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let bytes = thread::scope(|scope| {
            let threads: Vec<_> = (0..cores).map(|_| scope.spawn(drain_queue)).collect();
            threads.into_iter().map(|thread| thread.join().expect("a writer panicked")).sum::<Result<u64>>()
        })?;
        Ok(Written { files: queue.len(), bytes, ..Written::default() })
    }
}
