"""Every format and layout of input gives the rows that were written, each once."""

import gzip
from datetime import date, datetime, timedelta

import deltalake
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet
import pytest
from harness import S3, Cluster, assert_same_rows, connect, run_local

COLUMNS = "(id BIGINT, kind INT, name VARCHAR, score DOUBLE, good BOOLEAN, day DATE, seen TIMESTAMP)"
NAMES = ["plain", 'a "quote"', "a, comma", "back\\slash", "naïve 📦", " padded ", None]
ROWS = pa.Table.from_pylist(
    [
        {
            "id": 2**53 + i,
            "kind": i % 5,
            "name": NAMES[i % len(NAMES)],
            "score": None if i % 11 == 0 else (i - 500) / 7,
            "good": None if i % 13 == 0 else i % 2 == 0,
            "day": date(1969, 12, 1) + timedelta(days=i % 400),
            "seen": datetime(2027, 1, 1) + timedelta(microseconds=i * 1_234_567),
        }
        for i in range(20_000)
    ]
)


def text(rows, format, tmp_path):
    db = connect()
    db.register("rows", rows)
    db.execute(f"COPY rows TO '{tmp_path}/text' (FORMAT {format})")
    return (tmp_path / "text").read_bytes()


def write(rows, file, tmp_path):
    """In the format that the file's ending names."""
    file.parent.mkdir(parents=True, exist_ok=True)
    if file.suffix == ".parquet":
        return pa.parquet.write_table(rows, file, row_group_size=1000)
    compress = {".gz": gzip.compress, ".zst": lambda data: pa.compress(data, "zstd", asbytes=True)}.get(
        file.suffix, bytes
    )
    file.write_bytes(compress(text(rows, "csv" if ".csv" in file.name else "json", tmp_path)))


def format_of(ending):
    return "PARQUET" if "parquet" in ending else "CSV" if "csv" in ending else "JSON"


def select(location, format, columns=COLUMNS, query="SELECT * FROM t", clauses=""):
    if format in ("PARQUET", "DELTA"):
        columns = ""
    return f"CREATE EXTERNAL TABLE t {columns} STORED AS {format} {clauses} LOCATION '{location}'; {query};"


def scan_tasks(result):
    return len(result.events.stages()[0]["tasks"])


ENDINGS = ["json", "jsonl", "json.gz", "json.zst", "csv", "csv.gz", "csv.zst", "parquet"]


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("store", ["folder", "s3"])
def test_formats(cluster, s3, tmp_path, ending, store):
    folder = s3.bucket("input") / "t"
    for part in range(4):
        write(ROWS.slice(part * 5000, 5000), folder / f"part-{part}.{ending}", tmp_path)
    if store == "s3":
        result = run_local(
            tmp_path, select("s3://input/t/", format_of(ending)), env=s3.env, options={"task_bytes": 100_000}
        )
    else:
        result = cluster.query(select(folder, format_of(ending)))
    assert_same_rows(ROWS, result.rows)


@pytest.mark.parametrize("ending", ["json", "csv", "parquet"])
@pytest.mark.parametrize("task_bytes", [9_973, 100_000])
def test_a_large_file_is_split(cluster, tmp_path, ending, task_bytes):
    write(ROWS, tmp_path / f"one.{ending}", tmp_path)
    result = cluster.query(select(tmp_path / f"one.{ending}", format_of(ending)), options={"task_bytes": task_bytes})
    assert_same_rows(ROWS, result.rows)
    assert scan_tasks(result) >= 4


def test_small_files_are_batched(cluster, tmp_path):
    for number, line in enumerate(text(ROWS.slice(0, 500), "json", tmp_path).splitlines()):
        (tmp_path / "t").mkdir(exist_ok=True)
        (tmp_path / "t" / f"{number}.json").write_bytes(line)
    result = cluster.query(select(tmp_path / "t", "JSON"))
    assert_same_rows(ROWS.slice(0, 500), result.rows)
    assert scan_tasks(result) < 50


@pytest.mark.parametrize("ending", ["json", "csv.gz"])
def test_columns_are_inferred(cluster, tmp_path, ending):
    rows = ROWS.select(["id", "name", "score", "good"])
    write(rows, tmp_path / "t" / f"a.{ending}", tmp_path)
    result = cluster.query(select(tmp_path / "t", format_of(ending), "", "SELECT id, name, score, good FROM t"))
    assert_same_rows(rows, result.rows)


def test_a_table_is_all_files_below_it_but_the_hidden(cluster, tmp_path):
    folder = tmp_path / "t"
    for part, name in enumerate(["a.json", "b.jsonl.gz", "deep/er/c.json.zst", "no ending"]):
        write(ROWS.slice(part * 5000, 5000), folder / name, tmp_path)
    (folder / "empty.json").touch()
    for name in ["_SUCCESS", ".a.json.crc", "_temporary/d.json", "../t2/sibling.json"]:
        write(ROWS.slice(0, 10), folder / name, tmp_path)
    assert_same_rows(ROWS, cluster.query(select(folder, "JSON")).rows)


@pytest.mark.parametrize("ending", ["json.gz", "json.zst"])
def test_compressed_files_that_were_concatenated(cluster, tmp_path, ending):
    for part in range(2):
        write(ROWS.slice(part * 10_000, 10_000), tmp_path / f"{part}.{ending}", tmp_path)
    (tmp_path / f"both.{ending}").write_bytes(b"".join((tmp_path / f"{n}.{ending}").read_bytes() for n in range(2)))
    assert_same_rows(ROWS, cluster.query(select(tmp_path / f"both.{ending}", "JSON")).rows)


def test_json_with_blank_lines_and_windows_line_ends(cluster, tmp_path):
    (tmp_path / "t.json").write_bytes(b'{"a": 1}\r\n\r\n{"b": "x", "c": [{}]}\r\n\n{"a": 3}')
    result = cluster.query(select(tmp_path / "t.json", "JSON", "(a INT, b VARCHAR)"))
    assert_same_rows(pa.table({"a": [1, None, 3], "b": [None, "x", None]}), result.rows)


def test_csv_with_another_delimiter_and_no_header(cluster, tmp_path):
    (tmp_path / "t.csv").write_text('1;"a;b"\n2;c\n')
    options = "OPTIONS ('format.has_header' 'false', 'format.delimiter' ';')"
    result = cluster.query(select(tmp_path / "t.csv", "CSV", "(a INT, b VARCHAR)", clauses=options))
    assert_same_rows(pa.table({"a": [1, 2], "b": ["a;b", "c"]}), result.rows)


def test_csv_with_line_ends_in_values_is_not_cut_inside_one(cluster, tmp_path):
    rows = pa.table({"a": range(5000), "b": [f"first\n{i},second" for i in range(5000)]})
    write(rows, tmp_path / "t.csv", tmp_path)
    script = select(
        tmp_path / "t.csv", "CSV", "(a INT, b VARCHAR)", clauses="OPTIONS ('format.newlines_in_values' 'true')"
    )
    assert_same_rows(rows, cluster.query(script, options={"task_bytes": 5000}).rows)


def test_braces_name_several_locations(cluster, tmp_path):
    for part, name in enumerate(["a1", "a2", "b1", "b2"]):
        write(ROWS.slice(part * 5000, 5000), tmp_path / name / "part.parquet", tmp_path)
    write(ROWS, tmp_path / "a3" / "part.parquet", tmp_path)
    assert_same_rows(ROWS, cluster.query(select(f"{tmp_path}/{{a,b}}{{1..2}}/", "PARQUET")).rows)


def test_a_relative_location_starts_at_the_clients_folder(cluster, tmp_path):
    write(ROWS, tmp_path / "t" / "part.parquet", tmp_path)
    assert_same_rows(ROWS, cluster.query(select("t/", "PARQUET"), cwd=tmp_path).rows)


def test_hive_partitions_are_columns_and_are_pruned(cluster, tmp_path):
    rows = ROWS.select(["id", "kind", "name"])
    pa.dataset.write_dataset(
        rows, tmp_path / "t", format="parquet", partitioning=["kind", "name"], partitioning_flavor="hive"
    )

    def query(where):
        query = f"SELECT id, CAST(kind AS INT), name FROM t WHERE {where}"
        return cluster.query(select(tmp_path / "t", "PARQUET", query=query, clauses="PARTITIONED BY (kind, name)"))

    assert_same_rows(rows, query("true").rows)
    pruned = query("name = 'a, comma'")
    assert_same_rows(connect().from_arrow(rows).filter("name = 'a, comma'"), pruned.rows)
    assert sum(event["rows_in"] for event in pruned.events.of("task_finished", stage=0)) < len(rows) / 2


def test_parquet_files_with_columns_in_another_order_or_missing(cluster, tmp_path):
    write(pa.table({"a": [1], "b": ["x"]}), tmp_path / "t" / "1.parquet", tmp_path)
    write(pa.table({"b": ["y"], "a": [2]}), tmp_path / "t" / "2.parquet", tmp_path)
    write(pa.table({"a": [3]}), tmp_path / "t" / "3.parquet", tmp_path)
    result = cluster.query(select(tmp_path / "t", "PARQUET", query="SELECT a, b FROM t"))
    assert_same_rows(pa.table({"a": [1, 2, 3], "b": ["x", "y", None]}), result.rows)


@pytest.mark.parametrize("partition_by", [None, ["kind", "name"]], ids=["flat", "partitioned"])
def test_a_delta_table_is_its_newest_version(cluster, tmp_path, partition_by):
    folder = tmp_path / "t"
    deltalake.write_deltalake(folder, ROWS.slice(0, 100), partition_by=partition_by)
    deltalake.write_deltalake(folder, ROWS.slice(0, 9000), partition_by=partition_by, mode="overwrite")
    deltalake.DeltaTable(folder).create_checkpoint()
    deltalake.write_deltalake(folder, ROWS.slice(9000), partition_by=partition_by, mode="append")
    deltalake.DeltaTable(folder).delete("id % 3 = 0")
    result = cluster.query(select(folder, "DELTA", query=f"SELECT {', '.join(ROWS.column_names)} FROM t"))
    assert_same_rows(connect().from_arrow(ROWS).filter("id % 3 <> 0"), result.rows)


@pytest.mark.parametrize("change", ["added", "rewritten", "deleted"])
def test_files_are_pinned_when_the_job_is_submitted(tmp_path, change):
    file = tmp_path / "t" / "pinned.json"
    file.parent.mkdir()
    file.write_text('{"a": 1}\n')
    with Cluster(tmp_path, workers=0) as cluster:
        job = cluster.submit(select(file.parent, "JSON", "(a INT)"))
        job.client.wait_until(lambda: cluster.events(job).of("job_submitted"), "the job to be accepted")
        if change == "deleted":
            file.unlink()
        else:
            (file if change == "rewritten" else file.with_name("later.json")).write_text('{"a": 2}\n')
        cluster.add_worker()
        if change == "added":
            assert job.wait().rows.to_pylist() == [{"a": 1}]
        else:
            assert "pinned.json" in job.wait(code=1).stderr


def test_a_task_that_waits_for_the_slot_asks_for_its_files_meanwhile(tmp_path):
    with S3(tmp_path / "s3-0") as first, S3(tmp_path / "s3-1") as second:
        stores = {"part0": first, "part1": second}
        for bucket, store in stores.items():
            (store.bucket(bucket) / "t.json.gz").write_bytes(gzip.compress(b'{"n": 1}'))
        env = first.env | {"REWEAVE_S3_ENDPOINT": ",".join(f"{name}={it.endpoint}" for name, it in stores.items())}
        with Cluster(tmp_path, workers=0, env=env) as cluster:
            table = "CREATE EXTERNAL TABLE t (n INT) STORED AS JSON LOCATION 's3://part{0..1}/t.json.gz'"
            job = cluster.submit(f"{table}; SELECT n FROM t", options={"task_bytes": 1})
            job.client.wait_until(lambda: cluster.events(job), "the files to be pinned")
            for store in stores.values():
                store.misbehave(throttle=1)
            cluster.add_worker()

            job.client.wait_until(lambda: first.fired() and second.fired(), "both files to be asked for")
            events = cluster.events(job)
            assert len(events.of("task_started")) <= 1 and not events.of("task_stopped")
            for store in stores.values():
                store.misbehave()
            assert job.wait().rows["n"].to_pylist() == [1, 1]


@pytest.mark.parametrize("memory", ["512MiB", "4GiB"])
def test_s3_is_read_in_long_requests_whatever_the_workers_memory(tmp_path, s3, memory):
    (s3.bucket("lake") / "t.json").write_text(('{"n": 1}'.ljust(1023) + "\n") * 48 * 1024)
    with Cluster(tmp_path, workers=0, memory=memory, env=s3.env) as cluster:
        script = select("s3://lake/t.json", "JSON", "(n INT)", "SELECT sum(n) AS n FROM t")
        job = cluster.submit(script, options={"task_bytes": "1GiB"})
        job.client.wait_until(lambda: cluster.events(job), "the files to be pinned")
        before = s3.requests()
        cluster.add_worker()
        assert job.wait().rows["n"].to_pylist() == [48 * 1024]
    assert (s3.requests() - before)["downloads"] == 3


def test_a_scan_is_spread_over_prefixes_and_outlasts_their_limits(tmp_path, s3):
    """A task takes two files. Those of the last days are larger, which must not make them all start first."""
    days, files = 8, 16
    for day in range(days):
        (folder := s3.bucket("lake") / "t" / f"day={day}").mkdir(parents=True)
        for number in range(files):
            (folder / f"{number:02}.json").write_text('{"n": 1}'.ljust(59 if day < 6 else 69) + "\n")
    with Cluster(tmp_path, workers=1, env=s3.env) as cluster:
        script = select("s3://lake/t", "JSON", "(n INT, day INT)", "SELECT day FROM t").removesuffix(";")
        result = cluster.query(script, options={"task_bytes": 150})
        day_of_task = result.rows["day"].to_pylist()[::2]
        started = [day_of_task[event["task"]] for event in result.events.of("task_started")]
        assert all(len(set(started[first : first + 2 * days])) == days for first in range(0, 64, 2 * days))

        s3.misbehave(prefix_limit=10)
        result = cluster.query(f"{script} WHERE day = 3")
    assert result.rows["day"].to_pylist() == [3] * files
    assert s3.fired()["prefix_limit"] and not result.events.reruns()
