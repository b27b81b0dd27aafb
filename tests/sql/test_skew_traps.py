"""Eighteen traps that lie in wait for whoever splits a hot key, with pieces of at most 100 rows.

Two are beyond a cluster on one machine and are only approached here: row numbers above 2^32 (trap 15), and the
coordinator's memory at 40,000 maps (trap 18).
"""

import re
from pathlib import Path

import deltalake
import pyarrow as pa
import pytest
from answers import Tables, assert_close_rows, largest_task, splits
from answers.cases import each_case
from faults import Trial, catalog

TINY = {"broadcast_limit": 0, "task_bytes": 400}
PIECE_ROWS = 100
MAX = 2**63 - 1


def hub(folder, rows=1500, *, key="0", order="i * 7 % 101", value="i % 13", **how):
    """A table t, of which two rows in three have the hot key, and a table u with one row for each key."""
    cold = "i % 60 - 30"
    columns = f"i AS id, (CASE WHEN i % 3 = 0 THEN {cold} ELSE {key} END)::BIGINT AS k, {order} AS o, {value} AS v"
    tables = Tables(folder).add("t", f"SELECT {columns} FROM range({rows}) r(i)", **how)
    return tables.add("u", "SELECT i AS id, nullif(i, 35) AS k FROM range(-20, 40) r(i)")


def check_split(cluster, tables, query, **how):
    """The answer is right, and the hot key really was cut small: no task reads over 100 rows from a shuffle.

    That counts what it reads about other pieces too, which is a window's summaries or a join's matches.
    """
    result = tables.check(cluster, query, **TINY | how)
    assert splits(result), "nothing was split"
    assert max(split["rows"] / split["pieces"] for split in splits(result)) <= PIECE_ROWS
    assert largest_task(result) <= PIECE_ROWS
    return result


def windows(*calls, over="PARTITION BY k ORDER BY o"):
    return f"SELECT id, {', '.join(f'{call} OVER ({over}) AS c{n}' for n, call in enumerate(calls))} FROM t"


def test_01_a_join_and_then_a_window_on_the_same_key_both_split(cluster, tmp_path):
    query = "SELECT t.id, rank() OVER (PARTITION BY t.k ORDER BY o) FROM t JOIN u ON t.k = u.k"
    result = check_split(cluster, hub(tmp_path), query)
    assert len({split["source"] for split in splits(result)}) >= 2


def test_02_one_order_value_covers_many_pieces(cluster, tmp_path):
    tables = hub(tmp_path, order="CASE WHEN i % 5 = 0 THEN i % 100 ELSE 50 END")
    check_split(cluster, tables, windows("rank()", "dense_rank()", "cume_dist()", "sum(v)"))


def test_03_identical_rows_are_numbered_one_to_n(cluster, tmp_path):
    tables = Tables(tmp_path).add("t", "SELECT 1 AS k, 1 AS o FROM range(1500)")
    query = "SELECT row_number() OVER (PARTITION BY k ORDER BY o) FROM t"
    # These rows are half as wide as the other traps', so a task of the usual size has twice as many.
    check_split(cluster, tables, query, task_bytes=200)
    assert largest_task(tables.check(cluster, query, **TINY)) <= 2 * PIECE_ROWS


@pytest.mark.parametrize(
    "call", ["lag(v, 1000)", "lead(v, 1000, -1)", "lag(v IGNORE NULLS)", "lead(v, 3 IGNORE NULLS)"]
)
def test_04_lag_and_lead_cross_many_pieces(cluster, tmp_path, call):
    tables = hub(tmp_path, 1800, value="CASE WHEN i NOT BETWEEN 300 AND 900 THEN i END")
    result = tables.check(cluster, windows(call, over="PARTITION BY k ORDER BY id"), **TINY)
    assert max(split["pieces"] for split in splits(result)) >= 1200 / PIECE_ROWS
    if "1000" in call:
        assert re.search(r"k = 0 .* a wide sliding frame, lag or lead makes each read", result.stderr)


@each_case("call")
def test_04_a_frame_as_wide_as_a_piece_costs_a_piece_only_its_neighbours(cluster, tmp_path, call):
    tables = hub(tmp_path, value="CASE WHEN i NOT BETWEEN 300 AND 900 THEN i END")
    check_split(cluster, tables, f"SELECT id, {call} FROM t")


@pytest.mark.parametrize("direction", ["ASC NULLS LAST", "DESC NULLS LAST", "DESC NULLS FIRST"])
@pytest.mark.parametrize("reach", [10_000, MAX], ids=["wide", "overflowing"])
def test_05_a_range_frame_covers_the_whole_hub(cluster, tmp_path, direction, reach):
    tables = hub(tmp_path, order="nullif(i % 9 - 4, 0)")

    def query(reach):
        frame = f"RANGE BETWEEN {reach} PRECEDING AND {reach} FOLLOWING"
        return windows("sum(v)", "count(*)", over=f"PARTITION BY k ORDER BY o {direction} {frame}")

    # DuckDB fails where a bound overflows. Any bound beyond all values means the same.
    check_split(cluster, tables, query(reach), reference=query(10_000))


def test_05_exclude_ties_is_refused_and_not_ignored(cluster, tmp_path):
    query = windows("sum(v)", over="PARTITION BY k ORDER BY o RANGE UNBOUNDED PRECEDING EXCLUDE TIES")
    assert "EXCLUDE" in cluster.run(hub(tmp_path).declarations + query, code=2).stderr


def test_06_no_carry_leaks_into_the_cold_keys_around_the_hub(cluster, tmp_path):
    tables = hub(tmp_path, order="i", key="CASE WHEN i % 3 = 1 THEN 0 ELSE i END")
    check_split(
        cluster, tables, windows("row_number()", "sum(v)", "lag(v)", "lead(v)", "first_value(v)", "cume_dist()")
    )


@each_case("query")
def test_07_a_row_that_meets_many_cells_is_padded_or_kept_once(cluster, tmp_path, query):
    check_split(cluster, hub(tmp_path, 450), query)


@each_case("query", windows("rank()"))
def test_08_the_hub_is_null(cluster, tmp_path, query):
    check_split(cluster, hub(tmp_path, key="NULL"), query)


@pytest.mark.parametrize("keys", ["a.k = b.k", "a.k = b.k AND a.id - a.id = b.id - b.id"])
@pytest.mark.parametrize(
    "query",
    [
        *(
            f"SELECT a.id, b.id AS other FROM t a {kind} JOIN t b ON {{}}"
            for kind in ["INNER", "LEFT", "RIGHT", "FULL"]
        ),
        *(
            f"SELECT id FROM t a WHERE {test} (SELECT 1 FROM t b WHERE {{}} AND a.id <= b.id)"
            for test in ["EXISTS", "NOT EXISTS", "id < 5 OR EXISTS"]
        ),
    ],
)
def test_08_null_keys_on_both_sides_do_not_meet(cluster, tmp_path, query, keys):
    tables = Tables(tmp_path).add("t", "SELECT i AS id, CASE WHEN i % 3 = 0 THEN i END AS k FROM range(1500) r(i)")
    result = tables.check(cluster, query.format(keys), **TINY)
    # Each side is scanned and then read from its shuffle. A full join reads its NULLs again to find them unmatched.
    assert sum(task["rows_in"] for task in result.events.of("task_finished")) < 1500 * (7 if "FULL" in query else 4.5)
    assert largest_task(result) <= PIECE_ROWS


def test_08_one_null_in_any_slice_empties_not_in(cluster, tmp_path):
    tables = hub(tmp_path, key="CASE WHEN i <> 1000 THEN 0 END")
    assert not tables.check(cluster, "SELECT id FROM u WHERE k NOT IN (SELECT k FROM t)", **TINY).rows
    assert tables.check(cluster, "SELECT id FROM u WHERE k NOT IN (SELECT k FROM t WHERE id <> 1000)", **TINY).rows


def test_09_a_join_that_multiplies_the_hub_is_divided_before_it_runs(cluster, tmp_path):
    query = "SELECT count(*), sum(a.v * b.v) FROM t a JOIN t b ON a.k = b.k"
    result = check_split(cluster, hub(tmp_path, 600), query)
    assert re.search(r"k = 0 .* gives about [12]e5 rows", result.stderr)
    split = max(splits(result), key=lambda split: split["pieces"])
    assert result.events.index(split) < result.events.index(result.events.of("task_started", stage=split["stage"])[0])
    # Both sides have 400 rows of the hub, so only a grid keeps the pairs of one task few.
    assert split["pieces"] >= (400 / PIECE_ROWS) ** 2


def trial_of(folder, tables, query, *, copy_suffix="", check=None):
    expected = None if check else tables.answer(query)
    check = check or (lambda table: assert_close_rows(expected, table.select(expected.column_names)))
    script = f"{tables.declarations}COPY ({query}) TO '${{output}}' STORED AS DELTA {copy_suffix}"
    return Trial(folder / "trial", tables, script=script, check=check, options=TINY)


def advance_into_pieces(trial, share):
    """Until that share of the last stage's tasks have finished. They are the pieces, and they write the table."""

    def reached():
        for split in trial.events.of("partition_split"):
            stage = trial.events.stages()[split["stage"]]
            finished = trial.events.of("task_finished", stage=split["stage"])
            if stage["durable"] and len(finished) >= share * len(stage["tasks"]):
                return True
        return False

    trial.start()
    trial.advance_until(reached, "the pieces")


@pytest.mark.parametrize("key", ["k", "CASE WHEN random() < 0.7 THEN 0 ELSE id END"], ids=["plain", "random"])
def test_10_a_map_is_lost_after_half_its_pieces_have_finished(tmp_path, key):
    tables = hub(tmp_path, 6000)
    query = f"SELECT id, lot, row_number() OVER (PARTITION BY lot ORDER BY o) AS n FROM (SELECT *, {key} AS lot FROM t)"

    def check(table):
        rows = tables.db.from_arrow(table)
        assert sorted(table["id"].to_pylist()) == list(range(6000))
        assert not rows.query(
            "r", "SELECT lot FROM r GROUP BY lot HAVING list(n ORDER BY n) <> range(1, count(*) + 1)"
        ).fetchall()

    with trial_of(tmp_path, tables, query, check=check) as trial:
        advance_into_pieces(trial, 0.5)
        catalog.kill(trial)
        assert trial.finish().events.of("task_started", reason="output_lost")


@pytest.mark.parametrize("fault", [catalog.kill, catalog.restart_coordinator], ids=lambda fault: fault.__name__)
def test_11_cuts_and_numbers_outlast_a_loss_between_summary_and_output(tmp_path, fault):
    query = windows("row_number()", "sum(v)", "lag(id)", over="PARTITION BY k ORDER BY o, id")
    with trial_of(tmp_path, hub(tmp_path, 6000), query) as trial:
        advance_into_pieces(trial, 0)
        fault(trial)
        trial.finish()


@pytest.mark.parametrize("rows_per_file", [1500, 3], ids=["one_file", "many_small_blocks"])
def test_12_the_hub_splits_however_it_is_spread_over_the_maps(cluster, tmp_path, rows_per_file):
    check_split(cluster, hub(tmp_path, rows_per_file=rows_per_file), windows("rank()"))


def test_12_one_map_holds_the_whole_hub(cluster, tmp_path):
    query = "SELECT id, rank() OVER (PARTITION BY id < 0 ORDER BY id % 7) FROM generate_series(1, 1500) AS g (id)"
    check_split(cluster, Tables(tmp_path), query)


def test_13_unique_keys_before_the_hub_do_not_stop_it_from_shrinking(cluster, tmp_path):
    rows = "SELECT CASE WHEN i < 120000 THEN i ELSE -1 END AS k, i AS v FROM range(400000) r(i)"
    tables = Tables(tmp_path).add("t", rows, rows_per_file=400_000)
    result = tables.check(cluster, "SELECT k, count(*), sum(v) FROM t GROUP BY k", broadcast_limit=0)
    assert largest_task(result) < 130_000


def test_13_the_final_aggregate_splits_if_the_hub_cannot_shrink(cluster, tmp_path):
    # Each map has one row of the hub, so no partial aggregate can help.
    rows = "SELECT CASE WHEN i < 300 THEN i ELSE -1 END AS k, i AS v FROM range(700) r(i)"
    tables = Tables(tmp_path).add("t", rows, rows_per_file=1)
    result = check_split(cluster, tables, "SELECT k, count(*), sum(v), min(v) FROM t GROUP BY k")
    assert "k = -1 held" in result.stderr


@pytest.mark.parametrize("rows", [1500, 1502])
def test_14_the_middle_rows_of_a_median_lie_in_different_pieces(cluster, tmp_path, rows):
    tables = hub(tmp_path, rows, value="CASE WHEN i % 4 > 0 THEN i * i END")
    # With this many percentiles, some pair of neighbours straddles a cut wherever the cuts fall.
    percentiles = ", ".join(f"quantile_cont(v, {n / 40}) AS p{n}" for n in range(1, 40))
    result = tables.check(cluster, f"SELECT k, median(v), count(*), {percentiles} FROM t GROUP BY k", **TINY)
    assert splits(result)


@pytest.mark.parametrize("over", ["PARTITION BY k ORDER BY o", "PARTITION BY o ORDER BY k DESC", "ORDER BY o DESC"])
def test_15_nan_and_signed_zero_fall_on_a_cut(cluster, tmp_path, over):
    floats = [0.0, float("nan"), -0.0, -float("nan"), float("inf"), 0.0, -1.0] * 200
    tables = Tables(tmp_path).add("t", pa.table({"id": range(1400), "k": [0] * 1400, "o": floats}))
    result = check_split(cluster, tables, windows("rank()", "dense_rank()", "count(*)", over=over))
    assert set(result.rows.schema.types) == {pa.int64()}


def test_16_rank_one_keeps_every_tied_row(cluster, tmp_path):
    ranked = windows("rank()", "percent_rank()", "cume_dist()")
    check_split(cluster, hub(tmp_path / "all", order="1"), f"SELECT * FROM ({ranked}) WHERE c0 <= 1")
    check_split(cluster, hub(tmp_path / "half", order="i % 2"), f"SELECT * FROM ({ranked}) WHERE c0 <= 1")


def test_17_of_two_attempts_at_a_piece_one_is_visible(tmp_path):
    tables = hub(tmp_path, 6000)
    with trial_of(tmp_path, tables, "SELECT id, k FROM t", copy_suffix="PARTITIONED BY (k)") as trial:
        advance_into_pieces(trial, 0.3)
        # Workers write files that the paused coordinator never hears of, and then all of them die.
        trial.hold(trial.cluster.coordinator)
        earlier = set(trial.output.rglob("*.parquet"))
        trial.run_until(lambda: set(trial.output.rglob("*.parquet")) - earlier, "a piece to be written")
        for worker in trial.healthy_workers():
            catalog.end(trial, worker)
            trial.add_worker()
        lost = {file.name for file in set(trial.output.rglob("*.parquet")) - earlier}
        trial.held.clear()
        trial.cluster.coordinator.process.kill()
        trial.cluster.coordinator.start()
        events = trial.finish().events
        assert events.of("job_resumed") and events.reruns()
        assert not lost & {Path(file).name for file in deltalake.DeltaTable(trial.output).file_uris()}


def test_18_the_description_of_a_shuffle_does_not_grow_with_maps_times_buckets(cluster, tmp_path):
    result = check_split(cluster, hub(tmp_path, 15_000, rows_per_file=500), windows("rank()"))
    tasks = [task for stage in result.events.stages().values() for task in stage["tasks"]]
    assert len(tasks) > 500 and max(len(task["reads"]) for task in tasks) <= 5


@pytest.mark.parametrize("key", ["0", "NULL"])
@pytest.mark.parametrize(
    "over", ["PARTITION BY k ORDER BY o DESC NULLS FIRST", "PARTITION BY k::VARCHAR ORDER BY o % 3, v", "ORDER BY o"]
)
def test_a_window_of_counts_reads_its_rows_once(cluster, tmp_path, key, over):
    tables = hub(
        tmp_path, 30_000, key=key, order="nullif(i * 7 % 101, 5)", value="nullif(i % 13, 2)", rows_per_file=900
    )
    query = windows("rank()", "percent_rank()", "cume_dist()", "count(v)", "count(*) FILTER (WHERE v > 5)", over=over)
    result = tables.check(cluster, query, task_bytes=40_000)
    titles = [stage["title"] for stage in result.events.stages().values()]
    assert splits(result) and [it for it in titles if "summarize" in it] == ["summarize counts, shuffle"]


def test_each_of_fifty_warm_keys_is_named(cluster, tmp_path):
    tables = Tables(tmp_path).add("t", "SELECT i AS id, i % 50 AS k, i AS o FROM range(30000) r(i)", rows_per_file=5000)
    result = tables.check(cluster, windows("rank()"), task_bytes=8000)
    assert {split["key"] for split in splits(result)} == {f"k = {key}" for key in range(50)}


@pytest.mark.parametrize("order", ["ASC NULLS FIRST", "ASC NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"])
@pytest.mark.parametrize("value", ["{'a': a, 'b': b}", "[a, b]", "[{'a': a}, {'a': b}]", "{'l': [a, b]}"])
def test_nested_values_with_nulls_are_routed_as_they_are_sorted(cluster, tmp_path, value, order):
    columns = "i AS id, nullif(i * 7 % 5, 2) AS a, nullif(i * 3 % 11, 4) AS b"
    tables = Tables(tmp_path).add("t", f"SELECT {columns} FROM range(600) r(i)")
    nested = f"(SELECT id, CASE WHEN id % 17 > 0 THEN {value} END AS v FROM t)"
    place = f"row_number() OVER (ORDER BY v {order}, id ROWS CURRENT ROW)"
    query = f"SELECT id, {place} AS r FROM {nested} ORDER BY v {order}, id"
    result = cluster.run(tables.declarations + query, options={"task_bytes": 3000})
    assert splits(result) and result.rows.to_pylist() == tables.answer(query).to_pylist()
