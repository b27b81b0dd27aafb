"""`reweave sql`, with -c, from a pipe, and on a terminal."""

import json
import signal

import pexpect
import pytest
from harness import REWEAVE, ROOT, Cluster, reweave, wait_for
from harness.clients import ENDLESS
from harness.processes import PATIENCE_S, environment

UP, LEFT, SEARCH = "\x1b[A", "\x1b[D", "\x12"


@pytest.fixture
def pets(tmp_path):
    (tmp_path / "pets.csv").write_text("name,legs\nRex,4\nPolly,2\n")
    return tmp_path


class Terminal:
    def __init__(self, folder, *arguments, kind="xterm"):
        self.shell = pexpect.spawn(
            str(REWEAVE),
            ["sql", *arguments],
            cwd=folder,
            env=environment({"HOME": str(folder), "TERM": kind}),
            encoding="utf-8",
            dimensions=(50, 200),
            timeout=PATIENCE_S,
        )
        self.shell.expect_exact("reweave> ")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.shell.close(force=True)

    def type(self, keys, *expected):
        """Waits to see each of `expected`, in order, and then the next prompt."""
        self.shell.send(keys)
        for text in (*expected, "reweave> "):
            self.shell.expect_exact(text)

    def leave(self, keys):
        self.shell.send(keys)
        self.shell.expect(pexpect.EOF)
        assert self.shell.wait() == 0


@pytest.mark.parametrize(
    ("format", "printed"),
    [
        ("csv", "name\nRex\n"),
        ("json", '{"name":"Rex"}\n'),
        ("table", "+------+\n| name |\n+------+\n| Rex  |\n+------+\n"),
    ],
)
def test_one_query_of_a_file_by_its_path(pets, format, printed):
    query = "SELECT name FROM 'pets.csv' WHERE legs > 2"
    assert reweave("sql", "--workers", 1, "--format", format, "-c", query, cwd=pets).stdout == printed


def test_files_of_declarations_come_first(cluster, data):
    arguments = [ROOT / "jobs" / "tables.sql", "--set", f"input={data.folder}", "--format", "json"]
    printed = cluster.command("sql", *arguments, "-c", "SELECT count(*) AS n FROM delays").stdout
    assert json.loads(printed)["n"] == data.connect().sql("SELECT count(*) FROM delays").fetchone()[0]


def test_a_function_is_remembered_and_may_call_the_catalogs(tmp_path):
    (tmp_path / "catalog.sql").write_text("CREATE FUNCTION twice(x INT) RETURNS INT RETURN 2 * x")
    script = """
        CREATE FUNCTION f(x INT) RETURNS INT RETURN twice(x) + 1;
        CREATE VIEW v AS SELECT f(2) AS a;
        CREATE OR REPLACE FUNCTION f(x INT) RETURNS INT RETURN twice(x);
        SELECT a, f(2) AS b FROM v;"""
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--catalog", tmp_path / "catalog.sql"]) as cluster:
        assert cluster.command("sql", "--format", "csv", input=script).stdout == "a,b\n4,4\n"


@pytest.mark.parametrize(
    "start", ["SELECT 1", "CREATE VIEW v AS SELECT 1", "CREATE FUNCTION f(x INT) RETURNS INT RETURN x"]
)
def test_the_shell_outlives_a_very_long_chain_of_operators(cluster, start):
    assert cluster.command("sql", input=start + "+1" * 500_000, check=False).returncode in (0, 1, 2)


def test_a_pipe_stops_at_the_first_error(cluster):
    script = "CREATE VIEW v AS\nSELECT ';' AS a;\nSELECT * FROM v;\nSELECT a,\n  b FROM v; SELECT 'not reached'"
    done = cluster.command("sql", "--format", "csv", input=script, check=False)
    assert (done.returncode, done.stdout) == (2, "a\n;\n")
    assert "line 2, column 3" in done.stderr, "lines are counted from the start of the statement"


@pytest.mark.parametrize("local", [True, False])
def test_a_session(cluster, pets, local):
    where = ["--workers", "1"] if local else ["--coordinator", cluster.address]
    with Terminal(pets, *where) as terminal:
        terminal.type("CREATE EXTERNAL TABLE pets STORED AS CSV LOCATION 'lost.csv';\r", "error: ")
        terminal.type("CREATE EXTERNAL TABLE pets STORED AS CSV LOCATION 'pets.csv';\r", "\r\n")
        terminal.type("CREATE VIEW dogs AS\rSELECT * FROM pets\rWHERE legs = 4;\r", "= 4;", "\r\n")
        terminal.type("SHOW TABLES;\r", "| dogs ", "VIEW", "| pets ", "BASE TABLE", "succeeded")
        terminal.type("DESCRIBE dogs;\r", "| name ", "| legs ", "Int64", "succeeded")
        terminal.type("EXPLAIN SELECT count(*) FROM dogs;\r", "stage 0: ")
        terminal.type("EXPLAIN ANALYZE SELECT count(*) FROM dogs;\r", "spilled_bytes")
        terminal.type("SELECT nmae FROM dogs;\r", "did you mean name?")
        terminal.type(".format json\rSELECT * FROM dogs;\r", '{"name":"Rex","legs":4}', "succeeded")
        terminal.type(".help\r", "Ctrl-R")
        terminal.leave(".quit\r")


def test_a_statement_is_edited_and_recalled_whole(cluster, tmp_path):
    with Terminal(tmp_path, "--coordinator", cluster.address) as terminal:
        # The cursor goes back into the line before.
        terminal.type(f"SELECT 11\r* 3;{LEFT * 5}1\r", "| 333 ", "succeeded")
        terminal.type("SELECT half a thought\x03")
        terminal.type(f"{UP}{LEFT}0\r", "| 3330 ", "succeeded")
        terminal.leave("\x04")
    with Terminal(tmp_path, "--coordinator", cluster.address) as terminal:
        terminal.type(f"{UP}{UP}\r", "| 333 ", "succeeded")
        terminal.type(f"{SEARCH}* 30\r", "| 3330 ", "succeeded")


def test_ctrl_c_cancels_the_query_and_keeps_the_session(cluster, tmp_path):
    with Terminal(tmp_path, "--coordinator", cluster.address) as terminal:
        terminal.shell.send(f"{ENDLESS};\r")
        terminal.shell.expect(r"stage 0 +\d+/\d+ tasks")
        terminal.type("\x03", "was cancelled")
        wait_for(lambda: not any(worker["running"] for worker in cluster.records("workers")), "the slots to be free")
        terminal.type("SELECT 6 * 7;\r", "| 42 ")


@pytest.mark.parametrize("is_busy", [False, True], ids=["at the prompt", "in a query"])
def test_sigterm_ends_the_session(cluster, tmp_path, is_busy):
    with Terminal(tmp_path, "--coordinator", cluster.address) as terminal:
        terminal.type("SELECT 6 * 7;\r", "| 42 ", "succeeded")
        if is_busy:
            terminal.shell.send(f"{ENDLESS};\r")
            terminal.shell.expect(r"stage 0 +\d+/\d+ tasks")
        terminal.shell.kill(signal.SIGTERM)
        terminal.shell.expect_exact("error: interrupted")
        terminal.shell.expect(pexpect.EOF)
        assert terminal.shell.wait() == 1
        assert terminal.shell.getecho(), "the terminal is left as it was found"


def test_tab_completes_names_but_not_in_pasted_text(pets):
    with Terminal(pets, "--workers", "1") as terminal:
        terminal.type("CREATE VIEW animals AS SELECT * FROM 'pets.csv';\r", "\r\n")
        terminal.type("SELECT count(*) + 40 FROM ani\t HAVING sum(animals.le\t) = 6;\r", "| 42 ", "succeeded")
        terminal.type("\x1b[200~SELECT 7 AS le\t, 8 AS x;\x1b[201~\r", "| le | x |", "succeeded")


def test_nothing_is_lost_of_statements_that_are_typed_ahead(cluster, tmp_path):
    with Terminal(tmp_path, "--coordinator", cluster.address) as terminal:
        terminal.type("SELECT 100 + 1;\rSELECT ascii('\t') + 200;\rSELECT 300\r+ 3;\r", "| 101 ", "| 209 ", "| 303 ")


def test_pasted_text_keeps_its_tabs_and_stops_at_an_error(cluster, tmp_path):
    with Terminal(tmp_path, "--coordinator", cluster.address) as terminal:
        terminal.type("\x1b[200~SELECT ascii('\t') + 500 AS n;\x1b[201~\r", "| 509 ", "succeeded")
        terminal.type("\x1b[200~SELECT nothing;\rCOPY (SELECT 1 AS n) TO 't' STORED AS DELTA;\r\x1b[201~\r", "error: ")
        terminal.type("SELECT 40 + 2;\r", "| 42 ", "succeeded")
    assert not (tmp_path / "t").exists()


@pytest.mark.parametrize("filler", [0, 2000])
@pytest.mark.parametrize("ending", ["error", "Ctrl-C"])
def test_a_paste_that_the_terminal_does_not_mark_stops_too(cluster, tmp_path, ending, filler):
    first = "SELECT 1 // 0" if ending == "error" else ENDLESS
    # Ctrl-C cannot pass more text than the terminal holds.
    rest = "-- later\r" * (filler if ending == "error" else filler // 10)
    with Terminal(tmp_path, "--coordinator", cluster.address) as terminal:
        terminal.type("SELECT 70 + 7;\r", "| 77 ", "succeeded")
        terminal.shell.send(f"{first};\r{rest}COPY (SELECT 1 AS n) TO 't' STORED AS DELTA;\r")
        if ending == "Ctrl-C":
            terminal.shell.expect(r"stage 0 +\d+/\d+ tasks")
        terminal.type("\x03" * (ending == "Ctrl-C"), "error: ")
        terminal.type("SELECT 40 + 2;\r", "| 42 ", "succeeded")
        assert not (tmp_path / "t").exists()
        terminal.type(UP * 3 + "\r", "| 77 ", "succeeded")


@pytest.mark.parametrize(("ending", "kind"), [("error", "dumb"), ("error", "emacs"), ("Ctrl-C", "emacs")])
def test_a_paste_stops_on_a_terminal_without_editing(cluster, tmp_path, ending, kind):
    """A dumb one shows no progress, which tells when to press Ctrl-C."""
    first = "SELECT 1 // 0" if ending == "error" else ENDLESS
    with Terminal(tmp_path, "--coordinator", cluster.address, kind=kind) as terminal:
        terminal.shell.send(f"{first};\rCOPY (SELECT 1 AS n) TO 't' STORED AS DELTA;\r")
        if ending == "Ctrl-C":
            terminal.shell.expect(r"stage 0 +\d+/\d+ tasks")
        terminal.type("\x03" * (ending == "Ctrl-C"), "error: ")
        # The prompt outlasts the quiet that ends a paste.
        assert terminal.shell.expect([pexpect.TIMEOUT, pexpect.EOF], timeout=1) == 0
        terminal.type("SELECT 40 + 2;\r", "| 42 ", "succeeded")
        assert not (tmp_path / "t").exists()


def test_a_command_to_leave_does_not_run_half_a_statement(tmp_path):
    with Terminal(tmp_path, "--workers", "1", "--warehouse", "warehouse") as terminal:
        terminal.type("CREATE TABLE t AS SELECT 41 AS exit;\r", "succeeded")
        for leaving in "quit;", "exit\r;", "help;":
            terminal.shell.send(f"DELETE FROM t\r{leaving}\r")
            assert terminal.shell.expect_exact(["nothing was run", "succeeded"]) == 0
            terminal.type("")
        terminal.type("SELECT 1 +\rexit\rFROM t ORDER BY\r  exit;\r", "| 42 ", "succeeded")


def test_commands_may_be_pasted_with_statements(cluster, tmp_path):
    with Terminal(tmp_path, "--coordinator", cluster.address) as terminal:
        terminal.shell.send("\x1b[200~.format json\rSELECT 4 *\r.5 = 2 AS is_two;\r.quit\r\x1b[201~\r")
        terminal.shell.expect_exact('{"is_two":true}')
        terminal.leave("")


def test_a_long_line_that_comes_while_a_statement_runs_is_not_cut(tmp_path):
    with Cluster(tmp_path, workers=0) as cluster, Terminal(tmp_path, "--coordinator", cluster.address) as terminal:
        terminal.shell.send("SELECT sum(value) FROM range(10);\r")
        wait_for(lambda: cluster.records("jobs"), "the job")
        terminal.shell.send(f"\x1b[200~SELECT length('{'x' * 5000}\r') AS n;\x1b[201~\r")
        cluster.add_worker()
        terminal.shell.expect_exact("| 5001 ")


def test_a_long_result_is_cut_short_only_as_a_table_on_a_terminal(cluster, tmp_path):
    query = "SELECT value FROM range({}) ORDER BY value;\r"
    with Terminal(tmp_path, "--coordinator", cluster.address) as terminal:
        terminal.type(query.format(50_000), "| 99    |\r\n+-------+\r\nonly the first 100 rows are shown")
        terminal.type(query.format(100), "| 99    |\r\n+-------+\r\njob ")
        terminal.type(".format csv\r" + query.format(200), "\n199\r\n", "succeeded")
    assert "| 199 " in cluster.command("sql", "-c", query.format(200)).stdout


def test_a_script_that_writes_refuses_an_id_since_it_would_write_again(tmp_path):
    def run(text, **how):
        return reweave("sql", "--workers", 1, "--warehouse", "w", "--format", "csv", "-c", text, cwd=tmp_path, **how)

    run("CREATE TABLE t (n INT)")
    named = {"REWEAVE_JOB_ID": "load-2027-01-04"}
    insert, copy = "INSERT INTO t VALUES (1)", "SELECT 1; /* out */ copy (FROM t) TO 'out.csv'"
    for text in f"{insert}; {insert}", f"WITH w AS (SELECT 1) {insert}", copy, "CREATE VIEW v AS FROM t":
        done = run(text, env=named, check=False)
        assert done.returncode == 2 and "REWEAVE_JOB_ID" in done.stderr and not done.stdout
    assert run("CREATE VIEW v AS FROM t; SELECT count(*) AS n FROM v", env=named).stdout.split() == ["n", "0"]
