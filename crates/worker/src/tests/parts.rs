//! The folder and the budget, by themselves.

use std::fs;

use bytesize::ByteSize;

use crate::budget::{Budget, CHUNK_BYTES};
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
        let place = std::mem::ManuallyDrop::new(folder.place("output"));
        fs::write(&place.path, "rows").unwrap();
        place.path.clone()
    };
    let (living, dying) = (Folder::claim(dir.path()).unwrap(), Folder::claim(dir.path()).unwrap());
    let (kept, orphan) = (leave_file(&living), leave_file(&dying));

    drop(dying);
    let successor = Folder::claim(dir.path()).unwrap();
    assert!(!orphan.exists());
    successor.vacate().unwrap();
    assert!(kept.exists() && users.iter().all(|path| path.exists()));
}

#[test]
fn the_shares_of_memory_never_add_up_to_more_than_there_is() {
    for (memory, slots) in [(256, 1), (512, 1), (512, 8), (4096, 1), (65_536, 32)] {
        let memory = ByteSize::mib(memory);
        let budget = Budget::new(memory, Some(slots)).unwrap();
        let transport = budget.staging_bytes + (budget.fetches + budget.answers) * CHUNK_BYTES;
        assert!(budget.slot_memory * u64::from(slots) + transport as u64 <= memory.as_u64() * 7 / 8, "{budget:?}");
    }
    assert!(Budget::new(ByteSize::mib(512), Some(64)).unwrap_err().to_string().contains("--memory"));
}
