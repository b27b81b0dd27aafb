//! Writing, committing and cleaning up. That other programs read the result is tested from Python.

use serde_json::{Value, json};

use super::*;

fn identity(job: &str) -> JobIdentity {
    JobIdentity { id: job.into(), ..Default::default() }
}

async fn decide(mut pending: PendingCommit<'_>) -> Verdict {
    loop {
        match pending.read_table().await.unwrap() {
            CommitCheck::Open => pending.try_commit(async {}).await.unwrap(),
            CommitCheck::Decided(verdict) => return verdict,
            other => panic!("{other:?}"),
        }
    }
}

impl Place {
    pub(super) async fn destination(
        &self,
        location: &str,
        rows: &RecordBatch,
        partition_by: &[&str],
    ) -> Result<Destination> {
        let location =
            reweave_storage::parse_location(&reweave_storage::absolute_location(location, self.folder.path()))?;
        let partition_by: Vec<_> = partition_by.iter().map(|name| name.to_string()).collect();
        let options = WriteOptions::parse([("overwrite_schema", "true".into())]).unwrap();
        Destination::prepare(&location, &rows.schema(), &partition_by, &options, |_, _, _| unreachable!(), &self.stores)
            .await
    }

    /// Runs a job of one task into `t`.
    async fn replace(&self, job: &str, rows: RecordBatch, partition_by: &[&str]) -> Destination {
        let to = self.destination("t", &rows, partition_by).await.unwrap();
        let files = self.write(&to, job, "1", &[rows]).await;
        self.commit(&to, job, &files).await;
        to
    }

    /// Commits as a coordinator does, and returns the job's version.
    pub(super) async fn commit(&self, to: &Destination, job: &str, files: &[WrittenFile]) -> u64 {
        let job = identity(job);
        match decide(PendingCommit::new(to, &job, files, &self.stores)).await {
            Verdict::Committed(found) => found.version,
            other => panic!("{other:?}"),
        }
    }

    pub(super) async fn contents(&self, location: &str) -> Vec<String> {
        let mut rows = self.rows(&self.table(Format::Delta, location, "").await, How::default()).await;
        rows.sort();
        rows
    }
}

#[tokio::test]
async fn a_commit_replaces_rows_and_schema_and_spares_readers() {
    let place = Place::new();
    place.replace("first", numbers(0..2), &[]).await;
    let reader = place.table(Format::Delta, "t", "").await;

    let columns =
        r#"u UInt64; at Timestamp(ns); zoned Timestamp(s, "+01:00"); nothing Null; l LargeList(UInt8); v Utf8View"#;
    let json = r#"{"u":7,"at":"2027-01-04T11:06:50.123456000","zoned":"2027-01-04T12:00:00","l":[255],"v":"text"}"#;
    let to = place.replace("second", batch(columns, json), &[]).await;
    assert_eq!(place.contents("t").await, ["7|2027-01-04T11:06:50.123456|2027-01-04T11:00:00Z|NULL|[255]|text"]);

    assert_eq!(to.clean_up("second", &[], &place.stores).await.unwrap(), 0);
    assert_eq!(place.rows(&reader, How::default()).await, ["0", "1"]);
    assert_eq!(place.contents("t").await.len(), 1);

    place.replace("empty", numbers(0..1).slice(0, 0), &[]).await;
    assert_eq!(place.contents("t").await, [""; 0]);
}

#[tokio::test]
async fn a_committed_file_is_spared_however_its_path_is_spelled() {
    let place = Place::new();
    let rows = [batch("n Int64; hub Utf8", r#"{"n":1,"hub":"a"}"#)];
    let to = place.destination("t", &rows[0], &["hub"]).await.unwrap();
    let [winner, loser] = [place.write(&to, "job", "1", &rows).await, place.write(&to, "job", "2", &rows).await];
    place.commit(&to, "job", &winner).await;
    // This is how a mount that ignores case lists a partition whose folder was first made in capitals.
    std::fs::rename(place.path("t/hub=a"), place.path("t/hub=A")).unwrap();
    std::os::unix::fs::symlink("hub=A", place.path("t/hub=a")).unwrap();
    let copy = format!("t/_backup/{}", loser[0].path);
    place.put(&copy, "somebody's copy");

    to.clean_up("job", &winner, &place.stores).await.unwrap();
    assert!(!place.path("t").join(&loser[0].path).exists() && place.path(&copy).exists());
    assert_eq!(place.contents("t").await, ["1|a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_has_one_version_however_many_try_at_once() {
    let place = Place::new();
    let to = place.destination("t", &numbers(0..1), &[]).await.unwrap();
    let files =
        [place.write(&to, "0", "1", &[numbers(0..1)]).await, place.write(&to, "1", "1", &[numbers(1..2)]).await];
    // Neither job has committed, and the folder is still fit for a third.
    place.destination("t", &numbers(0..1), &[]).await.unwrap();

    for round in 0..20 {
        let commit = async |job: usize| place.commit(&to, &format!("{round}-{job}"), &files[job]).await;
        let versions = futures::future::join_all([0, 1, 0, 1].map(commit)).await;
        assert!(versions[0] != versions[1] && versions[..2] == versions[2..], "{versions:?}");
        assert_eq!(versions.iter().max(), Some(&(2 * round + 1)));
        assert_eq!(commit(0).await, versions[0]);
        assert_eq!(place.contents("t").await, [if versions[0] > versions[1] { "0" } else { "1" }]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abort_bars_a_try_that_was_ready_but_not_a_new_submission() {
    let place = Place::new();
    let to = place.replace("first", numbers(0..1), &[]).await;
    let (job, files) = (identity("job"), place.write(&to, "job", "1", &[numbers(1..2)]).await);
    let [mut late, mut successor] = [(); 2].map(|()| PendingCommit::new(&to, &job, &files, &place.stores));
    assert!(matches!(late.read_table().await, Ok(CommitCheck::Open)));
    successor.abort();
    assert_eq!(decide(successor).await, Verdict::Aborted);

    late.try_commit(async {}).await.unwrap();
    assert_eq!(decide(late).await, Verdict::Aborted);
    assert_eq!(place.contents("t").await, ["0"]);

    let again = JobIdentity { submission: 1, ..job };
    decide(PendingCommit::new(&to, &again, &files, &place.stores)).await;
    assert_eq!(place.contents("t").await, ["1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_outlives_its_early_commits() {
    let place = Place::new();
    for job in 0..35 {
        place.replace(&job.to_string(), numbers(job..job + 1), &[]).await;
    }
    (0..32).for_each(|version| std::fs::remove_file(place.path(&format!("t/_delta_log/{version:020}.json"))).unwrap());
    assert_eq!(place.contents("t").await, ["34"]);

    let table = place.destination("t", &numbers(0..1), &[]).await.unwrap().location;
    let verdict = async |job| find_commit(&table, &job, &place.stores).await.unwrap();
    assert_eq!(verdict(identity("3")).await, Some(Verdict::Committed(FoundCommit { version: 3, files: 1, rows: 1 })));
    assert_eq!(verdict(JobIdentity { fingerprint: 1, ..identity("3") }).await, Some(Verdict::IdTaken));
    assert_eq!(verdict(identity("35")).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_commit_is_never_replayed() {
    let place = Place::new();
    let to = place.destination("t", &numbers(0..1), &[]).await.unwrap();
    let folder = format!("{0}/{0}/{0}/{0}", "x".repeat(250));
    let file = |n: usize| {
        place.put(&format!("t/{folder}/{n}"), "1");
        WrittenFile {
            path: format!("{folder}/{n}"),
            bytes: 1,
            rows: 1,
            partition_values: Vec::new(),
            statistics: "{}".into(),
        }
    };
    place.commit(&to, "large", &(0..9000).map(file).collect::<Vec<_>>()).await;
    place.replace("small", numbers(0..1), &[]).await;
    place.put("t/_delta_log/00000000000000000000.json", "a replay would fail here");
    assert_eq!(place.contents("t").await, ["0"]);
}

#[tokio::test]
async fn cleaning_up_takes_only_the_jobs_losing_files() {
    let place = Place::new();
    let to = place.destination("t", &numbers(0..1), &[]).await.unwrap();
    let winner = place.write(&to, "job", "1", &[numbers(0..1)]).await;
    let loser = place.write(&to, "job", "2", &[numbers(0..1)]).await;
    let other = place.write(&to, "job.2", "1", &[numbers(0..1)]).await;
    place.put(&format!("t/.{}.0123.tmp", loser[0].path), "the temporary file of a killed worker");
    place.put(&format!("t/{}{}.4567.tmp", reweave_storage::DATA_DRAFT_PREFIX, loser[0].path), "another");
    place.commit(&to, "job", &winner).await;

    assert_eq!(to.clean_up("job", &winner, &place.stores).await.unwrap(), 3);
    assert_eq!([&loser, &other].map(|files| place.path("t").join(&files[0].path).exists()), [false, true]);
    assert_eq!(to.clean_up("job", &[], &place.stores).await.unwrap(), 0);
    assert_eq!(place.contents("t").await, ["0"]);
}

#[tokio::test]
async fn no_file_of_another_table_is_deleted() {
    let place = Place::new();
    let to = place.replace("moved", numbers(0..1), &[]).await;
    std::fs::rename(place.path("t"), place.path("away")).unwrap();
    place.replace("outer", numbers(1..2), &[]).await;
    std::fs::rename(place.path("away"), place.path("t/day=2")).unwrap();
    let rows = batch("n Int64; day Int64", r#"{"n":3,"day":3}"#);
    let other = place.destination("other", &rows, &["day"]).await.unwrap();
    let files = place.write(&other, "linked", "1", &[rows]).await;
    place.commit(&other, "linked", &files).await;
    std::os::unix::fs::symlink(place.path("other/day=3"), place.path("t/day=3")).unwrap();

    for job in ["outer", "moved", "linked"] {
        assert_eq!(to.clean_up(job, &[], &place.stores).await.unwrap(), 0);
    }
    assert_eq!([place.contents("t/day=2").await, place.contents("other").await], [["0"], ["3|3"]]);
}

#[tokio::test]
async fn partition_values_survive_the_folders() {
    let place = Place::new();
    let names = [json!("a/b=c %20é+"), json!(".."), json!("é".repeat(300)), Value::Null];
    let json = (0..1200).map(|n| {
        json!({"name": names[n % 4], "n": n, "at": format!("2027-01-04T00:00:00.{:03}", n % 300)}).to_string()
    });
    let rows = batch("name Utf8; n Int64; at Timestamp(µs)", &json.collect::<String>());
    let mut expected = show(std::slice::from_ref(&rows));
    expected.sort();
    for job in ["first", "second"] {
        let to = place.replace(job, rows.clone(), &["at", "name"]).await;
        to.clean_up(job, &[], &place.stores).await.unwrap();
        assert_eq!(place.contents("t").await, expected);
    }
    assert_eq!(place.table(Format::Delta, "t", "").await.files.len(), 300);
}

#[tokio::test]
async fn more_rows_than_memory_make_more_files() {
    let place = Place::new();
    let to = place.destination("t", &numbers(0..1), &[]).await.unwrap();
    let files = place.write(&to, "job", "1", &Vec::from_iter((0..20).map(|n| numbers(n * 5000..(n + 1) * 5000)))).await;
    assert!(files.len() > 2);
    assert_eq!(files.iter().map(|file| file.rows).sum::<u64>(), 100_000);
}

#[tokio::test]
async fn another_programs_table_is_replaced_unless_it_forbids_that() {
    let place = Place::new();
    let protocol = json!({"minReaderVersion": 1, "minWriterVersion": 2});
    columnar::foreign_table(&place, protocol.clone(), json!({"delta.appendOnly": "true"}), Value::Null);
    assert_has(place.destination("t", &numbers(0..1), &[]).await.unwrap_err(), "uses delta.appendOnly");

    columnar::foreign_table(&place, protocol, json!({}), Value::Null);
    place.replace("job", numbers(7..8), &[]).await;
    assert_eq!(place.contents("t").await, ["7"]);
}

#[tokio::test]
async fn a_bad_destination_is_refused_before_any_work() {
    let place = Place::new();
    place.put("full/notes.txt", "mine");
    let refusal = async |location, columns, by: &[&str]| {
        place.destination(location, &batch(columns, "{}"), by).await.unwrap_err()
    };
    assert_has(refusal("full", "n Int64", &[]).await, "not a Delta table, and not empty");
    assert_has(refusal("full/notes.txt/t", "n Int64", &[]).await, "not writable");
    assert_has(refusal("t", "n Int64; N Int64", &[]).await, "two columns named N");
    assert_has(refusal("t", "n Time64(ns)", &[]).await, "cannot hold n");
    assert_has(refusal("t", "n Int64", &["m"]).await, "no column m");
    assert_has(refusal("t", "n Int64", &["n"]).await, "needs a column");

    place.destination("t", &numbers(0..1), &[]).await.unwrap();
    assert!(!place.path("t").exists());
}
