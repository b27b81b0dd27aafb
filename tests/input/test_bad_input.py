"""Each mistake gets a clear error and its exit code. The previous output stays, and the cluster goes on serving."""

import gzip
import re

import deltalake
import pyarrow as pa
import pyarrow.parquet
import pytest
from harness import Cluster, Dataset, assert_same_rows, job_files, read_delta, reweave
from harness.commits import versions_of

BAD_SCRIPT, FAILED = 2, 1
PREVIOUS = pa.table({"previous": [1, 2, 3]})
REDEFINE = "OPTIONS ('overwrite_schema' 'true')"
GOOD_LINES = "".join(f'{{"id": {n}, "name": "parcel {n * 7919 % 10007}"}}\n' for n in range(20_000))


@pytest.fixture
def refused(cluster, tmp_path):
    """Runs a query into a table that exists, checks that it does no harm, and returns the error."""

    def run(query, code, tables="", **how):
        output = tmp_path / "out"
        deltalake.write_deltalake(output, PREVIOUS)
        result = cluster.run(f"{tables}\nCOPY ({query}) TO '{output}' STORED AS DELTA {REDEFINE};", code=code, **how)
        assert "panicked" not in result.stderr and not result.events.of("job_committed")
        assert versions_of(output) in (["write"], ["write", "abort"])
        assert_same_rows(PREVIOUS, read_delta(output))

        assert cluster.query("SELECT 1 AS one").rows.to_pylist() == [{"one": 1}]
        for node in (cluster.coordinator, *cluster.workers.values()):
            assert node.process.running and "panicked" not in node.process.output()
        return result.stderr

    return run


def table(location, format="JSON", columns="(id BIGINT, name VARCHAR)"):
    return f"CREATE EXTERNAL TABLE t {columns} STORED AS {format} LOCATION '{location}';"


@pytest.fixture
def good(tmp_path):
    (tmp_path / "good.json").write_text(GOOD_LINES)
    return table(tmp_path / "good.json")


def assert_caret_under(error, line, word):
    lines = error.splitlines()
    shown = next(index for index, text in enumerate(lines) if line in text)
    assert lines[shown + 1].index("^") == lines[shown].index(word), error


def test_bad_syntax_shows_the_line(refused, good):
    error = refused("SELECT id,\nname FROM t WHERE id > > 3\n", BAD_SCRIPT, good)
    assert_caret_under(error, "name FROM t WHERE id > > 3", "> 3")


def test_an_unknown_column_shows_the_line_and_the_nearest_name(refused, good):
    error = refused("SELECT id,\nupper(nmae) AS loud\nFROM t", BAD_SCRIPT, good)
    assert_caret_under(error, "upper(nmae) AS loud", "nmae")
    assert re.search(r"mean.*\bname\b", error)


@pytest.mark.parametrize(
    "query, named",
    [
        ("SELECT * FROM nowhere", "nowhere"),
        ("SELECT uper(name) FROM t", "upper"),
        ("SELECT * FROM t WHERE id > ${least}", "least"),
    ],
)
def test_an_unknown_name_is_named(refused, good, query, named):
    assert named in refused(query, BAD_SCRIPT, good)


@pytest.mark.parametrize(
    "script", ["", "SELECT 1; SELECT 2", "DROP TABLE t", "SET datafusion.execution.batch_size = 1"]
)
def test_a_script_has_exactly_one_query(cluster, script):
    assert "error" in cluster.run(script, code=BAD_SCRIPT).stderr


@pytest.mark.parametrize("name, value", [("task_bites", 1), ("task_bytes", "many"), ("on_malformed", "shrug")])
def test_a_bad_option_is_named(refused, name, value):
    assert name in refused("SELECT 1 AS one", BAD_SCRIPT, options={name: value})


def test_bad_usage(tmp_path):
    assert reweave("run", check=False).returncode == BAD_SCRIPT
    missing = reweave("run", tmp_path / "missing.sql", check=False)
    assert missing.returncode == BAD_SCRIPT and "missing.sql" in missing.stderr


@pytest.mark.parametrize(
    "line",
    ['{"id": 1, "name": "cut sho', "not JSON", '{"id": "seven"}', '{"id": 1} trailing', '{"id": 9223372036854775808}'],
)
@pytest.mark.parametrize("name", ["bad.json", "bad.json.gz"])
def test_a_malformed_line_gives_its_file_and_number(refused, tmp_path, line, name):
    text = f"{GOOD_LINES}{line}\n{GOOD_LINES}".encode()
    (tmp_path / name).write_bytes(gzip.compress(text) if name.endswith("gz") else text)
    # Small tasks make sure that the number counts from the start of the file, not of the task's part.
    error = refused("SELECT * FROM t", FAILED, table(tmp_path / name), options={"task_bytes": 100_000})
    assert name in error and re.search(r"\b20,?001\b", error)


@pytest.mark.parametrize("line", ["seven,x", "7,too,many"])
def test_a_malformed_csv_line(refused, cluster, tmp_path, line):
    (tmp_path / "bad.csv").write_text("id,name\n" + "1,a\n" * 5000 + f"{line}\n" + "1,b\n" * 5000)
    tables, options = table(tmp_path / "bad.csv", "CSV"), {"task_bytes": 5000}
    error = refused("SELECT * FROM t", FAILED, tables, options=options)
    assert "bad.csv" in error and re.search(r"\b5,?002\b", error)

    result = cluster.query(tables + "SELECT sum(id) AS n FROM t", options=options | {"on_malformed": "skip"})
    assert result.rows.to_pylist() == [{"n": 10_000}] and "skipped 1 malformed line" in result.stderr


def test_a_line_that_is_read_twice_is_counted_once(cluster, tmp_path):
    (tmp_path / "bad.csv").write_text("id,name\n" + ("1,a\n" * 1000 + "seven,x\n") * 3)
    query = "SELECT sum(id) FROM t UNION ALL SELECT count(DISTINCT name) FROM t WHERE id > 0"
    options = {"task_bytes": 5000, "on_malformed": "skip"}
    result = cluster.query(table(tmp_path / "bad.csv", "CSV") + query, options=options)
    assert "skipped 3 malformed lines" in result.stderr


def test_malformed_lines_can_be_skipped_and_are_counted(cluster, data, tmp_path):
    dirty = Dataset.generate(tmp_path / "dirty", 300_000, "--malformed", 0.001)
    lines = sum(pa.input_stream(file, compression="zstd").read().count(b"\n") for file in dirty.folder.glob("scans/*"))
    parameters = {"input": dirty.folder, "output": tmp_path / "out"}
    result = cluster.run(job_files("nightly"), parameters=parameters, options={"on_malformed": "skip"})
    assert_same_rows(data.answer("nightly"), read_delta(tmp_path / "out"))
    assert f"skipped {lines - 300_000} malformed lines" in result.stderr


@pytest.mark.parametrize("harm", ["truncated", "corrupt"])
@pytest.mark.parametrize("name", ["t.json.gz", "t.json.zst", "t.parquet"])
def test_a_damaged_file_fails_the_job_even_when_lines_may_be_skipped(refused, data, tmp_path, name, harm):
    file = tmp_path / name
    if name == "t.parquet":
        pa.parquet.write_table(pa.table({"id": range(20_000)}), file, compression="gzip")
    elif name == "t.json.gz":
        file.write_bytes(gzip.compress(GOOD_LINES.encode()))
    else:
        file.write_bytes(max((path.read_bytes() for path in data.folder.glob("scans/*")), key=len))
    whole = file.read_bytes()
    middle = len(whole) // 2
    file.write_bytes(whole[:middle] if harm == "truncated" else whole[:middle] + bytes(64) + whole[middle + 64 :])

    tables = table(file, "PARQUET", "") if name == "t.parquet" else table(file)
    assert name in refused("SELECT * FROM t", FAILED, tables, options={"on_malformed": "skip"})


@pytest.mark.parametrize("format", ["JSON", "PARQUET", "DELTA"])
def test_a_missing_location(refused, tmp_path, format):
    columns = "(id INT)" if format == "JSON" else ""
    assert "nowhere" in refused("SELECT * FROM t", FAILED, table(tmp_path / "nowhere", format, columns))


@pytest.mark.parametrize("below", ["", "/below-a-file"], ids=["not-a-table", "not-writable"])
def test_an_output_that_cannot_take_a_table_is_left_alone(cluster, tmp_path, below):
    notes = tmp_path / "precious" / "notes.txt"
    notes.parent.mkdir()
    notes.write_text("keep me")
    output = f"{notes}{below}" if below else notes.parent
    result = cluster.run(f"COPY (SELECT 1 AS one) TO '{output}' STORED AS DELTA", code=FAILED)
    assert "precious" in result.stderr and not result.events.of("task_started")
    assert list(notes.parent.iterdir()) == [notes] and notes.read_text() == "keep me"


@pytest.mark.parametrize(
    "expression, says",
    [
        ("id + 9223372036854775000", "overflow"),
        ("-9223372036854775000 - id", "overflow"),
        ("id * 922337203685477580", "overflow"),
        ("CAST(id AS INT) * CAST(id AS INT) * CAST(id AS INT)", "overflow"),
        ("sum(id + 922337203685477580)", "overflow"),
        # No task's own sum overflows here, only their total.
        ("sum(id + 500000000000000)", "overflow"),
        ("sum(id + 922337203685477580) OVER (ORDER BY id)", "overflow"),
        ("1 // (id - 19999)", "zero"),
        ("1 % (id - 19999)", "zero"),
        ("CAST(name AS INT)", "cast"),
        ("CAST(id AS TINYINT)", "cast"),
    ],
)
def test_arithmetic_and_casts_fail_rather_than_wrap(refused, good, expression, says):
    assert says in refused(f"SELECT {expression} AS x FROM t", FAILED, good, options={"task_bytes": 100_000}).lower()


def test_a_panic_in_an_operator_fails_that_job_alone(data, tmp_path):
    """Arrow panics when a zone moves a time past the last that it knows. If it stops doing so, find another way."""
    last_time = """arrow_cast(8210266876799 - value, 'Timestamp(Second, Some("+14:00"))')"""
    panics = f"SELECT {last_time}::VARCHAR FROM generate_series(1, 3)"
    with Cluster(tmp_path, workers=1, slots=2) as cluster:
        beside = cluster.submit(job_files("nightly"), parameters={"input": data.folder, "output": tmp_path / "out"})
        assert "panicked" in cluster.run(panics, code=FAILED).stderr
        assert not beside.wait().events.reruns()
        assert cluster.workers["w1"].running
    assert_same_rows(data.answer("nightly"), read_delta(tmp_path / "out"))


@pytest.mark.parametrize("query", ["SELECT count(*) FROM {}", "SELECT sum(one) FROM (SELECT 1 AS one FROM {})"])
def test_a_series_of_which_no_column_is_read(cluster, query):
    assert cluster.query(query.format("generate_series(1, 3)")).rows.column(0).to_pylist() == [3]


@pytest.mark.parametrize("good, bad", [(0, 2), (0, 500), (1000, 11)])
def test_too_many_malformed_lines_fail_the_job_though_they_may_be_skipped(refused, cluster, tmp_path, good, bad):
    (tmp_path / "bad.json").write_text('{"id": 1}\n' * good + '{"id": "seven"}\n' * bad)
    tables, skip = table(tmp_path / "bad.json"), {"on_malformed": "skip"}
    error = refused("SELECT * FROM t", FAILED, tables, options=skip)
    assert (
        f"{bad} of {good + bad} lines" in error
        and f'bad.json, line {good + 1}: id should be Int64, but is "seven"' in error
    )
    assert "max_malformed" in cluster.run(f"{tables} SELECT count(*) FROM t", options=skip, code=FAILED).stderr

    allowed = cluster.query(f"{tables} SELECT count(*) AS n FROM t", options=skip | {"max_malformed": 1})
    assert allowed.rows.to_pylist() == [{"n": good}] and f"bad.json, line {good + 2}:" in allowed.stderr


def test_a_large_clean_table_does_not_excuse_a_small_malformed_one(refused, good, tmp_path):
    (tmp_path / "small.csv").write_text("id\n" + "seven\n" * 20)
    tables = good + f"CREATE EXTERNAL TABLE s (id INT) STORED AS CSV LOCATION '{tmp_path}/small.csv';"
    error = refused(
        "SELECT t.* FROM t LEFT JOIN s USING (id) WHERE s.id IS NULL", FAILED, tables, options={"on_malformed": "skip"}
    )
    assert "small.csv: 20 of 20 lines" in error


@pytest.mark.parametrize("store", ["folder", "s3"])
def test_the_files_of_a_delta_table_are_not_read_without_its_log(tmp_path, s3, store):
    folder = s3.bucket("lake")
    root = "s3://lake" if store == "s3" else folder
    for n in (1, 2):
        deltalake.write_deltalake(folder / "t", pa.table({"d": [1], "n": [n]}), partition_by=["d"], mode="overwrite")
    with Cluster(tmp_path, workers=1, env=s3.env) as cluster:
        for inside in ("t/d=1/", "t/*/*.parquet", "t/d=1/*.parquet", "*/d=1/*.parquet", "t/d={1,1}"):
            error = cluster.run(f"SELECT n FROM '{root}/{inside}'", code=FAILED).stderr
            assert f"there is a Delta table at {root}/t," in error
        one_file = next(folder.glob("t/d=1/*.parquet")).relative_to(folder)
        assert cluster.query(f"SELECT n FROM '{root}/{one_file}'").rows.num_rows == 1
