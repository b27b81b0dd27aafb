"""A folder of Parquet files that are replaced while one query is asked of it again and again, as a dashboard does.

That query meets the workers' caches and the kept plans. Each row carries its file's edition, and a new edition has the
name and the size of the old one. So an answer says which edition of each file it read, and whether it mixed two.
"""

import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from records import Job, Record, Violation

FILES, ROWS = 4, 20_000
# A job whose file has changed tries one worker after another, and would keep its lane for minutes.
LIMIT = {"timeout_ms": 10_000, "options": {"timeout": "10s"}}
SCRIPT = (
    "CREATE EXTERNAL TABLE board STORED AS PARQUET LOCATION '{url}/board/';"
    "SELECT part, count(*) AS n, min(edition) AS least, max(edition) AS most, sum(id * edition) AS mixed "
    "FROM board GROUP BY part"
)


class Board:
    def __init__(self, folder: Path, keeps_times: bool) -> None:
        """The test store's ETag is only the size and the time, so only a plain folder can tell if `keeps_times`."""
        self.folder, self.keeps_times, self.lock = folder, keeps_times, threading.Lock()
        self.editions: list[list[dict[str, float]]] = [[] for _ in range(FILES)]
        folder.mkdir()
        for part in range(FILES):
            self.replace(part)

    def replace(self, part: int) -> None:
        with self.lock:
            edition, new = len(self.editions[part]), self.folder.with_name("next-board")
            rows = pa.table({"part": np.full(ROWS, part), "id": np.arange(ROWS), "edition": np.full(ROWS, edition)})
            pq.write_table(rows, new, compression="none", use_dictionary=["part"], row_group_size=ROWS // 4)
            if self.keeps_times:
                os.utime(new, (1e9, 1e9))
            start = time.time()
            new.replace(self.folder / f"{part}.parquet")
            self.editions[part].append({"start": start, "end": time.time()})


def excuses(job: Job, error: str, record: Record) -> bool:
    """Whether this error of a job or its task says that a file has changed, and one did while the job ran."""
    if job["kind"] != "board" or "has changed" not in error:
        return False
    return any(job["start"] < it["end"] and it["start"] < job["end"] for file in record["board"] for it in file)


def judge(record: Record) -> Iterator[Violation]:
    for job in (job for job in record["jobs"] if job["kind"] == "board"):
        for one in (one for one in job["tries"] if "state" in one):
            if [row[0] for row in one["state"]] != list(range(FILES)):
                yield "cache", job["name"], f"it did not read each file: {one['state']}"
                continue
            for (part, count, edition, most, mixed), editions in zip(one["state"], record["board"], strict=True):
                is_whole = (count, most, mixed) == (ROWS, edition, edition * sum(range(ROWS)))
                if not is_whole or not 0 <= edition < len(editions):
                    yield "cache", job["name"], f"its rows of file {part} are those of no edition: {one['state']}"
                elif any(later["end"] < job["start"] for later in editions[edition + 1 :]):
                    yield "cache", job["name"], f"it read edition {edition} of file {part}, which had been replaced"
