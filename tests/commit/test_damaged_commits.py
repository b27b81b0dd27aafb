"""A commit of ours that has been damaged gives an error, and never other rows."""

import json

import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from harness.command_line import alone, answer, is_refused, rows
from harness.commits import append, who_is_in
from harness.delta import commit_file
from harness.open_bugs import open_bug
from harness.site import sql, warehouse

QUERY = "SELECT id FROM './t' WHERE id >= 0 ORDER BY id"


def flip_after(file, *texts):
    """Flips a bit in the last letter of the last text. Each is sought after the one before."""
    data, at = bytearray(file.read_bytes()), 0
    for text in texts:
        at = data.index(text.encode(), at) + len(text)
    data[at - 1] ^= 1
    file.write_bytes(data)


@pytest.fixture
def commit(tmp_path):
    rows(alone(tmp_path, "COPY (SELECT value AS id FROM range(3) r(value)) TO 't' STORED AS DELTA"))
    rows(alone(tmp_path, "DELETE FROM './t' WHERE id = 1"))
    assert answer(tmp_path, QUERY) == ["0", "2"]
    return commit_file(tmp_path / "t", 1)


@pytest.mark.parametrize("place", [('{"remove"', "reweave."), ('{"add',), ('{"add"', "maxValues", ":2")], ids=str)
def test_a_flipped_bit_in_a_commit_gives_an_error_or_the_right_rows(tmp_path, commit, place):
    flip_after(commit, *place)
    assert is_refused(alone(tmp_path, QUERY), "the file of version 1 is not as it was written")


def test_a_commit_that_has_lost_its_last_line_gives_an_error(tmp_path, commit):
    commit.write_text("".join(commit.read_text().splitlines(keepends=True)[:-1]))
    assert is_refused(alone(tmp_path, QUERY), "its log is damaged")


def test_a_vacuum_deletes_no_file_whose_path_is_damaged_in_the_log(tmp_path, commit):
    sound = commit.read_bytes()
    flip_after(commit, '{"add"', ".parquet")
    assert alone(tmp_path, "VACUUM './t' RETAIN 0 HOURS FORCE").returncode != 0
    commit.write_bytes(sound)
    assert answer(tmp_path, QUERY) == ["0", "2"]


def test_a_vacuum_takes_the_hash_of_erased_bounds_out_of_the_log(tmp_path):
    table = tmp_path / "t"
    for statement in append(table, "ann"), f"DELETE FROM '{table}'", f"VACUUM '{table}' RETAIN 0 HOURS FORCE":
        rows(alone(tmp_path, statement))
    rows(alone(tmp_path, append(table)))
    assert f'"reweaveSeal":"{0:016} ' in commit_file(table, 0).read_text() and who_is_in(table) == ["job"]


@pytest.mark.parametrize("is_rewritten", [False, True], ids=["as it was written", "after a VACUUM"])
def test_a_flipped_bit_in_a_checkpoint_of_ours_gives_an_error_or_the_right_rows(tmp_path, is_rewritten):
    table, query = tmp_path / "t", "SELECT count(*), sum(id) FROM './t' WHERE id < 20"
    with warehouse(tmp_path) as site:
        copy = "COPY (SELECT {} AS id) TO '{}' STORED AS DELTA OPTIONS ('mode' 'append')"
        sql(site, *(copy.format(number, table) for number in range(34)))
        [checkpoint] = table.glob("_delta_log/*.checkpoint.parquet")
        written = checkpoint.read_bytes()
        if is_rewritten:
            sql(site, f"DELETE FROM '{table}' WHERE id = 25", f"VACUUM '{table}' RETAIN 0 HOURS FORCE")
    sound = checkpoint.read_bytes()
    assert (sound != written, len(sound)) == (is_rewritten, len(written))
    assert json.loads((table / "_delta_log/_last_checkpoint").read_text())["sizeInBytes"] == len(sound)
    assert len(DeltaTable(table).file_uris()) == 34 - is_rewritten and answer(tmp_path, query) == ["20,190"]
    for at in range(4, len(sound) - 8, len(sound) // 40):
        checkpoint.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
        done = alone(tmp_path, query)
        if b"reweaveSeal" not in checkpoint.read_bytes():
            assert rows(done) == ["20,190"]
        else:
            assert is_refused(done, "is not as it was written"), at


def vacuum_past_a_damaged_checkpoint(folder):
    """Deletes a secret, and returns the damaged checkpoint and the sound one that has superseded it."""
    table = folder / "t"
    with warehouse(folder) as site:
        copy = "COPY (SELECT 'secret{}x' AS s) TO '{}' STORED AS DELTA OPTIONS ('mode' 'append')"
        sql(site, *(copy.format(number, table) for number in range(66)), f"DELETE FROM '{table}' WHERE s = 'secret8x'")
        damaged, sound = sorted(table.glob("_delta_log/*.checkpoint.parquet"))
        damaged.write_bytes(damaged.read_bytes().replace(b"parquet-rs", b"partuet-rs"))
        assert has_secret(sound)
        assert sql(site, f"VACUUM '{table}' RETAIN 0 HOURS FORCE", f"SELECT count(*) FROM '{table}'") == ["65"]
    return damaged, sound


def has_secret(checkpoint):
    return checkpoint.exists() and "secret8x" in str(pq.read_table(checkpoint).to_pylist())


def test_a_vacuum_ends_although_a_superseded_checkpoint_is_damaged(tmp_path):
    _, sound = vacuum_past_a_damaged_checkpoint(tmp_path)
    assert not has_secret(sound)


@open_bug("security", shows="has kept the deleted value")
def test_a_vacuum_erases_values_from_a_damaged_checkpoint(tmp_path):
    damaged, _ = vacuum_past_a_damaged_checkpoint(tmp_path)
    assert not has_secret(damaged), "the damaged checkpoint has kept the deleted value"


@open_bug("wrong", shows="a damaged checkpoint has hidden rows")
def test_a_flipped_bit_in_a_checkpoint_gives_an_error_or_the_right_rows(tmp_path, commit):
    """The checkpoint is written again without compression, so that the bit can be aimed at a bound."""
    DeltaTable(tmp_path / "t").create_checkpoint()
    [checkpoint] = commit.parent.glob("*.checkpoint.parquet")
    plain = dict(compression="none", use_dictionary=False, write_statistics=False)
    pq.write_table(pq.read_table(checkpoint), checkpoint, **plain)
    (commit.parent / "_last_checkpoint").unlink()
    flip_after(checkpoint, '"minValues":{"id":0')
    done = alone(tmp_path, "SELECT id FROM './t' WHERE id < 1")
    assert done.returncode == 1 or rows(done) == ["0"], "a damaged checkpoint has hidden rows"
