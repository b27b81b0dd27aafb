"""A client that has ruled writes out makes none, although its request was refused and it goes on."""

import pytest
from harness.conversation import SYNC, Conversation, bind, execute, parse, query
from harness.postgres import needs_postgresql, psql, run, served


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with served(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def orders(cluster):
    run(cluster, "CREATE OR REPLACE TABLE orders AS FROM range(3)")


@needs_postgresql
@pytest.mark.parametrize(
    "begin",
    [
        "BEGIN",
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "/* trial */ start transaction isolation level serializable, read only",
        "BEGIN IMMEDIATE",
        f"BEGIN /* {'x' * 9000} */ WORK",
        r"SET work_mem = '1GB' \; BEGIN",
    ],
    ids=lambda it: it[:30],
)
def test_no_write_follows_a_refused_begin(cluster, begin):
    psql(cluster, input=f"{begin};\nDELETE FROM orders;\nROLLBACK;\nINSERT INTO orders VALUES (7);\n")
    assert run(cluster, "SELECT count(*) FROM orders") == [(4,)]


@pytest.mark.parametrize(
    "texts",
    [
        ["SET default_transaction_read_only = on"],
        ["SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY, ISOLATION LEVEL SERIALIZABLE"],
        ["SET default_transaction_read_only TO tr"],
        ["SELECT pg_catalog.set_config('default_transaction_read_only', 'on', false)"],
        ["SET default_transaction_read_only = on; SET work_mem = '1GB'"],
        ["SET work_mem = '1GB'; SET default_transaction_read_only = on"],
        ["SET work_mem = '1GB'; SET default_transaction_read_only /* no writes */ = on"],
        ["SET default_transaction_read_only = on; SET LOCAL default_transaction_read_only = off"],
        ["SET default_transaction_read_only = on; SELECT nothing; SET default_transaction_read_only = off"],
        ["BEGIN", "SET work_mem = '1GB'", "SET default_transaction_read_only = on", "COMMIT"],
        ["BEGIN", "SET default_transaction_read_only = on", "SET work_mem = '1GB'", "COMMIT"],
    ],
)
def test_no_write_follows_a_refused_request_to_only_read(cluster, texts):
    with Conversation(cluster) as wire:
        for text in texts:
            wire.say(query(text))
        assert wire.say(query("DELETE FROM orders")).error == "25006"
        assert wire.say(query("SELECT count(*) FROM orders")).rows == [("3",)]
        assert not wire.say(query("SET default_transaction_read_only = off; DELETE FROM orders")).error


def test_a_begin_that_is_skipped_in_a_failed_batch_leaves_a_failed_transaction(cluster):
    def sent(text):
        return parse("", text) + bind("", "") + execute("")

    with Conversation(cluster) as wire:
        wire.say(parse("begin", "BEGIN"), SYNC)
        for begin in sent("BEGIN"), bind("", "begin") + execute(""):
            assert wire.say(sent("SET work_mem = '1GB'"), begin, SYNC).error
            assert wire.say(sent("DELETE FROM orders"), SYNC).error == "25P02"
            assert not wire.say(sent("ROLLBACK"), SYNC).error


@pytest.mark.parametrize(
    "text",
    [
        "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1; COMMIT",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "SET default_transaction_read_only = off; SELECT nothing",
    ],
)
def test_an_error_restrains_no_client_that_has_not_asked_for_it(cluster, text):
    with Conversation(cluster) as wire:
        assert wire.say(query(text)).error
        assert not wire.say(query("DELETE FROM orders")).error
