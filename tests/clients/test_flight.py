"""Flight SQL, as Python's ADBC driver speaks it, and the named tables that it browses."""

import contextlib
import datetime
import decimal
import threading
from concurrent.futures import ThreadPoolExecutor

import adbc_driver_manager as adbc
import deltalake
import psutil
import pyarrow as pa
import pyarrow.flight
import pytest
from faults.proxy import proxy_before
from harness import Cluster, assert_same_rows, read_delta, wait_for
from harness.clients import (
    ENDLESS,
    SLOW_TO_FINISH,
    TOKENS,
    flight,
    guarded_cluster,
    replace_the_worker_midway,
    write_catalog,
)
from harness.commits import wait_for_state

OPTION = "adbc.flight.sql.rpc.call_header.reweave-option-"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, data):
    folder = tmp_path_factory.mktemp("flight")
    report = f"CREATE EXTERNAL TABLE reports.latest STORED AS DELTA LOCATION '{folder}/latest';"
    with Cluster(folder, coordinator_arguments=["--catalog", write_catalog(folder, data, report)]) as cluster:
        yield cluster


@pytest.fixture
def cursor(cluster):
    with flight(cluster) as connection, connection.cursor() as cursor:
        yield cursor


def job_of(cluster, text, state):
    def find():
        return next((job for job in cluster.records("jobs") if text in job["script"] and job["state"] == state), None)

    return wait_for(find, f"a job that is {state}")


def test_a_query_lands_in_pandas_and_polars(cursor, data):
    query = "SELECT hub_id, count(*) AS scans, max(delay_ms) AS worst FROM delays GROUP BY hub_id ORDER BY hub_id"
    expected = data.connect().sql(query)
    cursor.execute(query)
    assert cursor.fetch_polars().equals(expected.pl())
    cursor.execute(query)
    frame = cursor.fetch_df()
    assert list(frame.columns) == ["hub_id", "scans", "worst"]
    assert frame["scans"].tolist() == expected.df()["scans"].tolist()


def test_no_rows_still_have_columns(cursor):
    query = "SELECT scan_id, event FROM scans WHERE scan_id < 0"
    assert cursor.adbc_execute_schema(query).types == [pa.int64(), pa.string()]
    cursor.execute(query)
    rows = cursor.fetch_arrow_table()
    assert (len(rows), rows.column_names) == (0, ["scan_id", "event"])


def test_a_prepared_statement_runs_again_with_other_values(cursor, data):
    query = "SELECT scan_id FROM scans WHERE hub_id = ? AND event <> ? AND scanned_at > ?"
    assert cursor.adbc_prepare(query).types[:2] == [pa.int32(), pa.string()]
    for values in ([1, "TEST", datetime.datetime(2000, 1, 1)], [2, "' OR '1' = '1", datetime.datetime(2001, 1, 1)]):
        cursor.execute(query, values)
        rows = cursor.fetch_arrow_table()
        assert len(rows) > 0
        assert_same_rows(data.connect().sql(query, params=values), rows)


@pytest.mark.parametrize(
    "value",
    [None, True, -5, 0.1, "it's \\ ${x} -- ?\n;", b"\0\xff", datetime.date(2027, 1, 4), decimal.Decimal("-12.50")],
)
def test_a_parameter_comes_back_unchanged(cursor, value):
    cursor.execute("SELECT $1 AS value", [value])
    assert cursor.fetchall() == [(value,)]


def test_a_parameter_may_be_a_duration_or_bytes_of_a_fixed_length(cursor):
    span, digest = datetime.timedelta(days=-2, microseconds=5), pa.array([b"\0\xff"], pa.binary(2))
    query = "SELECT $1 AS span, TIMESTAMP '2027-01-04' + $1 AS time, $2 AS digest"
    cursor.execute(query, pa.table({"span": [span], "digest": digest}))
    assert cursor.fetchall() == [(span, datetime.datetime(2027, 1, 4) + span, b"\0\xff")]


@pytest.mark.parametrize(
    ("query", "words"), [("SELECT '%?%', ?", "places for 1"), ("SELECT ?, $1, $2", "all parameters as")]
)
def test_values_that_may_be_meant_for_other_places_are_refused(cursor, query, words):
    with pytest.raises(adbc.ProgrammingError, match=words):
        cursor.execute(query, [1, 2])


@pytest.mark.parametrize("type", [pa.int64(), pa.int32()])
def test_a_parameter_is_no_position_in_the_select_list(cursor, type):
    two = pa.table({"n": pa.array([2], type)})
    for keys in ("ORDER BY ?", "ORDER BY abs(0), ? DESC", "GROUP BY 1, ? LIMIT 5"):
        with pytest.raises(adbc.ProgrammingError, match="cannot choose a column"):
            cursor.execute(f"SELECT value, -value FROM range(3) {keys}", two)
    cursor.execute("SELECT value, $1 FROM range(3) ORDER BY $1 - value, coalesce(value, $1) LIMIT $1", two)
    assert cursor.fetchall() == [(2, 2), (1, 2)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT value, -value FROM range(3) ORDER BY (?)",
        "SELECT value, -value FROM range(3) ORDER BY abs(0), ((?)) DESC",
        "SELECT DISTINCT ON (?) value, -value FROM range(3)",
        "SELECT count(*), -value FROM range(3) GROUP BY (value, ?)",
        "SELECT count(*), -value FROM range(3) GROUP BY ROLLUP (value, ?)",
        "SELECT count(*), -value FROM range(3) GROUP BY GROUPING SETS ((value), (?))",
    ],
)
def test_a_parameter_in_brackets_is_no_position_either(cursor, query):
    with pytest.raises(adbc.ProgrammingError, match="cannot choose a column"):
        cursor.execute(query, [2])


def test_a_parameter_in_brackets_may_be_part_of_a_key(cursor):
    cursor.execute("SELECT value FROM range(3) ORDER BY ($1) - value, ($1 + value), (abs($1)) LIMIT ($1)", [2])
    assert cursor.fetchall() == [(2,), (1,)]


@pytest.mark.parametrize("type", [pa.int64(), pa.int32()])
@pytest.mark.parametrize("units", ["ROWS", "RANGE"])
def test_a_parameter_may_be_the_offset_of_a_frame(cursor, units, type):
    frame = f"ORDER BY value {units} BETWEEN ? PRECEDING AND ? FOLLOWING"
    offsets = pa.table({"before": pa.array([2], type), "after": pa.array([0], type)})
    cursor.execute(f"SELECT sum(value) OVER ({frame}) FROM range(5) ORDER BY value", offsets)
    assert cursor.fetchall() == [(0,), (1,), (3,), (6,), (9,)]


@pytest.mark.parametrize("word", ["FIRST", "next"])
def test_a_parameter_may_count_the_rows_to_fetch(cursor, word):
    cursor.execute(f"SELECT value FROM range(9) ORDER BY value OFFSET ? ROWS FETCH {word} ? ROWS ONLY", [3, 2])
    assert cursor.fetchall() == [(3,), (4,)]


def test_a_parameter_may_count_the_days_of_an_interval(cursor):
    cursor.execute("SELECT DATE '2027-01-04' + INTERVAL ? DAY AS day", [3])
    assert cursor.fetchall() == [(datetime.date(2027, 1, 7),)]


@pytest.mark.parametrize("days", ["?", "INTERVAL (?) DAY"])
def test_a_bound_null_can_be_added_to_a_date(cursor, days):
    cursor.execute(f"SELECT day + {days} AS due FROM (VALUES (DATE '2027-01-04')) t (day)", [None])
    assert cursor.fetchall() == [(None,)]


def test_errors_say_what_is_wrong(cursor):
    with pytest.raises(adbc.ProgrammingError, match="did you mean hub_id"):
        cursor.execute("SELECT hub FROM scans")
    with pytest.raises(adbc.ProgrammingError, match="not allowed"):
        cursor.execute("DROP TABLE scans")
    with pytest.raises(adbc.Error, match="(?i)overflow"):
        cursor.execute("SELECT sum(scan_id * 9223372036854775807) FROM scans")
    with pytest.raises(adbc.ProgrammingError, match="one row of parameters"):
        cursor.execute("SELECT ?", pa.table({"value": [1, 2]}))


def test_explain_gives_the_stages_and_runs_nothing(cluster, cursor):
    query = "SELECT hub_id, count(*) FROM scans WHERE event = {} GROUP BY 1"
    cursor.execute(f"CREATE VIEW unused AS SELECT 1; /* why so slow? */ explain {query.format('?')};", ["EXPLAINED"])
    drawn = cluster.command("explain", "-", input=query.format("'EXPLAINED'")).stdout
    assert cursor.fetch_arrow_table()["plan"].to_pylist() == drawn.splitlines()
    [job] = [job for job in cluster.records("jobs") if "EXPLAINED" in job["script"]]
    assert [stage["title"] for stage in cluster.records("status", job["id"])[0]["stages"]] == ["return"]
    with pytest.raises(adbc.ProgrammingError, match="did you mean hub_id"):
        cursor.execute("EXPLAIN SELECT hub FROM scans")


def test_explain_analyze(cursor):
    query = "EXPLAIN ANALYZE SELECT * FROM range(1000) WHERE value % 10 = ?"
    cursor.execute(query, [3])
    operators = cursor.fetch_arrow_table()
    assert operators["rows"].to_pylist() == [100, 100, 1000]
    assert cursor.adbc_execute_schema(query, [3]) == operators.schema


def test_tables_and_their_columns_are_listed(cluster):
    def tables(**filters):
        catalogs = connection.adbc_get_objects(**filters).read_all().to_pylist()
        return {
            (catalog["catalog_name"], schema["db_schema_name"], table["table_name"]): table
            for catalog in catalogs
            for schema in catalog["catalog_db_schemas"]
            for table in schema["db_schema_tables"]
        }

    with flight(cluster) as connection:
        listed = tables()
        assert {name[1:] for name in listed} == {("reports", "latest")} | {
            ("public", name) for name in ("scans", "parcels", "delays", "ranked")
        }
        delays = listed["reweave", "public", "delays"]
        assert (delays["table_type"], delays["table_columns"][-1]["column_name"]) == ("VIEW", "delay_ms")
        assert [name[2] for name in tables(table_name_filter="%s", table_types_filter=["TABLE"])] == [
            "parcels",
            "scans",
        ]
        assert [name[2] for name in tables(db_schema_filter="rep_rts")] == ["latest"]
        assert connection.adbc_get_table_schema("scans").field("hub_id").type == pa.int32()
        assert connection.adbc_get_table_types() == ["TABLE", "VIEW"]
        assert connection.adbc_get_info()["vendor_name"] == "Reweave"


def test_a_named_delta_table_shows_its_newest_commit(cluster, cursor):
    def latest():
        cursor.execute("SELECT n FROM reports.latest ORDER BY n")
        return [n for (n,) in cursor.fetchall()]

    location = cluster.folder / "latest"
    cursor.execute(f"COPY (SELECT value AS n FROM range(2)) TO '{location}' STORED AS DELTA")
    assert (cursor.fetchall(), latest()) == ([(2,)], [0, 1])
    cursor.executescript(f"COPY (SELECT CAST(7 AS BIGINT) AS n) TO '{location}' STORED AS DELTA")
    assert latest() == read_delta(location)["n"].to_pylist() == [7]
    deltalake.write_deltalake(location, pa.table({"n": [8]}), mode="append")
    assert latest() == [7, 8]


def test_cancelling_in_the_driver_cancels_the_job(cluster, cursor):
    with ThreadPoolExecutor() as background:
        query = background.submit(cursor.execute, f"{ENDLESS} -- by the driver")
        job_of(cluster, "by the driver", "running")
        cursor.adbc_cancel()
        assert isinstance(query.exception(), adbc.Error)
    job_of(cluster, "by the driver", "cancelled")


def test_a_query_that_nobody_waits_for_is_cancelled_even_by_a_successor(tmp_path):
    with Cluster(tmp_path, workers=1, coordinators=2) as cluster, ThreadPoolExecutor() as background:
        first, second = cluster.coordinators
        with flight(cluster) as connection, connection.cursor() as cursor:
            [ticket], _ = cursor.adbc_execute_partitions(f"{ENDLESS} -- awaited")
            cursor.adbc_execute_partitions(f"{ENDLESS} -- inherited")
        cluster.submit(f"{ENDLESS} -- by run")
        for text in ("awaited", "inherited", "by run"):
            job_of(cluster, text, "running")
        cluster.processes[-1].kill()
        first.process.kill()
        wait_for(lambda: '"active"' in (cluster.get("/health") or ""), "the standby to take over")
        with flight(cluster, node=second) as connection, connection.cursor() as cursor, connection.cursor() as other:
            waiting = background.submit(cursor.adbc_read_partition, ticket)
            try:
                other.adbc_execute_partitions(f"{ENDLESS} -- never fetched")
                for text in ("inherited", "never fetched"):
                    assert "no client is waiting" in job_of(cluster, text, "cancelled")["error"]
                job_of(cluster, "by run", "running")
            finally:
                cluster.command("cancel", job_of(cluster, "awaited", "running")["id"])
            assert "cancelled by anonymous" in str(waiting.exception())


def test_the_protocol_s_own_cancel(cluster):
    def field(number, value):
        """Protocol Buffers, for a value of under 16 KiB."""
        return bytes([number << 3 | 2, len(value) & 127 | 128, len(value) >> 7]) + value

    client = pa.flight.connect(f"grpc://{cluster.coordinator.address}")
    kind = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"
    command = field(1, kind) + field(2, field(1, f"{ENDLESS} -- by an action".encode()))
    info = client.get_flight_info(pa.flight.FlightDescriptor.for_command(command))
    job_of(cluster, "by an action", "running")
    [result] = client.do_action(("CancelFlightInfo", field(1, info.serialize())))
    assert result.body.to_pybytes() == b"\x08\x01"
    with pytest.raises(pa.flight.FlightCancelledError):
        client.do_get(info.endpoints[0].ticket).read_all()


def test_a_large_result_streams_as_it_is_read(tmp_path):
    """Its batches are also too wide for one message each."""
    rows, width = 300_000, 4096
    with Cluster(tmp_path, workers=1) as cluster, flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute(f"SELECT value, rpad(CAST(value AS VARCHAR), {width}, '.') AS text FROM range({rows})")
        coordinator, seen, most_memory = psutil.Process(cluster.coordinator.process.pid), 0, 0
        for batch in cursor.fetch_record_batch():
            assert batch["value"].to_pylist() == list(range(seen, seen + len(batch)))
            assert batch["text"][-1].as_py() == str(seen + len(batch) - 1).ljust(width, ".")
            seen += len(batch)
            most_memory = max(most_memory, coordinator.memory_info().rss)
        assert seen == rows
        assert most_memory < rows * width / 2, "the coordinator holds the result"


def test_a_stream_never_goes_on_with_the_rows_of_another_run_of_its_id(tmp_path):
    """The client reads so slowly that its job expires, and the id is used again."""
    script = "SELECT value, now() AS run FROM range(8000000)"
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--retention", "8s"]) as cluster:
        with flight(cluster) as connection, connection.cursor() as cursor:
            cursor.execute(script)
            batches, [job], runs = cursor.fetch_record_batch(), cluster.records("jobs"), set()
            wait_for(lambda: cluster.query("SELECT 1") and not cluster.get(f"/api/jobs/{job['id']}"), "it to expire")
            cluster.query(script, id=job["id"])
            with pytest.raises((adbc.Error, OSError, pa.ArrowException), match="discard them"):
                for batch in batches:
                    runs |= set(batch["run"].unique().to_pylist())
            assert len(runs) <= 1


def test_a_query_outlasts_a_killed_worker(tmp_path, data):
    catalog = ["--catalog", write_catalog(tmp_path, data)]
    with Cluster(tmp_path, workers=1, coordinator_arguments=catalog) as cluster, ThreadPoolExecutor() as background:
        with flight(cluster) as connection, connection.cursor() as cursor:
            query = background.submit(cursor.execute, SLOW_TO_FINISH)
            replace_the_worker_midway(cluster)
            query.result()
            assert_same_rows(data.connect().sql(SLOW_TO_FINISH), cursor.fetch_arrow_table())
        assert cluster.records("jobs")[0]["lost_workers"] == ["w1"]


def test_a_header_sets_an_option(cluster, tmp_path):
    (tmp_path / "lines.json").write_text('{"n": 1}\n{"n": \n')
    script = f"CREATE EXTERNAL TABLE t (n INT) STORED AS JSON LOCATION '{tmp_path}/lines.json'; SELECT n FROM t"
    with flight(cluster, **{f"{OPTION}on_malformed": "skip"}) as connection, connection.cursor() as cursor:
        cursor.execute(script)
        rows = cursor.fetch_arrow_table()
    notices = rows.schema.metadata[b"reweave.notices"].decode()
    assert rows.to_pylist() == [{"n": 1}] and "skipped 1 malformed line" in notices and "lines.json, line 2" in notices


def test_a_coordinator_whose_log_is_late_does_not_call_itself_a_standby(tmp_path, s3):
    s3.bucket("state")
    (flows := threading.Event()).set()
    with (
        proxy_before(s3, lambda method, path, _: "/log" in path and method == "PUT" and not flows.wait(120)) as env,
        Cluster(tmp_path, workers=1, state="s3://state/cluster", env=env) as cluster,
        flight(cluster) as connection,
        connection.cursor() as cursor,
    ):
        [ticket], _ = cursor.adbc_execute_partitions("SELECT sum(value) FROM range(100)")
        job_of(cluster, "range", "succeeded")
        flows.clear()
        try:
            wait_for(lambda: '"standby"' in (cluster.get("/health") or ""), "the lease to lapse")
            cursor.adbc_read_partition(ticket)
            assert cursor.fetchall() == [(4950,)]
        except adbc.Error:
            # On a very busy machine the write may have been given up first, which does end the term.
            assert "standing by" in cluster.coordinator.process.output()
        finally:
            flows.set()


def test_a_ticket_is_good_on_the_next_coordinator(tmp_path):
    with Cluster(tmp_path, workers=1, coordinators=2) as cluster:
        first, second = cluster.coordinators
        with (
            flight(cluster, node=second) as connection,
            connection.cursor() as cursor,
            pytest.raises(adbc.OperationalError, match="standby"),
        ):
            cursor.execute("SELECT 1")
        with flight(cluster) as connection, connection.cursor() as cursor:
            [ticket], _ = cursor.adbc_execute_partitions("SELECT sum(value) FROM range(100)")
        job_of(cluster, "range", "succeeded")
        first.process.kill()
        wait_for(lambda: '"active"' in (cluster.get("/health") or ""), "the standby to take over")
        with flight(cluster, node=second) as connection, connection.cursor() as cursor:
            cursor.adbc_read_partition(ticket)
            assert cursor.fetchall() == [(4950,)]


@pytest.mark.parametrize("tls", [False, True])
def test_logging_in(tmp_path, tls):
    def select_one(*user, **settings):
        with flight(cluster, *user, **settings) as connection, connection.cursor() as cursor:
            cursor.execute("SELECT 1")
            return cursor.fetchall()

    with guarded_cluster(tmp_path, workers=1, tls=tls) as cluster:
        assert select_one("alice") == select_one(username="bob", password=TOKENS["bob"]) == [(1,)]
        assert [job["user"] for job in cluster.records("jobs")] == ["bob", "alice"]
        for settings in ({}, {"username": "bob", "password": "wrong"}, {"username": "w", "password": TOKENS["worker"]}):
            with pytest.raises(adbc.Error, match="(?i)unauthenticated|401"):
                select_one(**settings)


def test_a_batch_of_no_rows_does_not_append_the_last_values_again(cursor, tmp_path):
    copy = f"COPY (SELECT CAST(? AS BIGINT) AS n) TO '{tmp_path}/t' STORED AS DELTA OPTIONS (mode 'append')"
    values = pa.record_batch({"n": [7]})
    cursor.execute(copy, values)
    cursor.fetchall()
    with contextlib.suppress(adbc.Error):
        cursor.execute(copy, values.slice(0, 0))
        cursor.fetchall()
    assert deltalake.DeltaTable(tmp_path / "t").to_pyarrow_table()["n"].to_pylist() == [7]


def test_a_batch_of_no_rows_does_not_append_values_whose_run_was_refused(tmp_path):
    copy = f"COPY (SELECT CAST(? AS BIGINT) AS n) TO '{tmp_path}/t' STORED AS DELTA OPTIONS (mode 'append')"
    values = pa.record_batch({"n": [7]})
    with (
        Cluster(tmp_path, workers=1, coordinator_arguments=["--max-running", 1, "--max-queued", 0]) as cluster,
        flight(cluster) as connection,
        connection.cursor() as cursor,
    ):
        other = cluster.submit(ENDLESS)
        wait_for_state(cluster, other, "running")
        with pytest.raises(adbc.Error, match="queue"):
            cursor.execute(copy, values)
        cluster.command("cancel", other.id)
        other.wait(1)
        with contextlib.suppress(adbc.Error):
            cursor.execute(copy, values.slice(0, 0))
            cursor.fetchall()
    assert not list(tmp_path.glob("t/_delta_log/*.json"))


def test_refused_values_are_not_run_after_a_restart_until_they_are_bound_again(tmp_path):
    copy = f"COPY (SELECT CAST(? AS BIGINT) AS n) TO '{tmp_path}/t' STORED AS DELTA OPTIONS (mode 'append')"
    values = pa.record_batch({"n": [7]})
    with (
        Cluster(tmp_path, workers=1, coordinator_arguments=["--max-running", 1, "--max-queued", 0]) as cluster,
        flight(cluster) as connection,
        connection.cursor() as cursor,
    ):

        def answer_to_no_rows():
            try:
                cursor.execute(copy, values.slice(0, 0))
            except adbc.OperationalError:
                return None
            except adbc.ProgrammingError as error:
                return str(error)
            return "it was run"

        other = cluster.submit(ENDLESS)
        wait_for_state(cluster, other, "running")
        with pytest.raises(adbc.Error, match="queue"):
            cursor.execute(copy, values)
        cluster.command("cancel", other.id)
        other.wait(1)
        cluster.coordinator.process.kill()
        cluster.coordinator.start()
        cluster.query("SELECT 1")
        assert "nothing new was run" in wait_for(answer_to_no_rows, "the driver to connect again")
        cursor.execute(copy, values)
        cursor.fetchall()
    assert read_delta(tmp_path / "t")["n"].to_pylist() == [7]


def test_a_query_with_a_batch_of_no_rows_does_not_answer_for_the_last_values(cursor):
    query, values = "SELECT CAST(? AS BIGINT) AS n", pa.record_batch({"n": [7]})
    for _ in range(2):
        cursor.execute(query, values)
        assert cursor.fetchall() == [(7,)]
        with pytest.raises(adbc.ProgrammingError, match="nothing new was run"):
            cursor.execute(query, values.slice(0, 0))


def test_a_copy_appends_the_same_values_as_often_as_they_are_bound(cursor, tmp_path):
    copy = f"COPY (SELECT CAST(? AS BIGINT) AS n) TO '{tmp_path}/t' STORED AS DELTA OPTIONS (mode 'append')"
    for _ in range(2):
        cursor.execute(copy, [7])
        assert cursor.fetchall() == [(1,)]
    assert read_delta(tmp_path / "t")["n"].to_pylist() == [7, 7]


def test_a_cursor_that_is_given_no_values_sends_the_last_ones_again(cluster, cursor, tmp_path):
    """test_driver_limits.py shows that no server could tell. A new cursor has none to send."""
    copy = f"COPY (SELECT CAST(? AS BIGINT) AS n) TO '{tmp_path}/t' STORED AS DELTA OPTIONS (mode 'append')"
    cursor.execute(copy, [7])
    cursor.fetchall()
    cursor.execute(copy, [])
    cursor.fetchall()
    with flight(cluster) as connection, connection.cursor() as new, pytest.raises(adbc.Error, match="no value"):
        new.execute(copy, [])
    assert read_delta(tmp_path / "t")["n"].to_pylist() == [7, 7]
