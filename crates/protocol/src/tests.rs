use std::path::Path;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reweave_scheduler::{AttemptId, Failure, Inventory, News, Order, Place, TaskId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio_util::codec::{Decoder, Encoder};

use crate::control::{FromWorker, Hello, Peer, Term, ToWorker};
use crate::fetch::{self, Answer, End, Part, Request, Section, Want};
use crate::frames::Codec;
use crate::{Gate, Security, User};

const LIMIT: usize = 1 << 10;
const TASK: TaskId = TaskId { job: 1 << 40, stage: 3, index: 300 };
const ATTEMPT: AttemptId = AttemptId { task: TASK, number: 2 };

/// Feeds `bytes` to a decoder in random portions, and encodes again whatever comes out before the first error.
fn transcode<T: Serialize + DeserializeOwned>(mut bytes: &[u8], random: &mut StdRng) -> BytesMut {
    let (mut codec, mut buffer, mut again) = (Codec::<T, T>::new(LIMIT), BytesMut::new(), BytesMut::new());
    while !bytes.is_empty() {
        buffer.extend_from_slice(bytes.split_off(..random.random_range(1..=bytes.len())).unwrap());
        loop {
            match codec.decode(&mut buffer) {
                Ok(Some(message)) => codec.encode(message, &mut again).unwrap(),
                Ok(None) => break,
                Err(_) => return again,
            }
        }
        assert!(buffer.len() < LIMIT + 4);
    }
    again
}

/// The messages survive any division into packets, and no damage to them makes the decoder panic or hoard.
fn fuzz<T: Serialize + DeserializeOwned>(messages: Vec<T>) {
    let mut bytes = BytesMut::new();
    messages.into_iter().for_each(|message| Codec::<T, T>::new(LIMIT).encode(message, &mut bytes).unwrap());
    for seed in 0..20_000 {
        let mut random = StdRng::seed_from_u64(seed);
        assert_eq!(transcode::<T>(&bytes, &mut random), bytes, "seed {seed}");
        let mut mangled = bytes.to_vec();
        for _ in 0..random.random_range(1..4) {
            let start = random.random_range(0..mangled.len());
            match random.random_range(0..3) {
                0 => mangled[start] = random.random(),
                1 => drop(mangled.remove(start)),
                // The longest of lengths.
                _ => mangled[start..].iter_mut().take(random.random_range(1..10)).for_each(|byte| *byte = 0xFF),
            }
        }
        transcode::<T>(&mangled, &mut random);
    }
}

#[test]
fn control_messages_survive_fuzzing() {
    let term = Term { log: u64::MAX, epoch: 4 };
    fuzz(vec![
        FromWorker::Hello(Hello {
            version: crate::VERSION.into(),
            name: "w1".into(),
            incarnation: 99,
            address: "127.0.0.1:1".into(),
            zone: String::new(),
            slots: 1,
            slot_memory: 1 << 30,
            term: Some(term),
            newest_entry: 0,
            inventory: Inventory {
                running: vec![ATTEMPT],
                outputs: vec![(TASK, 5)],
                prefetched: Vec::new(),
                draining: Some(30_000),
            },
        }),
        FromWorker::Report { attempt: ATTEMPT, report: Bytes::from_static(b"report") },
        FromWorker::News(News::Failed(ATTEMPT, Failure::Query("no".into()))),
    ]);
    fuzz(vec![
        ToWorker::Welcome { term, id: 4, live: crate::control::LiveStages([(1, 2)].into()), overflow: None },
        ToWorker::Peers(vec![Peer { id: 1, incarnation: 2, address: "host:1".into(), zone: "a".into() }]),
        ToWorker::Task {
            attempt: ATTEMPT,
            task: Bytes::from_static(b"task"),
            broadcasts: Vec::new(),
            uses_cache: true,
        },
        ToWorker::Order(Order::Locations {
            job: 1,
            stage: 2,
            changes: [(0, Some(Place::Worker(1))), (1, None)].into(),
        }),
    ]);
}

#[test]
fn fetch_messages_survive_fuzzing() {
    let wants = [Part::Buckets(std::iter::once(3..900).collect()), Part::File].map(|part| Want {
        stage: 1,
        part,
        producers: vec![0, 70_000],
    });
    fuzz(vec![Request {
        token: Some("sesame".into()),
        log: 1,
        incarnation: 2,
        job: 3,
        wants: wants.into(),
        neighbourhood: None,
    }]);
    let sections = [Some(End::Whole(7)), Some(End::Bad), None].map(|end| Section { length: 300, end });
    fuzz(vec![Answer::Chunk(sections.into()), Answer::Busy, Answer::Refused("no".into())]);
}

#[test]
fn an_outsized_frame_is_refused_before_its_body_comes() {
    let mut codec = Codec::<Bytes, Bytes>::new(LIMIT);
    assert!(codec.decode(&mut BytesMut::from(&(LIMIT as u32 + 1).to_le_bytes()[..])).is_err());
    assert!(codec.encode(vec![0; LIMIT].into(), &mut BytesMut::new()).is_err());
}

#[tokio::test]
async fn the_largest_request_fits_a_frame() {
    let want = Want {
        stage: u32::MAX,
        part: Part::Buckets(std::iter::once(u32::MAX..u32::MAX).collect()),
        producers: vec![u32::MAX],
    };
    let request = Request {
        token: None,
        log: 0,
        incarnation: 0,
        job: 0,
        wants: vec![want; fetch::MAX_SEGMENTS],
        neighbourhood: None,
    };
    fetch::Connection::new(Vec::new(), Duration::MAX).send(&request, &[]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_slow_peer_is_waited_for_and_a_silent_one_is_not() {
    let (patience, (ours, mut theirs)) = (Duration::from_secs(2), tokio::io::duplex(1));
    let mut connection = fetch::Connection::new(ours, patience);
    let trickle = async {
        for _ in 0..10 {
            tokio::time::sleep(patience / 2).await;
            theirs.write_u8(7).await.unwrap();
        }
    };
    let sections = [Section { length: 10, end: None }];
    assert_eq!(tokio::join!(connection.receive_bare(&sections), trickle).0.unwrap(), [7; 10]);
    assert_eq!(connection.receive_bare(&sections).await.unwrap_err().kind(), std::io::ErrorKind::TimedOut);
    assert_eq!(connection.send(&Answer::Busy, &[]).await.unwrap_err().kind(), std::io::ErrorKind::TimedOut);
}

fn with_users(text: &str) -> anyhow::Result<Gate> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, text)?;
    Security { users: Some(file.path().into()), worker_token: Some("sesame".into()), ..Security::default() }.load()
}

#[test]
fn a_token_admits_only_its_bearer_and_is_never_printed() {
    let gate = with_users("# The night shift\nada secret-a admin\n\nbob secret-b\n").unwrap();
    assert_eq!(
        gate.identify(Some("secret-a")),
        Some(User { name: "ada".into(), admin: true, highest_priority: i32::MAX, ..User::default() })
    );
    assert_eq!(gate.identify(Some("secret-b")), Some(User { name: "bob".into(), ..User::default() }));
    for token in [None, Some(""), Some("secret"), Some("secret-ab")] {
        assert!(gate.identify(token).is_none() && !gate.admits_worker(token));
    }
    assert!(gate.admits_worker(Some("sesame")) && gate.identify(Some("sesame")).is_none());
    assert!(!gate.admits_worker(Some("secret-a")));

    let errors = ["ada secret-a priority=high", "ada secret-a\nbob secret-a", "ada secret-a root"]
        .map(|text| with_users(text).unwrap_err());
    let printed = format!("{gate:?} {:#} {:#}", errors[0], errors[1]);
    assert!(!printed.contains("secret") && !printed.contains("sesame"), "{printed}");
}

#[test]
fn beyond_loopback_a_listener_needs_credentials_or_consent() {
    let (local, public) = ("127.0.0.1:1".parse().unwrap(), "0.0.0.0:1".parse().unwrap());
    let allows = |gate: Gate, address| {
        (gate.check_worker_listener(address).is_ok(), gate.check_coordinator_listener(address).is_ok())
    };
    let folder = tempfile::tempdir().unwrap();
    let token_only = Security { worker_token: Some("sesame".into()), ..self_signed(folder.path(), "reweave") };
    std::fs::write(folder.path().join("users"), "ada secret").unwrap();
    let whole = Security { users: Some(folder.path().join("users")), ..token_only.clone() };
    assert_eq!(allows(Gate::default(), local), (true, true));
    assert_eq!(allows(Gate::default(), public), (false, false));
    assert_eq!(allows(token_only.load().unwrap(), public), (true, false));
    assert_eq!(allows(with_users("ada secret").unwrap(), public), (false, false));
    assert_eq!(allows(whole.load().unwrap(), public), (true, true));
    assert_eq!(allows(Security { insecure: true, ..Security::default() }.load().unwrap(), public), (true, true));
}

fn self_signed(folder: &Path, name: &str) -> Security {
    let rcgen::CertifiedKey { cert, signing_key } = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
    let (tls_cert, tls_key) = (folder.join(format!("{name}.pem")), folder.join(format!("{name}.key")));
    std::fs::write(&tls_cert, cert.pem()).unwrap();
    std::fs::write(&tls_key, signing_key.serialize_pem()).unwrap();
    Security { tls_cert: Some(tls_cert), tls_key: Some(tls_key), ..Security::default() }
}

async fn can_talk(client: &Security, server: &Security) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let speak = async {
        let mut stream = client.load()?.connect(&address).await?;
        stream.write_all(b"hello, worker").await?;
        anyhow::Ok(stream.read_u8().await?)
    };
    let listen = async {
        let mut stream = server.load()?.accept(listener.accept().await?.0).await?;
        let first = stream.read_u8().await?;
        stream.write_u8(first).await?;
        anyhow::Ok(stream)
    };
    let talk = tokio::time::timeout(Duration::from_secs(60), async { tokio::try_join!(speak, listen) });
    matches!(talk.await.unwrap(), Ok((b'h', _)))
}

#[tokio::test]
async fn tls_needs_a_trusted_certificate_for_the_right_name() {
    let folder = tempfile::tempdir().unwrap();
    let (by_address, by_name) = (self_signed(folder.path(), "127.0.0.1"), self_signed(folder.path(), "cluster"));
    assert!(can_talk(&by_address, &by_address).await);
    assert!(!can_talk(&Security::default(), &by_address).await);
    assert!(!can_talk(&by_name, &by_address).await);
    assert!(!can_talk(&by_name, &by_name).await);
    assert!(can_talk(&Security { tls_name: Some("cluster".into()), ..by_name.clone() }, &by_name).await);
}

#[test]
fn the_time_left_follows_the_pace_in_bytes_or_else_in_tasks() {
    use crate::api::StageStatus;
    let planned = StageStatus { planned_ms: 1_000, tasks: 4, ..StageStatus::default() };
    let half = StageStatus { finished: 2, ..planned.clone() };
    assert_eq!(planned.remaining_ms(3_000), None);
    assert_eq!(half.remaining_ms(3_000), Some(2_000));
    assert_eq!(
        StageStatus { input_bytes: 8, finished_input_bytes: 2, ..half.clone() }.remaining_ms(3_000),
        Some(6_000)
    );
    assert_eq!(StageStatus { finished_ms: Some(2_000), ..half }.remaining_ms(3_000), None);
}

#[test]
fn a_head_and_its_tail_are_the_whole_frame() {
    let (mut codec, stage) = (Codec::<(), _>::new(LIMIT), |plan| ToWorker::Stage { job: 1, stage: 0, plan });
    for plan in [0, 127, 128, 1000].map(|length| Bytes::from(vec![7; length])) {
        let mut whole = BytesMut::new();
        codec.encode(stage(plan.clone()), &mut whole).unwrap();
        assert_eq!([&codec.encode_head(&stage(Bytes::new()), plan.len()).unwrap(), &plan[..]].concat(), whole);
    }
    assert!(codec.encode_head(&stage(Bytes::new()), LIMIT).is_err());
}
