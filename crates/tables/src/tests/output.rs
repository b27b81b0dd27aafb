//! Writing, committing and cleaning up. That other programs read the result is tested from Python.

use serde_json::{Value, json};

use super::*;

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
        Destination::prepare(&location, &rows.schema(), &partition_by, &options, &self.stores).await
    }

    /// Runs a job of one task into `t`.
    async fn replace(&self, job: &str, rows: RecordBatch, partition_by: &[&str]) -> Destination {
        let to = self.destination("t", &rows, partition_by).await.unwrap();
        let files = self.write(&to, job, "1", &[rows]).await;
        let mut pending = PendingCommit::new(&to, job, &files, &self.stores);
        pending.update().await.unwrap();
        assert_eq!(pending.commit().await.unwrap(), Commit::Ours);
        to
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
    let json = r#"{"u":7,"at":"2027-01-04T11:06:50.123456789","zoned":"2027-01-04T12:00:00","l":[255],"v":"text"}"#;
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
    to.commit_at(0, "job", &winner, &place.stores).await.unwrap();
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
async fn a_version_has_one_owner_who_may_ask_again() {
    let place = Place::new();
    let to = place.destination("t", &numbers(0..1), &[]).await.unwrap();
    let files =
        [place.write(&to, "0", "1", &[numbers(0..1)]).await, place.write(&to, "1", "1", &[numbers(1..2)]).await];
    // Neither job has committed, and the folder is still fit for a third.
    place.destination("t", &numbers(0..1), &[]).await.unwrap();

    for version in 0..40 {
        let commit =
            async |job: usize| to.commit_at(version, &job.to_string(), &files[job], &place.stores).await.unwrap();
        let outcomes = futures::future::join_all([0, 1, 0, 1].map(commit)).await;
        assert!(outcomes[0] != outcomes[1] && outcomes[..2] == outcomes[2..], "{outcomes:?}");
        assert_eq!(commit(0).await, outcomes[0]);
        assert_eq!(PendingCommit::new(&to, "next", &[], &place.stores).update().await.unwrap(), version + 1);
        if version == 0 {
            assert_eq!(place.contents("t").await, [if outcomes[0] == Commit::Ours { "0" } else { "1" }]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_outlives_its_early_commits() {
    let place = Place::new();
    for job in 0..35 {
        place.replace(&job.to_string(), numbers(job..job + 1), &[]).await;
    }
    (0..32).for_each(|version| std::fs::remove_file(place.path(&format!("t/_delta_log/{version:020}.json"))).unwrap());
    assert_eq!(place.contents("t").await, ["34"]);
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
    to.commit_at(0, "large", &(0..9000).map(file).collect::<Vec<_>>(), &place.stores).await.unwrap();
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
    to.commit_at(0, "job", &winner, &place.stores).await.unwrap();

    assert_eq!(to.clean_up("job", &winner, &place.stores).await.unwrap(), 2);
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
    other.commit_at(0, "linked", &files, &place.stores).await.unwrap();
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
