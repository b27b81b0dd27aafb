"""Random queries on small skewed tables give DuckDB's answers, with every hot key split and workers being killed.

A case is a function of its family and its seed. FUZZ_SEEDS=1000:2000 tries others, and FUZZ_SEEDS=17:18 repeats one.
"""

import os
import threading
from random import Random

import pytest
from answers import Tables, assert_close_rows, fuzz, splits
from harness import Cluster, read_delta

SEEDS = range(*map(int, os.environ.get("FUZZ_SEEDS", "0:50").split(":")))


class Reaper(threading.Thread):
    """Kills a worker a few times a second, and starts another with an empty disk."""

    def __init__(self, cluster):
        super().__init__()
        self.cluster, self.stopped, self.kills = cluster, threading.Event(), 0

    def run(self):
        random = Random(0)
        while not self.stopped.wait(random.uniform(0.1, 0.5)):
            random.choice([node for node in self.cluster.workers.values() if node.running]).process.kill()
            self.cluster.add_worker()
            self.kills += 1

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stopped.set()
        self.join()


def run_case(cluster, folder, family, seed):
    random = Random(f"{family} {seed}")
    tables = Tables(folder)
    tables.add("t", fuzz.table(random, random.randrange(200, 400), 0.6), rows_per_file=random.choice([20, 60, 1000]))
    tables.add("u", fuzz.table(random, random.choice([3, 60, 150]), random.choice([0, 0.5])), rows_per_file=40)
    query = fuzz.FAMILIES[family](random)
    options = {"broadcast_limit": 0, "task_bytes": random.choice([300, 600, 1500])}
    print(f"seed {seed}, {options}, in {folder}:\n{query}")
    if family != "partitioned_write":
        return tables.check(cluster, query, ordered=family.startswith("sort"), **options)

    expected = tables.answer(query)
    copy = f"COPY ({query}) TO '{folder}/out' STORED AS DELTA PARTITIONED BY ({', '.join(expected.column_names[2:])})"
    result = cluster.run(tables.declarations + copy, options=options)
    assert_close_rows(expected, read_delta(folder / "out").select(expected.column_names))
    return result


def test_there_are_enough_cases():
    assert "FUZZ_SEEDS" in os.environ or len(SEEDS) * len(fuzz.FAMILIES) >= 2000


@pytest.mark.parametrize("family", fuzz.FAMILIES)
def test_family(tmp_path, family):
    with Cluster(tmp_path / "cluster", workers=3) as cluster, Reaper(cluster) as reaper:
        results = [run_case(cluster, tmp_path / str(seed), family, seed) for seed in SEEDS]
    assert any(splits(result) for result in results), "this operator was never split"
    assert reaper.kills, "no worker was lost"
