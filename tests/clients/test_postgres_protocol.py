"""Messages of PostgreSQL's protocol that no driver sends in this way. None may harm the coordinator."""

import random
import socket
from contextlib import suppress

import pytest
from harness.postgres import Raw, extended, message, run, served

SYNC, FLUSH = message("S"), message("H")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with served(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def letters(replies):
    return "".join(letter for letter, _ in replies)


def test_a_portal_gives_its_rows_in_pages(cluster):
    with Raw(cluster) as raw:
        again = message("E", "", (2).to_bytes(4))
        assert letters(raw.ask(extended("FROM range(3)", most_rows=2) + again + again + SYNC)) == "12DDsDCCZ"
        assert letters(raw.ask(again + extended("SELECT 1") + SYNC)) == "EZ"


def test_a_write_whose_batch_does_not_end_is_refused(cluster):
    run(cluster, "CREATE TABLE t (n INT)")
    write = extended("INSERT INTO t VALUES (1)")
    with Raw(cluster) as raw:
        assert letters(raw.ask(write + FLUSH, until="E") + raw.ask(SYNC)) == "12EZ"
        assert letters(raw.ask(write + message("P", "", "SELECT 1", bytes(2)) + SYNC)) == "12EZ"
    with Raw(cluster) as raw:
        raw.socket.sendall(write)
    with Raw(cluster) as raw:
        assert letters(raw.ask(write + FLUSH + message("C", b"P", "") + SYNC)) == "12NC3Z"
    assert run(cluster, "FROM t") == [(1,)]


@pytest.mark.parametrize(
    ("text", "reason"),
    [(b"SELECT '\xff'", b"not in UTF-8"), (b"SELECT 1\0 WHERE false", b"zero byte"), (b" " * (3 << 20), b"2 MiB")],
    ids=["encoding", "zero", "size"],
)
def test_a_faulty_text_is_refused_and_the_connection_goes_on(cluster, text, reason):
    with Raw(cluster) as raw:
        replies = raw.ask(message("Q", text, b"\0"))
        assert letters(replies) == "EZ" and reason in replies[0][1]
        assert letters(raw.ask(message("Q", "SELECT 1"))) == "TDCZ"


def test_a_users_prepared_statements_are_rationed(cluster):
    text = f"SELECT '{'x' * 2_000_000}'"
    with Raw(cluster) as raw:
        said = [letters(raw.ask(message("P", str(at), text, bytes(2)) + SYNC)) for at in range(40)]
        assert (said[0], said[-1]) == ("1Z", "EZ")
        raw.ask(message("Q", "DEALLOCATE ALL"))
        assert letters(raw.ask(message("P", "", text, bytes(2)) + SYNC)) == "1Z"


def test_damaged_conversations_leave_the_coordinator_sound(cluster):
    value = b"\0\0\0\1\0\0\0\0011\0\0"
    sound = [
        *[message("Q", it) for it in ("BEGIN; SAVEPOINT a", "ROLLBACK TO a", "COMMIT", "SET search_path = a, b", "")],
        *[message("P", name, it, bytes(2)) for name in ("", "s") for it in ("SHOW TimeZone", "SELECT $1, version()")],
        *[message("B", name, name, it) for name in ("", "s") for it in (bytes(6), value)],
        *[message(letter, kind, name) for letter in "DC" for kind in (b"S", b"P") for name in ("", "s")],
        *[message("E", "", bytes(4)), message("E", "s", b"\0\0\0\1"), SYNC, SYNC, SYNC, FLUSH],
    ]
    dice, answered = random.Random(1), set()
    for _ in range(200):
        sent = bytearray(b"".join(dice.choices(sound, k=30)))
        for _ in range(dice.randrange(3)):
            sent[dice.randrange(len(sent))] = dice.choice([0, 255, dice.randrange(256)])
        with Raw(cluster) as raw, suppress(ConnectionError):
            raw.socket.sendall(sent)
            raw.socket.shutdown(socket.SHUT_WR)
            answered |= set(letters(raw.ask(b"", until=None)))
    assert answered >= set("123CDEtTZ")
    assert run(cluster, "SELECT 1") == [(1,)] and "panicked" not in cluster.coordinator.process.output()
