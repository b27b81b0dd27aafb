//! Where an attempt's input waits for a slot: in memory while the worker's budget lasts, then in one scratch file.
//!
//! Nothing ever waits for the budget, so an attempt that is stuck with much input cannot hold up another.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tokio::sync::{OnceCell, OwnedSemaphorePermit};

use crate::Worker;
use crate::folder::Place;

/// Some bytes of input. What they take is given back when the last part of their chunk is dropped.
pub enum Stored {
    Memory(Bytes),
    Disk(Arc<Scratch>, Range<u64>),
}

impl Stored {
    pub fn slice(&self, part: Range<usize>) -> Self {
        match self {
            Self::Memory(bytes) => Self::Memory(bytes.slice(part)),
            Self::Disk(scratch, whole) => {
                Self::Disk(scratch.clone(), whole.start + part.start as u64..whole.start + part.end as u64)
            }
        }
    }

    /// May block on the disk.
    pub fn load(self) -> io::Result<Bytes> {
        match self {
            Self::Memory(bytes) => Ok(bytes),
            Self::Disk(scratch, span) => {
                let mut blocks = vec![0; (span.end - span.start) as usize];
                scratch.file.read_exact_at(&mut blocks, span.start)?;
                // They were sound when they were written, but our own disk can damage them as well as the source's.
                reweave_shuffle::verify(&blocks).map_err(io::Error::other)?;
                Ok(blocks.into())
            }
        }
    }
}

pub struct Scratch {
    file: File,
    length: AtomicU64,
    _place: Place,
}

#[derive(Default)]
pub struct Staging {
    scratch: OnceCell<Arc<Scratch>>,
}

impl Staging {
    pub async fn store(&self, worker: &Worker, data: Vec<u8>) -> io::Result<Stored> {
        let size = u32::try_from(data.capacity()).unwrap_or(u32::MAX);
        if let Ok(permit) = worker.staging_bytes.clone().try_acquire_many_owned(size) {
            return Ok(Stored::Memory(Bytes::from_owner(Counted { data, _permit: permit })));
        }
        let create = || {
            let place = worker.folder.place("staged");
            worker.writers.run(|| {
                let file = File::options().read(true).write(true).create_new(true).open(&place.path)?;
                Ok(Arc::new(Scratch { file, length: AtomicU64::new(0), _place: place }))
            })
        };
        let (scratch, length) = (self.scratch.get_or_try_init(create).await?.clone(), data.len() as u64);
        let start = scratch.length.fetch_add(length, Ordering::Relaxed);
        let stored = Stored::Disk(scratch.clone(), start..start + length);
        worker.writers.run(move || scratch.file.write_all_at(&data, start)).await.map(|()| stored)
    }
}

struct Counted {
    data: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}
