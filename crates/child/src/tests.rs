//! The child in these tests is the test program itself, told to run only [`child`].

use std::hint::black_box;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::StreamExt;

use crate::{Child, Exit, connect, count, private_bytes};

const LIMIT: u64 = 64 << 20;
const BUFFER_BYTES: usize = 100_000;

async fn start() -> Child<String, String> {
    Child::start(&["--exact", "tests::child", "--ignored"], LIMIT, Some(BUFFER_BYTES)).await.unwrap()
}

async fn ask(child: &mut Child<String, String>, request: &str) -> Result<String, Exit> {
    child.sender.send(&request.to_owned());
    Ok(child.receive().await?.0)
}

#[tokio::test]
#[ignore = "the other tests run it as their child"]
async fn child() {
    fn recurse(depth: u64) -> u64 {
        if black_box(depth) == u64::MAX { 0 } else { black_box(recurse(depth + 1)) }
    }
    let Ok((sender, mut receiver)) = connect::<String, String>() else { return };
    let (mut grandchildren, mut kept) = (Vec::new(), Vec::new());
    while let Some((request, payload)) = receiver.next().await {
        match request.as_str() {
            "echo" => sender.send_with(&request, vec![payload]),
            "keep" => kept.push(payload),
            "return all" => sender.send_with(&request, std::mem::take(&mut kept)),
            "ask for too much" => count(2 * LIMIT as isize),
            "fill uncounted memory" => black_box(vec![1u8; 2 * LIMIT as usize]).leak().fill(2),
            "overflow the stack" => sender.send(&recurse(0).to_string()),
            "start a child that spins" => {
                let mut child = start().await;
                ask(&mut child, "echo").await.unwrap();
                child.sender.send(&"spin".to_owned());
                sender.send(&child.id.to_string());
                grandchildren.push(child);
            }
            _ => loop {
                std::thread::park();
            },
        }
    }
}

#[tokio::test]
async fn a_new_child_is_not_measured_as_its_parent() {
    let ballast = black_box(vec![1u8; 2 * LIMIT as usize]);
    // A child cannot leave its parent's memory while the parent's threads map and unmap some.
    static IS_OVER: AtomicBool = AtomicBool::new(false);
    for _ in 0..4 {
        std::thread::spawn(|| {
            while !IS_OVER.load(Ordering::Relaxed) {
                black_box(Vec::<u8>::with_capacity(LIMIT as usize));
            }
        });
    }
    for _ in 0..300 {
        let mut child = start().await;
        assert!(private_bytes(child.id) < LIMIT);
        child.kill().await;
    }
    IS_OVER.store(true, Ordering::Relaxed);
    drop(ballast);
}

#[tokio::test]
async fn a_payload_of_many_pieces_arrives_whole() {
    let mut child = start().await;
    let pieces: Vec<Bytes> = (0..5000).map(|number| vec![number as u8; number].into()).collect();
    child.sender.send_with(&"echo".to_owned(), pieces.clone());
    assert!(child.receive().await == Ok(("echo".to_owned(), pieces.concat().into())));
    assert_eq!(ask(&mut child, "echo").await.unwrap(), "echo");
}

#[tokio::test]
async fn a_payload_stays_as_it_was_sent_while_the_child_keeps_it() {
    let mut child = start().await;
    for round in 0..3 {
        // There are more than there are buffers, and some are too small or too large for one.
        let sizes = [BUFFER_BYTES, 10, BUFFER_BYTES + 1].into_iter().cycle().take(30);
        let payloads: Vec<Bytes> = sizes.zip(round * 30..).map(|(size, byte)| vec![byte; size].into()).collect();
        payloads.iter().for_each(|it| child.sender.send_with(&"keep".to_owned(), vec![it.slice(..3), it.slice(3..)]));
        child.sender.send(&"return all".to_owned());
        assert!(child.receive().await.unwrap().1 == payloads.concat());
    }
    assert_eq!(child.sender.buffer_bytes() > 0, cfg!(target_os = "linux"));
}

#[tokio::test]
async fn the_parent_learns_why_its_child_ended() {
    assert_eq!(ask(&mut start().await, "ask for too much").await, Err(Exit::OutOfMemory));
    assert_eq!(ask(&mut start().await, "fill uncounted memory").await, Err(Exit::OutOfMemory));
    assert!(matches!(ask(&mut start().await, "overflow the stack").await, Err(Exit::Crashed(_))));
    assert_eq!(start().await.kill().await, Exit::Killed);
}

#[tokio::test]
async fn a_busy_child_dies_with_its_parent() {
    let mut parent = start().await;
    let child: u32 = ask(&mut parent, "start a child that spins").await.unwrap().parse().unwrap();
    assert!(private_bytes(child) > 0);
    drop(parent);
    let gone = async {
        while private_bytes(child) > 0 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), gone).await.unwrap();
}
