//! Work outlasts coordinators, and only the newest is obeyed.

use std::sync::atomic::Ordering::SeqCst;

use reweave_protocol::control::{Term, ToWorker};
use reweave_scheduler::{AttemptId, Failure, Inventory, News, Order};

use super::rig::*;
use crate::event::Event;
use crate::feed::Feed;
use crate::slots;
use crate::task_process::Assignment;

#[tokio::test]
async fn a_result_is_told_to_each_coordinator_until_it_is_logged() {
    let coordinator = Coordinator::start().await;
    let (_node, mut control, _) = coordinator.hire(0, &[]).await;
    let attempt = first(map(0));
    control.launch(attempt, 0, Work::Make(0..10));
    let product = control.expect_finished(attempt).await;
    let outputs = vec![(map(0), product.digest)];

    drop(control);
    let (hello, mut control) = coordinator.welcome(TERM, 3).await;
    assert_eq!(hello.term, Some(TERM));
    assert_eq!(hello.inventory, Inventory { running: vec![attempt], outputs: outputs.clone(), ..Inventory::default() });
    assert_eq!(control.expect_finished(attempt).await, product);
    control.send(ToWorker::Logged(attempt));
    control.expect_quiet(2).await;

    drop(control);
    assert_eq!(coordinator.welcome(TERM, 3).await.0.inventory, Inventory { outputs, ..Inventory::default() });
}

/// The test's own thread is the one on which the worker fetches and serves.
#[tokio::test]
async fn heartbeats_go_out_while_the_thread_of_the_transfers_is_busy() {
    let elsewhere = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let coordinator = elsewhere.spawn(Coordinator::start()).await.unwrap();
    let _node = Node::start(&coordinator.address, &[]);
    let (_, mut control) = elsewhere.spawn(async move { coordinator.welcome(TERM, 0).await }).await.unwrap();
    let heard = futures::executor::block_on(elsewhere.spawn(async move { control.expect_quiet(4).await }));
    elsewhere.shutdown_background();
    heard.unwrap();
}

#[tokio::test]
async fn a_waiting_reader_outlasts_its_coordinator_and_reports_again_by_the_new_ids() {
    let coordinator = Coordinator::start().await;
    let (lost, _, mut peer) = coordinator.hire(0, &[]).await;
    drop(lost);
    let coordinator = Coordinator::start().await;
    let (_node, mut control, mut itself) = coordinator.hire(1, &[]).await;
    control.locate(0..1, Some(&peer));
    control.launch(first(reduce(0)), 0, Work::read_all(0..1));
    assert_eq!(control.news().await, News::SourceUnreachable { source: 0, retries: 0 });

    drop(control);
    (itself.id, peer.id) = (0, 9);
    let (hello, mut control) = coordinator.welcome(Term { epoch: 3, ..TERM }, itself.id).await;
    assert_eq!(hello.inventory.running, [first(reduce(0))]);
    control.locate(0..1, Some(&peer));
    assert!(matches!(control.news().await, News::SourceUnreachable { source: 9, .. }));

    control.run(first(map(0)), Work::Make(0..10)).await;
    control.locate(0..1, Some(&itself));
    control.expect_finished(first(reduce(0))).await;
    control.expect_numbers(0..10);
}

#[tokio::test]
async fn a_silent_coordinator_is_left_for_its_successor_and_never_obeyed_again() {
    let (old, new) = (Coordinator::start().await, Coordinator::start().await);
    new.is_standby.store(true, SeqCst);
    let node = Node::start(&format!("{},{}", new.address, old.address), &[]);
    let (_, mut control) = old.welcome(TERM, 0).await;
    control.run(first(map(0)), Work::Make(0..10)).await;

    old.is_standby.store(true, SeqCst);
    control.is_paused.store(true, SeqCst);
    new.is_standby.store(false, SeqCst);
    let (hello, mut successor) = new.welcome(Term { epoch: 3, ..TERM }, 0).await;
    assert_eq!(hello.inventory.outputs.len(), 1);
    successor.expect_quiet(1).await;

    new.is_standby.store(true, SeqCst);
    old.is_standby.store(false, SeqCst);
    drop(successor);
    let (_, mut stale) = old.welcome(TERM, 0).await;
    stale.order(Order::ForgetJob(JOB));
    assert_eq!(soon(stale.any_news()).await, None);
    assert!(!node.worker.block_store.is_empty());
}

#[tokio::test]
async fn another_job_log_wipes_everything_though_its_job_ids_are_the_same() {
    let coordinator = Coordinator::start().await;
    let (node, mut control, _) = coordinator.hire(0, &[]).await;
    control.launch(first(map(0)), 0, Work::Make(0..10));
    control.expect_finished(first(map(0))).await;

    drop(control);
    let (_, mut control) = coordinator.welcome(Term { log: 8, epoch: 0 }, 0).await;
    control.expect_quiet(2).await;
    eventually(|| node.files("").is_empty()).await;
}

#[tokio::test]
async fn the_lowest_rank_takes_the_slot_that_an_abort_frees() {
    let coordinator = Coordinator::start().await;
    let (node, mut control, _) = coordinator.hire(0, &[]).await;
    control.launch(first(map(9)), 0, Work::Hang);
    while soon(control.any_news()).await != Some(News::Computing(first(map(9)))) {}
    for index in [2, 3, 0, 1] {
        control.launch(first(map(index)), index.into(), Work::Make(0..10));
    }
    // Heartbeats go on while the slot is taken.
    control.expect_quiet(2).await;

    control.order(Order::Abort(first(map(1))));
    control.expect_quiet(2).await;
    control.order(Order::Abort(first(map(9))));
    // An attempt frees its slot before its output is opened, so they may finish in another order.
    let (mut started, mut finished) = (Vec::new(), Vec::new());
    soon(async {
        while finished.len() < 3 {
            match control.any_news().await {
                Some(News::Computing(attempt)) => started.push(attempt),
                Some(News::Finished(attempt, _)) => finished.push(attempt),
                news => assert!(matches!(news, Some(News::Heartbeat(_))), "{news:?}"),
            }
        }
    })
    .await;
    assert_eq!(started, [0, 2, 3].map(|index| first(map(index))));
    assert!(started.iter().all(|attempt| finished.contains(attempt)), "{finished:?}");
    control.order(Order::ForgetJob(JOB));
    eventually(|| node.files("").is_empty()).await;
}

#[tokio::test]
async fn a_crash_costs_its_task_alone() {
    let coordinator = Coordinator::start().await;
    let (node, mut control, itself) = coordinator.hire(0, &[]).await;
    control.run(first(map(0)), Work::Make(0..10)).await;
    control.launch(first(map(1)), 0, Work::Crash);
    assert!(matches!(control.news().await, News::Failed(_, Failure::Overrun(what)) if what.contains("SIGABRT")));

    control.locate(0..1, Some(&itself));
    control.run(first(reduce(0)), Work::read_all(0..1)).await;
    control.expect_numbers(0..10);
    eventually(|| node.files("").len() == 1).await;
}

#[tokio::test]
async fn a_task_that_makes_no_progress_shows_as_a_stall() {
    let coordinator = Coordinator::start().await;
    let (_node, mut control, _) = coordinator.hire(0, &[]).await;
    control.launch(first(map(0)), 0, Work::Hang);
    soon(async { while !matches!(control.any_news().await, Some(News::Heartbeat(it)) if it.stalled_ms > 900) {} })
        .await;
}

#[tokio::test]
async fn a_second_attempt_reports_the_output_that_is_here_already() {
    let coordinator = Coordinator::start().await;
    let (node, mut control, itself) = coordinator.hire(0, &[]).await;
    let product = control.run(first(map(0)), Work::Make(0..10)).await;
    assert_eq!(control.run(AttemptId { task: map(0), number: 2 }, Work::Make(50..70)).await, product);

    control.locate(0..1, Some(&itself));
    control.run(first(reduce(0)), Work::read_all(0..1)).await;
    control.expect_numbers(0..10);
    eventually(|| node.files("").len() == 1).await;
}

#[tokio::test]
async fn a_draining_worker_serves_until_it_is_told_to_leave() {
    let coordinator = Coordinator::start().await;
    let (mut node, mut source, peer) = coordinator.hire(0, &[]).await;
    let (_b, mut reader, _) = coordinator.hire(1, &[]).await;
    source.run(first(map(0)), Work::Make(0..10)).await;
    node.worker.events.send(Event::Drain { notice: Default::default() });
    assert_eq!(source.news().await, News::Draining { left_ms: 0 });

    drop(source);
    let (hello, source) = coordinator.welcome(TERM, 0).await;
    assert_eq!(hello.inventory.draining, Some(0));
    reader.locate(0..1, Some(&peer));
    reader.run(first(reduce(0)), Work::read_all(0..1)).await;
    source.order(Order::Leave);
    soon(&mut node.exit).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_wrong_token_ends_the_worker_with_advice() {
    let coordinator = Coordinator::start().await;
    let error = soon(Node::start(&coordinator.address, &["--worker-token", "wrong"]).exit).await.unwrap().unwrap_err();
    assert!(error.to_string().contains("--worker-token"), "{error}");
}

#[tokio::test]
async fn nothing_of_a_stage_that_was_never_logged_passes_for_the_one_that_takes_its_number() {
    let coordinator = Coordinator::start().await;
    let (_node, mut control, itself) = coordinator.hire(0, &[]).await;
    let inputs = vec![reweave_scheduler::Dependency { stage: MAPS, producers: 0..1, buckets: 0..BUCKETS }];
    for (epoch, numbers) in [(3, 0..10), (4, 10..30)] {
        control.launch(first(map(0)), 0, Work::Make(numbers.clone()));
        control.expect_finished(first(map(0))).await;
        control.locate(0..1, Some(&itself));
        control.order(Order::Prefetch { job: JOB, inputs: inputs.clone(), rank: 0, expected_bytes: None });
        control.run(first(reduce(0)), Work::read_all(0..1)).await;
        control.expect_numbers(numbers);
        drop(control);
        (_, control) = coordinator.welcome_to_stages(Term { epoch, ..TERM }, 0, 0).await;
    }
}

/// Tokio panics there if it cannot start a thread to read the disk.
#[tokio::test]
async fn a_panic_while_a_task_is_fed_costs_the_attempt_and_not_the_slot() {
    let coordinator = Coordinator::start().await;
    let (node, mut control, _) = coordinator.hire(0, &[]).await;
    let (plan, task) = Work::read_all(0..1).planned();
    let paths = ["shuffle", "scratch"].map(|kind| node.worker.folder.temp_path(kind));
    let [output, scratch] = paths.each_ref().map(|temp| temp.path.clone());
    let (plan, task, limits) = (plan.encode(), task.encode(), Default::default());
    let work = slots::Work {
        attempt: first(reduce(0)),
        assignment: Assignment { tag: "starved".into(), plan, task, index: 0, output, scratch, limits },
        slots: 1,
        feeds: vec![Feed::new(Box::new(std::iter::from_fn(|| panic!("no thread"))), u64::MAX, true)],
        store_rows: Box::new(|_, _| unreachable!("it stores no rows")),
        on_start: Box::new(|| {}),
        paths,
    };
    let failure = soon(node.worker.slots.run(0, work)).await.err();
    assert_eq!(failure, Some(Failure::Transient("its process was killed".into())));
    control.run(first(map(0)), Work::Make(0..10)).await;
}
