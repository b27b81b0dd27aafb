//! Against real `test-s3` servers, which fail on request. `tests/setup` builds the program.

use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, Command, Stdio};

use reweave_storage::{Access, NumberedFiles, parse_location};

use super::*;

struct Server {
    process: Child,
    endpoint: String,
}

impl Server {
    fn start(root: PathBuf, arguments: &[&str]) -> Server {
        let program = std::env::current_exe().unwrap().parent().unwrap().with_file_name("test-s3");
        let mut command = Command::new(program);
        command.args(["--listen", "127.0.0.1:0", "--root"]).arg(root).args(arguments).stdout(Stdio::piped());
        let mut process = command.spawn().expect("run tests/setup first, to build test-s3");
        let endpoint = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Server { process, endpoint }
    }

    /// Sets the faults, and returns how often each has fired so far.
    fn faults(&self, plan: &str) -> serde_json::Value {
        self.ask(&format!("POST /_faults?{plan}"))
    }

    fn ask(&self, request: &str) -> serde_json::Value {
        let mut connection = std::net::TcpStream::connect(self.endpoint.trim_start_matches("http://")).unwrap();
        write!(connection, "{request} HTTP/1.0\r\nContent-Length: 0\r\n\r\n").unwrap();
        let mut reply = String::new();
        connection.read_to_string(&mut reply).unwrap();
        serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl Place {
    /// Each bucket is on a server of its own, in the folder `bucket/bucket`.
    fn serve<const N: usize>(&mut self, buckets: [&str; N], arguments: &[&str]) -> [Server; N] {
        buckets.iter().for_each(|bucket| std::fs::create_dir_all(self.path(bucket).join(bucket)).unwrap());
        let servers = buckets.map(|bucket| Server::start(self.path(bucket), arguments));
        let endpoints = buckets.iter().zip(&servers).map(|(bucket, server)| format!("{bucket}={}", server.endpoint));
        self.stores = Stores::new(&StorageOptions { s3_endpoints: endpoints.collect(), ..Default::default() }).unwrap();
        servers
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_is_read_from_several_servers_through_faults() {
    let mut place = Place::new();
    let servers = place.serve(["in0", "in1", "in2"], &[]);
    let lines = |range: std::ops::Range<i64>| range.map(|n| format!("{{\"n\":{n}}}\n")).collect::<String>();
    place.put("in0/in0/t/a b+é.json", lines(0..200_000));
    (0..1100).for_each(|n| {
        place.put(&format!("in2/in2/t/{n:04}.json"), if n == 1099 { lines(200_000..200_001) } else { String::new() })
    });
    place.put("in1/in1/t/_SUCCESS", "");
    place.put("in0/in0/p/a.parquet", columnar::parquet(&numbers(0..50_000), 10_000));

    servers[0].faults("throttle=0.1&fail=0.1&cut=0.3");
    let table = place.table(Format::Json, "s3://in{0..2}/t/", "n Int64").await;
    let expected: Vec<_> = (0..=200_000).map(|n| n.to_string()).collect();
    assert_eq!(place.rows(&table, in_tasks_of(300_000)).await, expected);
    let parquet = place.table(Format::Parquet, "s3://in0/p/a.parquet", "").await;
    assert_eq!(place.rows(&parquet, in_tasks_of(150_000)).await, expected[..50_000]);
    let fired = servers[0].faults("");
    assert!(["throttle", "fail", "cut"].iter().all(|fault| fired[fault].is_u64()), "{fired}");

    place.put("in0/in0/t/a b+é.json", lines(0..200_000).replace('1', "2"));
    assert_has(place.failure(&table, How::default()).await, "s3://in0/t/a b+é.json: the file has changed");
    assert_has(place.pin(&place.define(Format::Json, "s3://in0/typo/", "")).await.unwrap_err(), "no such file");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_succeeds_but_errs_is_still_ours() {
    let mut place = Place::new();
    let [server] = place.serve(["out"], &[]);
    let rows = batch("n Int64; key Utf8", r#"{"n":1,"key":"a b/c"}"#);
    let to = place.destination("s3://out/t", &rows, &["key"]).await.unwrap();
    for (version, job) in [(0, "first"), (1, "second")] {
        let files = place.write(&to, job, "1", std::slice::from_ref(&rows)).await;
        server.faults("fail-after-write=1&only=_delta_log&times=1");
        assert_eq!(place.commit(&to, job, &files).await, version);
    }
    place.write(&to, "failed", "1", std::slice::from_ref(&rows)).await;
    assert_eq!(to.clean_up("failed", &[], &place.stores).await.unwrap(), 1);
    assert_eq!(place.contents("s3://out/t").await, ["1|a b/c"]);
    assert_eq!(server.faults("fail-after-write=0.3")["fail-after-write"], 2);

    let (store, path) = place.stores.open(&parse_location("s3://out/log").unwrap(), Access::Internal).unwrap();
    let files = NumberedFiles::new(store, path);
    for number in 0..10 {
        let won = futures::future::try_join_all((0..8).map(|writer| files.create(number, vec![writer].into())))
            .await
            .unwrap();
        let held = files.get(number).await.unwrap().unwrap();
        assert_eq!(won, (0..8).map(|writer| writer == held[0]).collect::<Vec<_>>());
    }
    assert!(server.faults("")["fail-after-write"].as_u64() > Some(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_commit_asks_for_nothing_twice_in_one_reading() {
    let mut place = Place::new();
    let [server] = place.serve(["out"], &["--only", "nothing yet"]);
    let rows = numbers(0..1);
    let to = place.destination("s3://out/t", &rows, &[]).await.unwrap();
    let files = place.write(&to, "first", "1", &[rows]).await;
    server.faults("only=00000000000000000000");
    assert_eq!(place.commit(&to, "first", &files).await, 0);
    // The log is read before the gate, after it and after the commit. Version 0 is sought before it is made, and read after.
    let requests = server.ask("GET /_requests");
    assert_eq!((requests["listings"].as_u64(), requests["downloads"].as_u64()), (Some(3), Some(2)));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_is_transient_and_a_refusal_is_not() {
    let mut place = Place::new();
    let _locked = place.serve(["locked"], &["--access-key", "theirs", "--secret-key", "theirs"]);
    let error = place.pin(&place.define(Format::Json, "s3://locked/t", "")).await.unwrap_err();
    assert!(!error.is_transient(), "{error}");
    assert_has(error, "403");

    let [server] = place.serve(["gone"], &[]);
    place.put("gone/gone/p/a.parquet", columnar::parquet(&numbers(0..10), 10));
    let table = place.table(Format::Parquet, "s3://gone/p", "").await;
    server.faults("throttle=1");
    assert!(is_transient(&place.scan(&table, How::default()).await.unwrap_err().context("in an operator")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_folder_is_listed_in_ranges_that_lose_and_double_nothing() {
    let mut place = Place::new();
    let [_server] = place.serve(["lake"], &[]);
    // Among them are keys at which the listing is cut, and keys on both sides of the letters and digits.
    let mut names: Vec<String> =
        ["p~", "part-0~", "q", "pb", "part-1", "part-02", "part-0:", "é", "!", "~"].map(String::from).into();
    names.extend((0..12_000).map(|n| format!("part-{n:05}")));
    names.extend((0..4000_u64).map(|n| format!("day={}/{:016x}", n % 3, n.wrapping_mul(0x9E37_79B9_7F4A_7C15))));
    names.iter().for_each(|name| place.put(&format!("lake/lake/t/{name}"), "x"));
    place.put("lake/lake/u/beyond", "");
    let url = parse_location("s3://lake/t").unwrap();
    let (store, folder) = place.stores.open(&url, Access::Read).unwrap();
    let listed = reweave_storage::list_folder(store, &url, &folder).await.unwrap();
    names.sort();
    assert!(listed.iter().map(|file| &file.location.as_ref()["t/".len()..]).eq(&names));
}

#[tokio::test(flavor = "multi_thread")]
async fn long_requests_are_made_only_as_the_window_reaches_them() {
    let mut place = Place::new();
    let [server] = place.serve(["lake"], &[]);
    place.put("lake/lake/t/a.json", format!("{:1023}\n", r#"{"n":1}"#).repeat(32 << 10));
    let table = place.table(Format::Json, "s3://lake/t", "n Int64").await;
    let scan = How { ahead_bytes: Some(2 << 20), ..How::default() }.scan_of(&table);
    let parts = table.divide(&table.files_matching(None), u64::MAX / 2).concat();
    let mut reading = read(scan, parts, place.stores.clone(), Arc::default());
    let mut rows = reading.try_next().await.unwrap().unwrap().num_rows();
    // The second half is a request of its own, which cannot have been made yet. It is cut, and resumed.
    server.faults("cut=1&times=1");
    while let Some(batch) = reading.try_next().await.unwrap() {
        rows += batch.num_rows();
    }
    assert_eq!((rows, server.faults("")["cut"].as_u64()), (32 << 10, Some(1)));
}
