//! The folder, the block store and the budget, by themselves.

use std::fs;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use bytesize::ByteSize;
use reweave_protocol::fetch::{CHUNK_BYTES, End, Part, Want};
use reweave_scheduler::TaskId;
use reweave_shuffle::{Routing, Spread, Writer};

use crate::block_store::{BlockStore, StoredOutput};
use crate::budget::Budget;
use crate::folder::Folder;

#[test]
fn a_worker_wipes_only_what_a_dead_worker_left() {
    let dir = tempfile::tempdir().unwrap();
    let users = ["notes.txt", "data/table.csv", "reweave-worker-0/data/precious"].map(|name| dir.path().join(name));
    for path in &users {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "mine").unwrap();
    }
    let leave_file = |folder: &Folder| {
        let place = std::mem::ManuallyDrop::new(folder.temp_path("output"));
        fs::write(&place.path, "rows").unwrap();
        place.path.clone()
    };
    let (living, dying) = (Folder::claim(dir.path(), None, 0).unwrap(), Folder::claim(dir.path(), None, 0).unwrap());
    let (kept, orphan) = (leave_file(&living), leave_file(&dying));

    drop(dying);
    let successor = Folder::claim(dir.path(), None, 0).unwrap();
    assert!(!orphan.exists());
    successor.vacate().unwrap();
    assert!(kept.exists() && users.iter().all(|path| path.exists()));
}

#[tokio::test]
async fn a_block_store_without_room_reads_indexes_from_the_files_and_checks_them() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::claim(dir.path(), None, 0).unwrap();
    let write = |path: &std::path::Path, rows| {
        let routing = Routing::new(vec![0], Vec::new(), Spread::Even(100));
        let mut writer = Writer::new(fs::File::create(path).unwrap(), &routing, 1 << 20, 1 << 20, 0);
        let column: ArrayRef = Arc::new(Int64Array::from_iter_values(0..rows));
        writer.write(RecordBatch::try_from_iter([("n", column)]).unwrap()).unwrap();
        writer.finish().unwrap().1
    };
    let segment = async |store: &BlockStore| {
        let want = Want { stage: 0, part: Part::Buckets(std::iter::once(10..20).collect()), producers: vec![0] };
        let chunk = store.read(0, &[want]).next().await.unwrap().unwrap();
        (chunk.sections[0].end, chunk.data)
    };
    let [(roomy, _), (full, path)] = [1 << 20, 0].map(|room| {
        let (store, place) = (BlockStore::new(room, 10, &Default::default()), folder.temp_path("output"));
        let path = place.path.clone();
        let digest = write(&path, 1000);
        store.keep(TaskId { job: 0, stage: 0, index: 0 }, StoredOutput::open(place, digest).unwrap());
        (store, path)
    });

    assert!(!segment(&roomy).await.1.is_empty());
    assert_eq!(segment(&full).await, segment(&roomy).await);
    write(&path, 2000);
    assert_eq!(segment(&full).await, (Some(End::Bad), Vec::new()));
}

#[test]
fn the_shares_of_memory_never_add_up_to_more_than_there_is() {
    for (memory, slots) in [(256, 1), (512, 1), (512, 8), (4096, 1), (65_536, 32)] {
        let memory = ByteSize::mib(memory);
        let budget = Budget::new(memory, Some(slots)).unwrap();
        let transport = budget.staging_bytes + budget.index_bytes + (budget.fetches + budget.answers) * CHUNK_BYTES;
        assert!(budget.slot_memory * u64::from(slots) + transport as u64 <= memory.as_u64() * 7 / 8, "{budget:?}");
    }
    assert!(Budget::new(ByteSize::mib(512), Some(64)).unwrap_err().to_string().contains("--memory"));
}
