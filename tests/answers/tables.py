"""Parquet tables that both Reweave and DuckDB know, and what a job's events say about how its work was divided."""

import pyarrow.parquet
from harness import connect

from .compare import assert_close_rows


class Tables:
    def __init__(self, folder):
        self.folder = folder
        self.db = connect(threads=1)
        # With this rule DuckDB 1.5.5 can find EXISTS (... AND outer.w <> inner.w) true where outer.w is NULL.
        self.db.execute("SET disabled_optimizers = 'deliminator'")
        self.declarations = ""

    def add(self, name, query, *, rows_per_file=100):
        """Stores what DuckDB's `query`, or an Arrow table, holds. The files keep the order of its rows."""
        rows = self.db.sql(query).to_arrow_table() if isinstance(query, str) else query
        self.db.from_arrow(rows).create(name)
        (self.folder / name).mkdir(parents=True)
        for start in range(0, max(len(rows), 1), rows_per_file):
            pyarrow.parquet.write_table(rows.slice(start, rows_per_file), self.folder / name / f"{start:09}.parquet")
        self.declarations += f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{self.folder / name}/';\n"
        return self

    def answer(self, query):
        return self.db.sql(query).to_arrow_table()

    def check(self, cluster, query, *, reference=None, ordered=False, **options):
        """Runs `query`, and compares its rows with DuckDB's for the same query, or for `reference`."""
        result = cluster.query(self.declarations + query, options=options)
        assert_close_rows(self.answer(reference or query), result.rows, ordered=ordered)
        return result


def splits(result):
    return [split for split in result.events.of("partition_split") if split["pieces"] > 1]


def largest_task(result):
    """The most rows that any task read from a shuffle."""
    stages = result.events.stages()
    finished = result.events.of("task_finished")
    return max(end["rows_in"] for end in finished if stages[end["stage"]]["tasks"][end["task"]]["reads"])


def assert_spread(result, task_bytes):
    """No stage with more input than `task_bytes` may have run as one task.

    A pilot samples a later stage by running a few of its tasks, and may choose just one. So it may be as large as a
    task of a later stage that is divided.
    """
    most_for_pilot = task_bytes
    for _, stage in sorted(result.events.stages().items(), reverse=True):
        sizes = [task["input_bytes"] for task in stage["tasks"]]
        if len(sizes) == 1:
            most = most_for_pilot if stage["title"].endswith("sample") else task_bytes
            assert sizes[0] <= most, f"{stage['title']} read {sizes[0]} bytes in one task"
        most_for_pilot = max([most_for_pilot, *sizes])
