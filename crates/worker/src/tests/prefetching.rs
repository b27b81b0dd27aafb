//! Prefetching changes when input is fetched, and never what a task reads.

use std::ops::Range;

use reweave_protocol::control::Term;
use reweave_scheduler::{AttemptId, Dependency, News, Order, input_term};
use reweave_shuffle::Read;

use super::rig::*;

/// Enough numbers to fill several chunks.
const MANY: i64 = 400_000;

fn prefetch(producers: Range<u32>, buckets: Range<u32>, expected_bytes: Option<u64>) -> Order {
    Order::Prefetch { job: JOB, inputs: vec![Dependency { stage: MAPS, producers, buckets }], rank: 0, expected_bytes }
}

#[tokio::test]
async fn a_task_reads_the_same_rows_in_the_same_order_however_much_was_prefetched() {
    for memory in ["4GiB", "336MiB", "64MiB"] {
        let coordinator = Coordinator::start().await;
        let (_a, mut source, peer) = coordinator.hire(0, &[]).await;
        let (node, mut reader, _) = coordinator.hire(1, &["--memory", memory]).await;
        for index in 0..4 {
            source.run(first(map(index)), Work::Make(i64::from(index) * MANY..i64::from(index + 1) * MANY)).await;
        }
        reader.locate(0..4, Some(&peer));
        let mut attempts = (0..).map(|index| first(reduce(index)));

        for producers in [0..4, 1..3] {
            let digest = reader.run(attempts.next().unwrap(), Work::read_all(producers.clone())).await.input_digest;
            let numbers = reader.numbers();
            for buckets in [1..2, 1..3, 0..BUCKETS] {
                reader.order(prefetch(0..4, buckets, None));
                let product = reader.run(attempts.next().unwrap(), Work::read_all(producers.clone())).await;
                assert_eq!(product.input_digest, digest);
                assert!(reader.numbers() == numbers, "the rows differ with {memory}");
            }
            reader.order(Order::Release { job: JOB, stage: MAPS, buckets: None });
        }
        eventually(|| node.files("staged").is_empty()).await;
        eventually(|| node.worker.staging_bytes.available_permits() == node.worker.budget.staging_bytes).await;
    }
}

#[tokio::test]
async fn what_was_prefetched_as_it_was_produced_outlasts_its_source() {
    let coordinator = Coordinator::start().await;
    let (lost_node, mut lost, lost_peer) = coordinator.hire(0, &[]).await;
    let (_b, mut kept, kept_peer) = coordinator.hire(1, &[]).await;
    let (node, mut reader, _) = coordinator.hire(2, &[]).await;
    reader.locate(0..2, None);
    reader.order(prefetch(0..2, 0..BUCKETS, Some(10 << 20)));

    lost.run(first(map(0)), Work::Make(0..10)).await;
    reader.locate(0..1, Some(&lost_peer));
    eventually(|| node.worker.staging_bytes.available_permits() < node.worker.budget.staging_bytes).await;
    drop(lost_node);
    reader.locate(0..1, None);
    kept.run(first(map(1)), Work::Make(10..20)).await;
    reader.locate(1..2, Some(&kept_peer));

    // A second reader, such as a window after its summaries, fetches nothing either.
    for index in 0..2 {
        reader.run(first(reduce(index)), Work::read_all(0..2)).await;
        reader.expect_numbers(0..20);
        reader.locate(0..2, None);
    }
}

#[tokio::test]
async fn a_prefetch_goes_on_under_a_successor_and_ends_with_its_job_log() {
    let other = Coordinator::start().await;
    let (lost_node, mut lost, lost_peer) = other.hire(0, &[]).await;
    let (_b, mut kept, kept_peer) = other.hire(1, &[]).await;
    let coordinator = Coordinator::start().await;
    let (node, mut reader, _) = coordinator.hire(2, &[]).await;
    lost.run(first(map(0)), Work::Make(0..10)).await;
    kept.run(first(map(1)), Work::Make(10..20)).await;
    reader.locate(0..2, None);
    reader.locate(0..1, Some(&lost_peer));
    reader.order(prefetch(0..2, 0..BUCKETS, None));
    reader.run(first(reduce(0)), Work::read_all(0..1)).await;
    reader.expect_quiet(2).await;
    drop((lost_node, reader));

    let held = |buckets| [(JOB, Dependency { stage: MAPS, producers: 0..2, buckets })];
    let (hello, mut reader) = coordinator.welcome(Term { epoch: 3, ..TERM }, 2).await;
    assert_eq!(hello.inventory.prefetched, held(0..BUCKETS));
    reader.locate(1..2, Some(&kept_peer));
    reader.run(first(reduce(1)), Work::read_all(0..2)).await;
    reader.expect_numbers(0..20);

    reader.order(Order::Release { job: JOB, stage: MAPS, buckets: Some(0..1) });
    reader.run(first(map(2)), Work::Make(0..1)).await;
    drop(reader);
    let (hello, _reader) = coordinator.welcome(Term { log: TERM.log + 1, ..TERM }, 2).await;
    assert_eq!(hello.inventory.prefetched, held(1..BUCKETS));
    eventually(|| node.worker.prefetch_bytes.available_permits() == node.worker.budget.prefetch_bytes).await;
}

#[tokio::test]
async fn a_bucket_that_is_far_larger_than_expected_is_left_at_its_producers() {
    let coordinator = Coordinator::start().await;
    let (_a, mut source, peer) = coordinator.hire(0, &[]).await;
    let (_b, mut reader, _) = coordinator.hire(1, &[]).await;
    source.run(first(map(0)), Work::Make(0..MANY)).await;
    reader.locate(0..1, Some(&peer));
    reader.order(prefetch(0..1, 0..BUCKETS, Some(1_000)));
    reader.run(first(reduce(0)), Work::read_all(0..1)).await;
    reader.expect_numbers(0..MANY);

    reader.locate(0..1, None);
    reader.launch(first(reduce(1)), 0, Work::Read(vec![Read::new(MAPS, 0..1, 0..1)]));
    reader.expect_quiet(2).await;
    reader.locate(0..1, Some(&peer));
    reader.expect_finished(first(reduce(1))).await;
}

#[tokio::test]
async fn buckets_from_two_versions_of_an_output_pass_for_neither() {
    let coordinator = Coordinator::start().await;
    let (_a, mut old, old_peer) = coordinator.hire(0, &[]).await;
    let (_b, mut new, new_peer) = coordinator.hire(1, &[]).await;
    let (_c, mut reader, _) = coordinator.hire(2, &[]).await;
    let versions = [old.run(first(map(0)), Work::Make(0..50)).await, new.run(first(map(0)), Work::Make(50..99)).await];
    reader.locate(0..1, Some(&old_peer));
    reader.order(prefetch(0..1, 0..2, None));
    reader.run(first(reduce(0)), Work::Read(vec![Read::new(MAPS, 0..1, 0..2)])).await;

    reader.locate(0..1, Some(&new_peer));
    let mixed = reader.run(first(reduce(1)), Work::read_all(0..1)).await.input_digest;
    assert!(versions.iter().all(|version| mixed != input_term(MAPS, 0, version.digest)));

    reader.order(Order::Release { job: JOB, stage: MAPS, buckets: None });
    let product = reader.run(first(reduce(2)), Work::read_all(0..1)).await;
    assert_eq!(product.input_digest, input_term(MAPS, 0, versions[1].digest));
    reader.expect_numbers(50..99);
}

#[tokio::test]
async fn prefetched_input_that_the_disk_has_damaged_fails_one_attempt_and_is_fetched_again() {
    let coordinator = Coordinator::start().await;
    let (_a, mut source, peer) = coordinator.hire(0, &[]).await;
    let (node, mut reader, _) = coordinator.hire(1, &["--memory", "64MiB"]).await;
    source.run(first(map(0)), Work::Make(0..MANY)).await;
    reader.locate(0..1, Some(&peer));
    reader.order(prefetch(0..1, 0..BUCKETS, None));
    reader.run(first(reduce(0)), Work::read_all(0..1)).await;

    // The first bytes are an index, which must be checked as the blocks are.
    let file = std::fs::File::options().write(true).open(&node.files("staged")[0]).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[7], 0).unwrap();
    reader.launch(first(reduce(1)), 0, Work::read_all(0..1));
    assert!(matches!(reader.news().await, News::Failed(..)));
    reader.run(first(reduce(2)), Work::read_all(0..1)).await;
    reader.expect_numbers(0..MANY);
}

#[tokio::test]
async fn prefetched_blocks_that_have_changed_places_are_fetched_again() {
    let coordinator = Coordinator::start().await;
    let (_a, mut source, peer) = coordinator.hire(0, &[]).await;
    let (node, mut reader, _) = coordinator.hire(1, &["--memory", "64MiB"]).await;
    source.run(first(map(0)), Work::Make(0..MANY)).await;
    reader.locate(0..1, Some(&peer));
    reader.order(prefetch(0..1, 0..BUCKETS, None));
    reader.run(first(reduce(0)), Work::read_all(0..1)).await;

    let file = node.files("staged").remove(0);
    let mut bytes = std::fs::read(&file).unwrap();
    let end_of_block = |start: usize| {
        let end = start + 8 + u32::from_le_bytes(*bytes[start..].first_chunk()?) as usize;
        reweave_shuffle::verify(bytes.get(start..end)?).ok().map(|()| end)
    };
    let two_blocks = |start| end_of_block(start).and_then(|middle| Some((start, middle, end_of_block(middle)?)));
    let (start, middle, end) = (0..bytes.len()).find_map(two_blocks).unwrap();
    bytes[start..end].rotate_left(middle - start);
    std::fs::write(&file, bytes).unwrap();
    reader.launch(first(reduce(1)), 0, Work::read_all(0..1));
    assert!(matches!(reader.news().await, News::Failed(..)));
    reader.run(first(reduce(2)), Work::read_all(0..1)).await;
    reader.expect_numbers(0..MANY);
}

#[tokio::test]
async fn a_released_bucket_leaves_the_disk_and_is_fetched_again_if_it_is_wanted() {
    let coordinator = Coordinator::start().await;
    let (_a, mut source, peer) = coordinator.hire(0, &[]).await;
    let (node, mut reader, _) = coordinator.hire(1, &["--memory", "64MiB"]).await;
    source.run(first(map(0)), Work::Make(0..MANY)).await;
    reader.locate(0..1, Some(&peer));
    reader.order(prefetch(0..1, 0..BUCKETS, None));
    reader.run(first(reduce(0)), Work::read_all(0..1)).await;

    let file = node.files("staged").remove(0);
    let blocks = || std::os::unix::fs::MetadataExt::blocks(&file.metadata().unwrap());
    let before = blocks();
    reader.order(Order::Release { job: JOB, stage: MAPS, buckets: Some(1..3) });
    eventually(|| blocks() < before * 2 / 3).await;
    reader.run(first(reduce(1)), Work::read_all(0..1)).await;
    reader.expect_numbers(0..MANY);
}

#[tokio::test]
async fn a_prefetch_that_is_too_large_for_the_page_cache_is_read_back_exactly() {
    let coordinator = Coordinator::start().await;
    let (_a, mut source, peer) = coordinator.hire(0, &[]).await;
    let (node, mut reader, _) = coordinator.hire(1, &["--memory", "1GiB"]).await;
    for index in 0..10 {
        source.run(first(map(index)), Work::Make(i64::from(index) * MANY..i64::from(index + 1) * MANY)).await;
    }
    reader.locate(0..10, Some(&peer));
    reader.order(prefetch(0..10, 0..BUCKETS, Some(1 << 30)));
    reader.run(first(reduce(0)), Work::read_all(0..10)).await;
    reader.expect_numbers(0..10 * MANY);

    eventually(|| node.worker.prefetch_bytes.available_permits() == node.worker.budget.prefetch_bytes).await;
    assert_eq!(node.files("staged").len(), 1);
    reader.locate(0..10, None);
    reader.run(first(reduce(1)), Work::read_all(3..4)).await;
    reader.expect_numbers(3 * MANY..4 * MANY);
}

#[tokio::test]
async fn attempts_that_overlap_share_one_fetch_of_a_broadcast_until_it_is_released() {
    for memory in ["4GiB", "128MiB"] {
        let coordinator = Coordinator::start().await;
        let (_a, mut source, peer) = coordinator.hire(0, &[]).await;
        let (node, mut reader, _) = coordinator.hire(1, &["--memory", memory, "--slots", "2"]).await;
        let broadcast = || vec![Dependency { stage: MAPS, producers: 0..1, buckets: 0..BUCKETS }];
        let mut attempts = (1..).map(|index| first(reduce(index)));
        let mut read = async |reader: &mut Control| {
            let attempt = attempts.next().unwrap();
            reader.launch_with(attempt, 0, Work::read_all(0..1), broadcast());
            reader.expect_finished(attempt).await;
        };
        source.run(first(map(0)), Work::Make(0..MANY)).await;
        reader.locate(0..1, Some(&peer));
        reader.launch_with(first(reduce(0)), 0, Work::Hang, broadcast());
        read(&mut reader).await;
        reader.expect_numbers(0..MANY);

        // Only a new fetch could see this version.
        source.order(Order::Drop(map(0)));
        source.run(AttemptId { task: map(0), number: 2 }, Work::Make(0..5)).await;
        read(&mut reader).await;
        reader.expect_numbers(0..MANY);
        reader.order(Order::Release { job: JOB, stage: MAPS, buckets: None });
        read(&mut reader).await;
        reader.expect_numbers(0..5);

        eventually(|| node.files("staged").is_empty()).await;
        eventually(|| node.worker.staging_bytes.available_permits() == node.worker.budget.staging_bytes).await;
    }
}
