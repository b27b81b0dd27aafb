"""An ADBC connection without autocommit is in a transaction, which may only read."""

import threading
from contextlib import contextmanager, nullcontext, suppress
from types import SimpleNamespace

import pandas
import pyarrow
import pytest
from adbc_driver_flightsql import dbapi
from adbc_driver_manager import Error as DriverError
from faults.relay import Relay
from harness.open_bugs import open_bug
from harness.site import SMALL, Site, query, wait_until
from pyarrow import flight

REFUSAL = "connect with autocommit=True"
TIMEOUT = "adbc.flight.sql.rpc.timeout_seconds"
ROWS = pyarrow.table({"n": [2]})


@pytest.fixture
def cluster(tmp_path):
    with Site(tmp_path) as cluster:
        cluster.leader = cluster.coordinator("--warehouse", tmp_path / "warehouse")
        cluster.workers(1, *SMALL)
        query(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        yield cluster


def connect(cluster, **how):
    return dbapi.connect(f"grpc://{cluster.addresses[0]}", **how)


def restart(cluster):
    """It answers as a standby until it leads, which a query waits for."""
    cluster.coordinator("--warehouse", cluster.folder / "warehouse", address=cluster.addresses[0])
    query(cluster, "SELECT 1")


def is_back(link):
    try:
        return link.adbc_get_table_types()
    except DriverError:
        return False


@pytest.mark.filterwarnings("error:Cannot disable autocommit")
def test_no_write_runs_in_a_transaction_so_a_rollback_is_true(cluster):
    writes = [
        "DELETE FROM t; -- all",
        "WITH w AS (SELECT 2) INSERT INTO t FROM w",
        "CREATE TEMP VIEW v AS SELECT 2; INSERT INTO t FROM v",
        f"/* out */ copy (FROM t) TO '{cluster.folder}/out.csv' STORED AS CSV",
        "CREATE VIEW v AS FROM t",
        "DROP TABLE t",
    ]
    with connect(cluster) as link, link.cursor() as first, link.cursor() as second:
        # A cursor that has had values bound takes no script.
        for cursor, end in (first, link.rollback), (second, link.commit):
            for write in writes:
                for send in cursor.execute, cursor.executescript:
                    with pytest.raises(DriverError, match=REFUSAL):
                        send(write)
            with pytest.raises(DriverError, match=REFUSAL):
                cursor.execute("INSERT INTO t VALUES (?)", [2])
            with pytest.raises(DriverError, match=REFUSAL):
                cursor.executemany("INSERT INTO t VALUES (?)", [[2]])
            with pytest.raises(DriverError, match=REFUSAL):
                cursor.adbc_ingest("t", ROWS, mode="replace")
            end()
            read = "CREATE VIEW v AS FROM t; SELECT n FROM v WHERE 'delete' <> ?; -- done"
            assert cursor.execute(read, ["x"]).fetchall() == [(1,)]
    assert not (cluster.folder / "out.csv").exists()


def test_a_to_sql_that_replaces_a_table_fails_before_its_drop(cluster):
    with connect(cluster) as link:
        for if_exists in "replace", "delete_rows", "append":
            with pytest.raises((DriverError, pandas.errors.DatabaseError)):
                ROWS.to_pandas().to_sql("t", link, index=False, if_exists=if_exists)
        with pytest.raises(pandas.errors.DatabaseError, match="no table named typo"):
            pandas.read_sql_query("FROM typo", link)
        assert pandas.read_sql_query("FROM t", link)["n"].tolist() == [1]


def test_a_transaction_binds_only_its_connection_and_that_for_good(cluster):
    """The driver's return to autocommit looks like a commit whose next begin was never sent."""
    with connect(cluster) as link, link.cursor() as cursor, connect(cluster, autocommit=True) as other:
        with other.cursor() as writer:
            writer.adbc_ingest("t", ROWS, mode="append")
        link.adbc_connection.set_autocommit(True)
        with pytest.raises(DriverError, match="connect again"):
            cursor.adbc_ingest("t", ROWS, mode="append")
    assert query(cluster, "FROM t ORDER BY 1") == ["1", "2"]


@pytest.mark.parametrize("breaks", [False, True])
@pytest.mark.parametrize("begin", [None, "BEGIN", "/* trial */ START TRANSACTION", "SELECT 1; BEGIN"])
def test_adbc_does_not_write_after_its_begin_was_refused(cluster, begin, breaks):
    with (
        Relay(SimpleNamespace(address=cluster.addresses[0])) as relay,
        dbapi.connect(f"grpc://{relay.address}", autocommit=True) as link,
        link.cursor() as cursor,
    ):
        cursor.execute("INSERT INTO t VALUES (2)").fetchall()
        with pytest.raises(DriverError, match=None if begin else "no transaction was begun"):
            cursor.execute(begin) if begin else link.adbc_connection.set_autocommit(False)
        if breaks:
            relay.hang_up()
            wait_until(lambda: is_back(link), "the driver to connect")
        with pytest.raises(DriverError, match="connect again"):
            cursor.execute("DELETE FROM t")
    assert query(cluster, "FROM t ORDER BY 1") == ["1", "2"]


STREAMED = open_bug("loss", "the DELETE has run")


@pytest.mark.parametrize(
    "begin",
    [
        pytest.param(lambda cursor: cursor.execute("BEGIN"), id="execute"),
        pytest.param(lambda cursor: cursor.executescript("BEGIN"), id="executescript", marks=STREAMED),
    ],
)
def test_a_refused_begin_outlasts_a_restart(cluster, begin):
    with connect(cluster, autocommit=True) as link:
        with link.cursor() as cursor:
            cursor.execute("SELECT 1").fetchall()
            with pytest.raises(DriverError):
                begin(cursor)
        cluster.leader.kill()
        cluster.leader.wait()
        restart(cluster)
        wait_until(lambda: is_back(link), "the driver to connect")
        with link.cursor() as cursor, suppress(DriverError):
            cursor.execute("DELETE FROM t").fetchall()
    assert query(cluster, "FROM t") == ["1"], "the DELETE has run"


@contextmanager
def holding_back(cluster, is_held):
    """A relay that passes on no answer from the first piece for which `is_held`, until `relay.release` is set."""
    with Relay(SimpleNamespace(address=cluster.addresses[0])) as relay:
        relay.release = threading.Event()
        relay.before_answer = lambda chunk: is_held(chunk) and relay.release.wait(120)
        yield relay
        relay.release.set()


def assert_cannot_write(cluster, link):
    link.adbc_connection.set_options(**{f"{TIMEOUT}.{it}": "120" for it in ("update", "fetch")})
    with link.cursor() as cursor, pytest.raises(DriverError, match="nothing was run"):
        cursor.adbc_ingest("t", ROWS, mode="replace")
    # `executescript` would commit first, on which a driver without a transaction panics.
    with link.cursor() as cursor, pytest.raises(DriverError, match="nothing was run|missing a valid transaction"):
        cursor.execute("DELETE FROM t")
    assert query(cluster, "FROM t") == ["1"]


@pytest.mark.parametrize("end", ["commit", "rollback"])
@pytest.mark.parametrize("late", ["nothing", "end", "begin"])
def test_adbc_does_not_ingest_outside_autocommit_after_a_commit_has_timed_out(cluster, end, late):
    """A commit is an end and then a begin. If either times out, only the program is in a transaction."""
    mark = {"nothing": b"no answer has this", "end": b"", "begin": b"ActionBeginTransactionResult"}[late]
    is_armed = threading.Event()
    with holding_back(cluster, lambda chunk: is_armed.is_set() and mark in chunk) as relay:
        link = dbapi.connect(f"grpc://{relay.address}")
        link.execute("SELECT 1").close()
        if late != "nothing":
            link.adbc_connection.set_options(**{f"{TIMEOUT}.update": "3"})
        is_armed.set()
        with nullcontext() if late == "nothing" else pytest.raises(DriverError):
            getattr(link, end)()
        relay.release.set()
        assert_cannot_write(cluster, link)
        link.close()


@pytest.mark.parametrize("fault", ["timeout", "break"])
def test_a_driver_that_missed_the_answer_to_its_opening_question_may_only_read(cluster, fault):
    """It falls back to autocommit with only a warning, while the coordinator lives on."""

    def is_held(chunk):
        # The first answer has the question's name. The next has the columns of the rows.
        has_asked, answers[:] = any(b"CommandGetSqlInfo" in it for it in answers), [*answers, chunk]
        is_rows = has_asked and b"info_name" in chunk and not relay.release.is_set()
        if is_rows and fault == "break":
            relay.hang_up()
            return False
        return is_rows

    answers = []
    with holding_back(cluster, is_held) as relay:
        with pytest.warns(Warning, match="Cannot disable autocommit"):
            link = dbapi.connect(f"grpc://{relay.address}", {f"{TIMEOUT}.fetch": "3"} if fault == "timeout" else {})
        relay.release.set()
        with link:
            wait_until(lambda: is_back(link), "the driver to connect")
            assert_cannot_write(cluster, link)


def test_a_driver_with_a_timeout_may_write_if_it_has_had_the_answer(cluster):
    with connect(cluster, db_kwargs={f"{TIMEOUT}.fetch": "120"}, autocommit=True) as link, link.cursor() as cursor:
        assert cursor.adbc_ingest("t", ROWS, mode="append") == 1


def test_a_transaction_and_autocommit_both_last_when_the_driver_has_connected_anew(cluster):
    with connect(cluster) as link, connect(cluster) as preparing, connect(cluster, autocommit=True) as writing:
        prepared = preparing.cursor()
        prepared.adbc_prepare("DELETE FROM t")
        writing.execute("SELECT 1").close()
        cluster.leader.kill()
        cluster.leader.wait()
        restart(cluster)
        wait_until(lambda: all(map(is_back, (link, preparing, writing))), "the drivers to connect")
        with link.cursor() as cursor:
            with pytest.raises(DriverError, match=REFUSAL):
                cursor.adbc_ingest("t", ROWS, mode="append")
            with pytest.raises(DriverError, match=REFUSAL):
                cursor.execute("DROP TABLE t")
        link.rollback()
        with prepared, pytest.raises(DriverError, match=REFUSAL):
            prepared.execute("DELETE FROM t").fetchall()
        preparing.rollback()
        with writing.cursor() as cursor:
            cursor.adbc_ingest("t", ROWS, mode="append")
    assert query(cluster, "FROM t ORDER BY 1") == ["1", "2"]


@pytest.mark.parametrize(
    "write",
    [
        lambda cursor: cursor.executescript("INSERT INTO t VALUES (2)"),
        lambda cursor: cursor.executemany("INSERT INTO t VALUES (?)", [[2]]),
        lambda cursor: cursor.adbc_ingest("t", ROWS, mode="append"),
    ],
    ids=["executescript", "executemany", "ingest"],
)
def test_a_driver_that_has_only_written_may_write_on_after_a_restart(cluster, write):
    """If the cursor of an `executescript` is closed, the driver drops the header of its answer."""
    with connect(cluster, autocommit=True) as link, link.cursor() as after:
        with link.cursor() as before:
            write(before)
        cluster.leader.kill()
        cluster.leader.wait()
        restart(cluster)
        wait_until(lambda: is_back(link), "the driver to connect")
        write(after)
        write(after)
        with pytest.raises(DriverError, match="no transaction was begun"):
            link.adbc_connection.set_autocommit(False)
    assert query(cluster, "FROM t ORDER BY 1") == ["1", "2", "2", "2"]


def test_a_driver_that_ran_nothing_before_it_lost_its_coordinator_must_connect_again_to_write(cluster):
    """Nothing tells it from one that began a transaction, and dropped the header of the answer."""
    with connect(cluster, autocommit=True) as link, link.cursor() as cursor:
        cluster.leader.kill()
        cluster.leader.wait()
        restart(cluster)
        wait_until(lambda: is_back(link), "the driver to connect")
        with pytest.raises(DriverError, match="connect again"):
            cursor.adbc_ingest("t", ROWS, mode="append")
        assert cursor.execute("FROM t").fetchall() == [(1,)]


def test_a_driver_that_connected_while_no_coordinator_answered_may_only_read(cluster):
    cluster.leader.kill()
    cluster.leader.wait()
    with pytest.warns(Warning, match="Cannot disable autocommit"):
        link = connect(cluster)
    restart(cluster)
    with link, link.cursor() as cursor:
        wait_until(lambda: is_back(link), "the driver to connect")
        link.adbc_get_info()
        with pytest.raises(DriverError, match="connect again"):
            cursor.executescript("DELETE FROM t")
        with pytest.raises(DriverError, match="connect again"):
            cursor.adbc_ingest("t", ROWS, mode="replace")
        assert cursor.execute("FROM t").fetchall() == [(1,)]


def test_a_driver_that_logs_in_with_a_password_may_write_for_as_long_as_it_lives(cluster):
    """The large results make the driver collect its garbage, and with it any answer that it has not read to its end."""
    with connect(cluster, db_kwargs={"username": "ada", "password": "secret"}, autocommit=True) as link:
        with link.cursor() as cursor:
            for _ in range(3):
                cursor.execute("FROM range(1000000)").fetch_arrow_table()
                cursor.adbc_ingest("t", ROWS, mode="append")
        cluster.leader.kill()
        cluster.leader.wait()
        restart(cluster)
        wait_until(lambda: is_back(link), "the driver to connect")
        with link.cursor() as cursor:
            cursor.adbc_ingest("t", ROWS, mode="append")
    assert query(cluster, "SELECT count(*) FROM t") == ["5"]


def packed(name: str, body: bytes = b"") -> bytes:
    url = f"type.googleapis.com/arrow.flight.protocol.sql.{name}".encode()
    return b"\x0a" + bytes([len(url)]) + url + b"\x12" + bytes([len(body)]) + body


class Driver(flight.ClientMiddlewareFactory):
    """Makes ADBC's calls, and repeats the header of an answer as it does, unless the test has made it deaf."""

    def __init__(self, cluster: Site) -> None:
        self.address, self.header, self.is_deaf = f"grpc://{cluster.addresses[0]}", [], False
        self.dial()
        info = self.client.get_flight_info(
            flight.FlightDescriptor.for_command(packed("CommandGetSqlInfo", b"\x08\x08"))
        )
        self.client.do_get(info.endpoints[0].ticket).read_all()

    def dial(self) -> None:
        options = [("grpc.primary_user_agent", "ADBC Flight SQL Driver"), ("grpc.use_local_subchannel_pool", 1)]
        self.client = flight.connect(self.address, generic_options=options, middleware=[self])

    def start_call(self, info: flight.CallInfo) -> flight.ClientMiddleware:
        driver = self

        class Repeater(flight.ClientMiddleware):
            def sending_headers(self) -> dict[str, list[str]]:
                return {"authorization": driver.header}

            def received_headers(self, headers: dict[str, list[str]]) -> None:
                if "authorization" in headers and not driver.is_deaf:
                    driver.header = headers["authorization"]

        return Repeater()

    def begin(self) -> None:
        list(self.client.do_action(("BeginTransaction", packed("ActionBeginTransactionRequest"))))

    def commit(self) -> None:
        list(self.client.do_action(("EndTransaction", packed("ActionEndTransactionRequest", b"\x10\x01"))))

    def ingest(self) -> None:
        append_to_t = packed("CommandStatementIngest", b"\x0a\x04\x08\x02\x10\x02\x12\x01t")
        writer, reader = self.client.do_put(flight.FlightDescriptor.for_command(append_to_t), ROWS.schema)
        with writer:
            writer.write_table(ROWS)
            writer.done_writing()
            reader.read()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_no_ingest_runs_in_a_transaction_although_the_driver_drops_every_streamed_header(cluster, is_restarted):
    fresh, second, interrupted, writer, deaf_writer = (Driver(cluster) for _ in range(5))
    writer.ingest()
    for driver in fresh, second, interrupted, writer, deaf_writer:
        driver.is_deaf = True
    deaf_writer.ingest()
    for driver in fresh, second, interrupted:
        driver.begin()
    second.commit()
    second.begin()
    # Its next transaction is never begun, and its program does not know.
    interrupted.commit()
    if is_restarted:
        cluster.leader.kill()
        cluster.leader.wait()
        restart(cluster)
    for driver in fresh, second, interrupted:
        driver.dial()
        with pytest.raises(pyarrow.ArrowException, match=REFUSAL):
            driver.ingest()
    for driver in writer, deaf_writer:
        driver.dial()
        driver.ingest()
        with pytest.raises(pyarrow.ArrowException, match="no transaction was begun"):
            driver.begin()
        driver.dial()
        with pytest.raises(pyarrow.ArrowException, match="connect again"):
            driver.ingest()
    assert query(cluster, "FROM t ORDER BY 1") == ["1", "2", "2", "2", "2"]


def test_a_driver_may_ingest_after_it_has_closed_its_idle_connection(cluster):
    """One that had run nothing by then may have missed the answer to its opening question."""
    driver, unused = Driver(cluster), Driver(cluster)
    driver.is_deaf = True
    for _ in range(2):
        driver.ingest()
        driver.dial()
    unused.dial()
    with pytest.raises(pyarrow.ArrowException, match="connect again"):
        unused.ingest()
    with pytest.raises(pyarrow.ArrowException, match="no transaction was begun"):
        driver.begin()
    assert query(cluster, "FROM t ORDER BY 1") == ["1", "2", "2"]
