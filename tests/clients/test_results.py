"""What is printed or sent reads back as the same value, and a parameter means what a written constant does."""

import datetime
import json
import os
import zoneinfo
from decimal import Decimal
from time import sleep
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import adbc_driver_manager as adbc
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster, read_delta, wait_for
from harness.clients import flight
from harness.package import package

FAR_TIME = "arrow_cast(9000000000000000000, 'Timestamp(Microsecond, None)')"


def printed(cluster, query, format, **how):
    return cluster.query(query, arguments=["--format", format], **how)


def test_rows_are_kept_as_long_as_their_query_however_early_they_were_written(tmp_path):
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--retention", "20s"]) as cluster:
        cluster.query("SELECT value FROM range(300000)", id="long")
        wait_for((record := cluster.state / "jobs/long").exists, "the job to be archived")
        parts = list(cluster.state.glob("rows/[0-9]*"))
        (orphan := cluster.state / f"rows/7-s0-t0-a0-{'0' * 16}-0").touch()
        for file in [*parts, orphan]:
            os.utime(file, (0, 0))
        wait_for(lambda: not orphan.exists(), "a sweep")
        sleep(0.5)
        assert parts and (all(part.exists() for part in parts) or not record.exists())


@pytest.mark.parametrize("folder, rows", [("rows", 300_000), ("results", 20)])
@pytest.mark.parametrize("damage", ["zeros", "a flipped bit"])
def test_damaged_rows_in_the_state_are_not_given_as_the_answer(tmp_path, folder, rows, damage):
    query = f"SELECT value FROM range({rows})"
    with Cluster(tmp_path, workers=1) as cluster:
        # No client fetches the rows yet, since the coordinator would then remember the small ones.
        submission = json.dumps({"id": "query", "script": query}).encode()
        urlopen(Request(f"http://{cluster.address}/api/jobs", submission, {"Content-Type": "application/json"})).close()
        wait_for((cluster.state / "jobs/query").exists, "the job to be archived")
        stored = max((path for path in (cluster.state / folder).rglob("*") if path.is_file()), key=os.path.getsize)
        whole = bytearray(stored.read_bytes())
        if damage == "zeros":
            whole[len(whole) // 2 :] = bytes(len(whole) - len(whole) // 2)
        else:
            whole[-60] ^= 1
        stored.write_bytes(whole)

        def is_refused():
            # For a moment after it is archived, the job's small rows still come from memory.
            again = cluster.query(query, id="query", code=None)
            assert again.code != 0 or again.rows["value"].to_pylist() == list(range(rows))
            return again.code == 1 and "damaged" in again.stderr

        wait_for(is_refused, "the damage to be noticed", patience_s=60)


@pytest.mark.parametrize("columns", ["id, note", "note"])
def test_csv_reads_back_as_the_same_text(cluster, tmp_path, columns):
    notes = ["", None, "x", 'a "b", c', "two\nlines", " spaced ", "NULL"]
    pq.write_table(pa.table({"id": range(len(notes)), "note": notes}), tmp_path / "t.parquet")
    (tmp_path / "t.csv").write_bytes(printed(cluster, f"SELECT {columns} FROM '{tmp_path}/t.parquet'", "csv").stdout)
    read = cluster.query(f"SELECT note FROM '{tmp_path}/t.csv'").rows["note"].to_pylist()
    assert sorted(read, key=repr) == sorted(notes, key=repr)


def test_a_part_of_the_rows_is_given_only_for_the_run_that_the_client_waited_for(cluster):
    """Even the schema and the only other part could come from two runs, of which the second may have more parts."""
    job = cluster.query("SELECT 1").id
    ended_ms = cluster.records("status", job)[0]["ended_ms"]
    assert urlopen(f"http://{cluster.address}/api/jobs/{job}/rows/1?ended_ms={ended_ms}").read()
    with pytest.raises(HTTPError, match="404"):
        urlopen(f"http://{cluster.address}/api/jobs/{job}/rows/1?ended_ms={ended_ms - 1}")


@pytest.mark.parametrize(
    "value, expected",
    [
        ("array_agg(md5(''))", ["d41d8cd98f00b204e9800998ecf8427e"]),
        ("[{'a': arrow_cast('x', 'Utf8View')}]", [{"a": "x"}]),
        ("[arrow_cast('x', 'Dictionary(Int32, Utf8)')]", ["x"]),
        ("arrow_cast([1], 'ListView(Int64)')", [1]),
    ],
)
def test_a_result_has_types_that_pandas_and_drivers_can_read(cluster, value, expected):
    rows = cluster.query(script := f"SELECT {value} AS x FROM range(1)").rows
    assert list(rows.to_pandas()["x"][0]) == expected
    assert "view" not in str(rows.schema) and "dictionary" not in str(rows.schema)
    with flight(cluster) as connection, connection.cursor() as cursor:
        assert cursor.adbc_execute_schema(script).types == rows.schema.types
        cursor.execute(script)
        assert cursor.fetch_arrow_table() == rows


@pytest.mark.parametrize("format", ["csv", "json", "table"])
def test_a_time_whose_zone_has_an_offset_with_seconds_is_not_printed_as_another(cluster, format):
    """Monrovia was 44 minutes and 30 seconds behind UTC until 1972."""
    time = "arrow_cast({}, 'Timestamp(Second, Some(\"Africa/Monrovia\"))')"
    for value in (time.format(0), f"[{time.format(0)}]"):
        assert "cannot be written exactly" in printed(cluster, f"SELECT {value} AS t", format, code=1).stderr
    assert b"2001-09-09T01:46:40" in printed(cluster, f"SELECT {time.format(10**9)} AS t", format).stdout
    assert b"1970-01-01T00:00:00" in printed(cluster, f"SELECT {time.format(0)}::TIMESTAMPTZ AS t", format).stdout


def test_json_keeps_both_columns_of_one_name(cluster):
    query = "SELECT * FROM (SELECT 1 AS id) a, (SELECT 2 AS id, 3 AS id_2) b"
    assert json.loads(printed(cluster, query, "json").stdout) == {"id": 1, "id_2_2": 2, "id_2": 3}


def test_csv_tells_the_texts_in_a_list_apart(cluster):
    lists = ["['a, b']", "['a', 'b']", "['NULL']", "[NULL::TEXT]", "['']", "[]::TEXT[]"]
    lines = printed(cluster, " UNION ALL ".join(f"SELECT {it} AS tags" for it in lists), "csv").stdout.splitlines()
    assert len(set(lines[1:])) == len(lists)


def test_json_has_the_keys_of_any_map_as_text(cluster):
    maps = "MAP {1: 'inf'::DOUBLE, 2: NULL} AS a, [MAP {DATE '2027-01-04': MAP {true: 1}}, NULL] AS b"
    expected = {"a": {"1": "Infinity", "2": None}, "b": [{"2027-01-04": {"true": 1}}, None]}
    assert json.loads(printed(cluster, f"SELECT {maps}", "json").stdout) == expected


def test_json_has_nan_and_the_infinities_as_text(cluster):
    query = "SELECT 'inf'::DOUBLE AS a, ['-inf'::FLOAT, NULL, 0.1::FLOAT] AS b, {'c': 'NaN'::DOUBLE} AS c, 1e300 AS d"
    expected = {"a": "Infinity", "b": ["-Infinity", None, 0.1], "c": {"c": "NaN"}, "d": 1e300}
    assert json.loads(printed(cluster, query, "json").stdout) == expected


@pytest.mark.parametrize("format", ["json", "csv", "table"])
@pytest.mark.parametrize("value", [FAR_TIME, f"[{FAR_TIME}]"], ids=["alone", "in a list"])
def test_a_time_that_cannot_be_written_is_an_error(cluster, format, value):
    result = printed(cluster, f"SELECT {value} AS v", format, code=1)
    assert b"ERROR" not in result.stdout


@pytest.mark.parametrize(
    "query, value, expected",
    [
        ("SELECT count(*) FROM range(10) WHERE value > 2-${v} AND value < 5", "-1", 1),
        ("SELECT 10-${v}\nAS total", "-3", 13),
        ("SELECT 10-${v}-3\nAS total", "", 13),
        ("SELECT 10 ${v}-3\nAS total", "-", 13),
        ('SELECT 1 AS "${v}" /* ${unset} */ -- ${unset}', 'a"b', 1),
        ("SELECT 'é${v}' || '${v}'", "'\n", "é'\n'\n"),
        (r"SELECT E'${v}'", r"a\' || 'b", r"a\' || 'b"),
        ("SELECT $$${v}$$", "it's", "it's"),
    ],
)
def test_a_parameter_changes_nothing_round_it(cluster, query, value, expected):
    assert cluster.query(query, parameters={"v": value}).rows[0].to_pylist() == [expected]


@pytest.mark.parametrize("before", ["$$it's$$ AS a", r"E'it\'s' AS a", "/* /* */ it's */ 1 AS a", "1 AS `it's`"])
def test_a_parameter_cannot_end_its_quotes(cluster, before):
    query = f"SELECT b FROM (SELECT {before}, '${{v}}' AS b)"
    assert cluster.query(query, parameters={"v": "x' || 'y"}).rows["b"].to_pylist() == ["x' || 'y"]


def test_a_parameter_cannot_end_its_dollar_quotes(cluster):
    assert "would end" in cluster.query("SELECT $$${v}$$", parameters={"v": "x$$ || $$y"}, code=2).stderr


def test_a_parameter_cannot_end_its_quotes_inside_replace_where(cluster, tmp_path):
    script = f"""COPY (SELECT '${{name}}' AS name, 1 AS n) TO '{tmp_path}/t' STORED AS DELTA PARTITIONED BY (name)
                 OPTIONS ('replace_where' 'name = ''${{name}}''')"""
    names = ["Ada", "O'Brien", "x' OR name <> 'x"]
    for name in names:
        cluster.run(script, parameters={"name": name})
    assert sorted(read_delta(tmp_path / "t")["name"].to_pylist()) == names


@pytest.mark.parametrize(
    "option",
    [
        """'replace_where' "name = '${name}'" """,
        "replace_where `name = '${name}'`",
        r"'replace_where' E'name = \'${name}\''",
        r"'replace_where' E'name = E\'${name}\''",
        r"E'replace\x5fwhere' 'name = ''${name}'''",
        "`REPLACE_WHERE` 'name = ''${name}'''",
        "${option} ${nothing} 'name = ''${name}'''",
    ],
)
def test_a_parameter_cannot_end_its_quotes_however_replace_where_is_spelled(cluster, tmp_path, option):
    script = "COPY (SELECT '${name}' AS name, 1 AS n) TO 't' STORED AS DELTA PARTITIONED BY (name)"
    names = ["Ada", "L'Aquila \"`\\'", "x' OR name <> 'x"]
    for name in names:
        parameters = {"name": name, "option": "replace_where ", "nothing": ""}
        cluster.run(f"{script} OPTIONS ({option})", parameters=parameters, cwd=tmp_path)
    assert sorted(read_delta(tmp_path / "t")["name"].to_pylist()) == names


@pytest.mark.parametrize("name", ["a''b.csv", "a\\' WHERE false --.csv"])
def test_a_parameter_cannot_end_the_quotes_of_a_table_that_is_copied(cluster, tmp_path, name):
    (tmp_path / name).write_text("n\n1\n")
    for other in ("a'b.csv", "a\\"):
        (tmp_path / other).write_text("n\n2\n")
    cluster.run("COPY './${name}' TO 't' STORED AS DELTA", parameters={"name": name}, cwd=tmp_path)
    assert read_delta(tmp_path / "t")["n"].to_pylist() == [1]


@pytest.fixture
def ask(cluster):
    with flight(cluster) as connection, connection.cursor() as cursor:

        def ask(query, *values):
            cursor.execute(query, values or None)
            return cursor.fetchall()

        yield ask


def test_a_bound_time_means_the_same_instant_in_any_zone(ask, tmp_path):
    pq.write_table(pa.table({"t": [datetime.datetime(2027, 1, 4, hour) for hour in range(24)]}), tmp_path / "t.parquet")
    noon = datetime.datetime(2027, 1, 4, 12, tzinfo=datetime.UTC)
    for time in (noon, noon.astimezone(zoneinfo.ZoneInfo("America/New_York"))):
        assert ask(f"SELECT count(*) FROM '{tmp_path}/t.parquet' WHERE t < ?", time) == [(12,)]


def test_a_bound_format_means_what_a_written_one_does(ask):
    query = "SELECT strftime(TIMESTAMP '2020-01-02 01:02:03.456', {})"
    assert ask(query.format("?"), "%S.%g") == ask(query.format("'%S.%g'")) == [("03.456",)]


@pytest.mark.parametrize(
    "condition, value",
    [
        ("date_add(day, ?) = DATE '2027-01-05'", 1),
        ("day = ? - INTERVAL '3 days'", datetime.date(2027, 1, 7)),
        ("json_extract_string(body, ?) = '1'", "$.a"),
    ],
)
def test_a_query_that_runs_with_a_constant_runs_with_a_parameter(ask, tmp_path, condition, value):
    pq.write_table(pa.table({"day": [datetime.date(2027, 1, 4)], "body": ['{"a": 1}']}), tmp_path / "t.parquet")
    assert ask(f"SELECT count(*) FROM '{tmp_path}/t.parquet' WHERE {condition}", value) == [(1,)]


def test_a_bad_query_with_a_parameter_is_still_refused(ask):
    with pytest.raises(adbc.Error, match="nothing"):
        ask("SELECT nothing FROM range(3) WHERE value = ?", 1)


def test_a_large_result_is_stored_packed_and_reaches_every_client_unchanged(tmp_path):
    def column(values, data_type):
        return pa.concat_arrays([pa.array([*values, None], data_type)] * (600_000 // (len(values) + 1)))

    columns = {
        "id": pa.array(range(600_000)),
        "extreme": column([-(2**63), 2**63 - 1, 0], pa.int64()),
        "unsigned": column([2**64 - 1], pa.uint64()),
        "float": column([-0.0, float("inf"), 0.1, 5e-324, 19.99], pa.float64()),
        "price": column([Decimal("-" + "9" * 36 + ".99"), Decimal("0.01")], pa.decimal128(38, 2)),
        "flag": column([True, False], pa.bool_()),
        "day": column([datetime.date(1, 1, 1)], pa.date32()),
        "moment": column([0, 1], pa.timestamp("us", "UTC")),
        "text": column(["", "Zürich", "x" * 100], pa.string()),
        "bytes": column([b"", b"\xff\x00"], pa.binary()),
    }
    pq.write_table(expected := pa.table(columns), tmp_path / "t.parquet")
    query = f"SELECT * FROM '{tmp_path}/t.parquet' ORDER BY id"

    def check(rows):
        assert rows.column_names == expected.column_names and rows.cast(expected.schema).equals(expected)
        assert str(rows["float"][599_994].as_py()) == "-0.0"

    with Cluster(tmp_path, workers=2) as cluster:
        result = cluster.query(query)
        check(result.rows)
        parts = list(cluster.state.glob("rows/[0-9]*"))
        assert len(parts) > 8 and sum(part.stat().st_size for part in parts) < expected.nbytes * 0.75
        check(package().connect(cluster.address).sql(query, progress=False))
        with flight(cluster) as connection, connection.cursor() as cursor:
            cursor.execute(query)
            check(cursor.fetch_arrow_table())
        first = pa.ipc.open_stream(urlopen(f"http://{cluster.address}/api/jobs/{result.id}/rows/1").read()).read_all()
        assert len(first) and first["id"].to_pylist() == list(range(len(first)))
