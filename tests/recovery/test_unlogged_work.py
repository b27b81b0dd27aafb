"""Workers run ahead of the job log. Whatever part of that a successor never hears of, the answer is exact.

The log refuses writes from some stage on, the job runs on, and its coordinator is killed. The files then change behind
the store's back, and another key is hot in them. So no task repeats, and the successor plans other stages under the
same numbers.
"""

import gzip
import os
import random
import re
import time
from types import SimpleNamespace

import duckdb
import pyarrow as pa
import pytest
from faults import Trial, catalog
from harness import assert_same_rows

FILES, ROWS, KEYS = 24, 3_000, 50
SCRIPT = """CREATE EXTERNAL TABLE t (file INT, version INT, k INT, v INT) STORED AS CSV LOCATION '${input}/t/';
    CREATE EXTERNAL TABLE hubs (k INT, hub INT) STORED AS CSV LOCATION '${input}/hubs.csv';
    COPY (SELECT file, version, hub, v, rank() OVER (PARTITION BY hub ORDER BY v) AS r FROM t JOIN hubs USING (k))
    TO '${output}' STORED AS DELTA"""
# A coordinator gives no more orders when its log has stood still for this long.
LEASE_S = 6


def rows_of(file, version):
    draw = random.Random(file * 10 + version)
    keys = [10 + (version if draw.random() < 0.7 else draw.randrange(KEYS)) for _ in range(ROWS)]
    return [{"file": file, "version": version, "k": k, "v": draw.randrange(1000, 4000 * version)} for k in keys]


def write_files(folder, version):
    """The versions have the same size and time, so a store takes them for the same files. No file can be split."""
    (folder / "t").mkdir(parents=True, exist_ok=True)
    for file in range(FILES):
        lines = "".join("{file},{version},{k},{v}\n".format(**row) for row in rows_of(file, version))
        path = folder / "t" / f"{file:02}.csv.gz"
        path.write_bytes(gzip.compress(f"file,version,k,v\n{lines}".encode(), compresslevel=0))
        os.utime(path, (1_700_000_000, 1_700_000_000))


def is_exact_for_one_version_of_each_file(table):
    versions = dict(zip(table["file"].to_pylist(), table["version"].to_pylist(), strict=True))
    rows = pa.Table.from_pylist([row for file in range(FILES) for row in rows_of(file, versions[file])])
    query = """SELECT file::INT AS file, version::INT AS version, -k::INT AS hub, v::INT AS v,
               rank() OVER (PARTITION BY k ORDER BY v) AS r FROM t"""
    assert_same_rows(duckdb.from_arrow(rows).query("t", query).to_arrow_table(), table)


@pytest.mark.parametrize("loses_a_worker", [False, True], ids=["all workers stay", "a worker is lost"])
@pytest.mark.parametrize("last_logged", ["scan", "join, sample", "join, shuffle", "summarize", "window"])
def test_no_answer_mixes_unlogged_work_with_a_successors(tmp_path, last_logged, loses_a_worker):
    data = SimpleNamespace(folder=tmp_path / "input")
    write_files(data.folder, version=1)
    (data.folder / "hubs.csv").write_text("k,hub\n" + "".join(f"{k},{-k}\n" for k in range(10, 10 + KEYS)))
    check, options = is_exact_for_one_version_of_each_file, {"task_bytes": 150_000}
    with Trial(tmp_path, data, script=SCRIPT, check=check, options=options, s3=True) as trial:

        def written():
            return {path.name for path in trial.output.glob("reweave.*.parquet")}

        trial.start()
        trial.advance_until(
            lambda: any(it["title"].startswith(last_logged) for it in trial.events.of("stage_planned")), last_logged
        )
        trial.s3.misbehave(fail=1, only="/state/")
        deadline = time.monotonic() + LEASE_S
        trial.run_until(lambda: written() or time.monotonic() > deadline, "the job to get to its last stage")
        outputs = [path.name for node in trial.cluster.workers.values() for path in node.folder.rglob("*.shuffle")]
        assert written() or {int(re.search(r"stage(\d+)", name)[1]) for name in outputs} - set(trial.events.stages())
        trial.cluster.coordinator.process.kill()
        # An attempt whose launch is in the log may report to the successor.
        never_launched = written() if last_logged != "window" else set()

        write_files(trial.s3.root / "input", version=2)
        if loses_a_worker:
            catalog.end(trial, trial.cluster.workers["w1"])
        trial.s3.misbehave()
        trial.cluster.coordinator.start()
        assert trial.job.wait().events.of("partition_split")
        trial.reader.stop()
        trial.check_table(commits=1)
        commits = "".join(commit.read_text() for commit in trial.output.glob("_delta_log/*.json"))
        assert not any(name in commits for name in never_launched)
