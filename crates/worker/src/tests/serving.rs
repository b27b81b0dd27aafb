//! What strangers, probes and crowds can do to a worker's port.

use std::time::Duration;

use futures::FutureExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reweave_protocol::control::Peer;
use reweave_protocol::fetch::{Answer, Connection, Part, Request, Want};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::rig::*;
use crate::server::SILENT;

fn request(peer: &Peer, part: Part, producers: Vec<u32>) -> Request {
    let wants = vec![Want { stage: MAPS, part, producers }];
    Request {
        token: Some(TOKEN.into()),
        log: TERM.log,
        incarnation: peer.incarnation,
        job: JOB,
        wants,
        neighbourhood: None,
    }
}

async fn ask(peer: &Peer, request: &Request) -> (Answer, TcpStream) {
    let mut stream = TcpStream::connect(&peer.address).await.unwrap();
    let mut connection = Connection::new(&mut stream, Duration::MAX);
    connection.send(request, &[]).await.unwrap();
    (soon(connection.receive()).await.unwrap(), stream)
}

#[tokio::test]
async fn only_the_right_token_log_and_incarnation_get_data() {
    let coordinator = Coordinator::start().await;
    let (_node, mut control, peer) = coordinator.hire(0, &[]).await;
    control.run(first(map(0)), Work::Make(0..10)).await;
    let right = request(&peer, Part::File, vec![0]);
    assert!(matches!(ask(&peer, &right).await.0, Answer::Chunk(_)));

    for wrong in [
        Request { token: None, ..right.clone() },
        Request { token: Some("sesamE".into()), ..right.clone() },
        Request { log: 8, ..right.clone() },
        Request { incarnation: 0, ..right.clone() },
    ] {
        assert!(matches!(ask(&peer, &wrong).await.0, Answer::Refused(_)));
    }
}

#[tokio::test]
async fn a_reader_that_comes_round_after_a_minute_still_has_its_connection() {
    let coordinator = Coordinator::start().await;
    let (_node, mut control, peer) = coordinator.hire(0, &[]).await;
    control.run(first(map(0)), Work::Make(0..10)).await;
    let mut connection = Connection::new(TcpStream::connect(&peer.address).await.unwrap(), Duration::MAX);
    for _ in 0..2 {
        connection.send(&request(&peer, Part::File, vec![0]), &[]).await.unwrap();
        let Answer::Chunk(sections) = soon(connection.receive()).await.unwrap() else { panic!("it sent no chunk") };
        connection.receive_bare(&sections).await.unwrap();
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(60)).await;
        tokio::time::resume();
    }
}

#[tokio::test]
async fn a_probe_is_kept_but_silent_connections_cannot_pile_up() {
    let coordinator = Coordinator::start().await;
    let (_node, mut control, peer) = coordinator.hire(0, &[]).await;
    let is_open = |stream: &TcpStream| stream.readable().now_or_never().is_none();
    let mut silent = vec![TcpStream::connect(&peer.address).await.unwrap()];
    control.expect_quiet(5).await;
    assert!(is_open(&silent[0]));

    for _ in 0..3 * SILENT {
        silent.push(TcpStream::connect(&peer.address).await.unwrap());
    }
    eventually(|| silent.iter().filter(|stream| is_open(stream)).count() == SILENT).await;
    assert!(matches!(ask(&peer, &request(&peer, Part::File, vec![0])).await.0, Answer::Chunk(_)));
}

#[tokio::test]
async fn a_source_with_too_many_readers_is_waited_for_and_not_reported() {
    let coordinator = Coordinator::start().await;
    let (node, mut source, peer) = coordinator.hire(0, &["--memory", "64MiB"]).await;
    let (_b, mut reader, _) = coordinator.hire(1, &[]).await;
    source.run(first(map(0)), Work::Make(0..100_000)).await;
    let endless = request(&peer, Part::File, vec![0; 1000]);
    let mut hogs = Vec::new();
    for _ in 0..node.worker.budget.answers {
        hogs.push(ask(&peer, &endless).await.1);
    }
    assert_eq!(ask(&peer, &endless).await.0, Answer::Busy);

    reader.locate(0..1, Some(&peer));
    reader.launch(first(reduce(0)), 0, Work::read_all(0..1));
    reader.expect_quiet(7).await;
    drop(hogs);
    reader.expect_finished(first(reduce(0))).await;
}

#[tokio::test]
async fn mangled_requests_do_no_harm() {
    let coordinator = Coordinator::start().await;
    let (_node, mut control, peer) = coordinator.hire(0, &[]).await;
    control.run(first(map(0)), Work::Make(0..100)).await;

    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..500 {
        let part = Part::Buckets(std::iter::once(random.random_range(0..9)..random.random_range(0..9)).collect());
        let mut bytes = Vec::new();
        Connection::new(&mut bytes, Duration::MAX)
            .send(&request(&peer, part, vec![0, random.random(), 0]), &[])
            .await
            .unwrap();
        for _ in 0..random.random_range(0..3) {
            let position = random.random_range(0..bytes.len());
            bytes[position] = random.random();
        }
        let mut stream = TcpStream::connect(&peer.address).await.unwrap();
        stream.write_all(&bytes).await.unwrap();
        let _ = stream.shutdown().await;
        let _ = soon(stream.read_to_end(&mut Vec::new())).await;
    }

    control.locate(0..1, Some(&peer));
    control.run(first(reduce(0)), Work::read_all(0..1)).await;
    control.expect_numbers(0..100);
}
