"""Reading from S3: slow stores, and a large listing."""

import contextlib
import os
import time

from harness import S3, Cluster, assert_same_rows, job_files, read_delta

from .bench import NO_BROADCAST, print_table, stopwatch

STORES, STORE_MB_S = 16, 10
LISTED_FILES, LISTING_DELAY_MS = 400_000, 100


def shard(data, roots):
    """Deals the files to a bucket in each root, evenly by size: then no store may ever be idle. Returns their bytes."""
    sizes = [0] * len(roots)
    for table in ("scans", "parcels"):
        for file in sorted((data.folder / table).iterdir(), key=lambda file: -file.stat().st_size):
            store = sizes.index(min(sizes))
            folder = roots[store] / f"in{store}" / table
            folder.mkdir(parents=True, exist_ok=True)
            (folder / file.name).symlink_to(file)
            sizes[store] += file.stat().st_size
        for store, root in enumerate(roots):
            (root / f"in{store}" / table).mkdir(parents=True, exist_ok=True)
            (root / f"in{store}" / table / "_SUCCESS").touch()
    return sizes


def stores(bench):
    """plain.sql from 16 stores of 10 MB/s each, against the time that they need to send its files."""
    data = bench.dataset()
    expected = bench.answer(data, "plain")

    def run(memory):
        with bench.scratch() as scratch, contextlib.ExitStack() as stack:
            roots = [scratch / f"store{number}" for number in range(STORES)]
            sizes = shard(data, roots)
            servers = [stack.enter_context(S3(root, arguments=["--bandwidth", STORE_MB_S])) for root in roots]
            endpoints = ",".join(f"in{number}={server.endpoint}" for number, server in enumerate(servers))
            env = servers[0].env | {"REWEAVE_S3_ENDPOINT": endpoints}
            cluster = stack.enter_context(Cluster(scratch, workers=bench.cores, memory=memory, env=env))
            parameters = {"input": f"s3://in{{0..{STORES - 1}}}", "output": scratch / "out"}
            with stopwatch() as figures:
                cluster.run(job_files("plain"), parameters=parameters, options=NO_BROADCAST)
            assert_same_rows(expected, read_delta(scratch / "out"))
            return figures | {
                "ratio": figures["wall"] / (max(sizes) / STORE_MB_S / 1e6),
                "requests": sum(server.requests()["downloads"] for server in servers),
            }

    runs = bench.take_turns({memory: lambda memory=memory: run(memory) for memory in bench.chosen(["4GiB", "512MiB"])})
    print_table(
        [
            {
                "Worker's memory": memory,
                "Wall s, each run": own.every("wall", 1),
                "Over the stores' time": own.every("ratio"),
                "Requests": own.every("requests", 0),
            }
            for memory, own in runs.items()
        ]
    )


def listing(bench):
    """The time to list 400,000 files in one folder of a store that answers after 100 ms, and to plan a query on them."""

    def make(root):
        (folder := root / "lake" / "t").mkdir(parents=True)
        for number in range(LISTED_FILES):
            first = folder / f"part-{number - number % 1000:06}.json"
            os.link(first, folder / f"part-{number:06}.json") if number % 1000 else first.write_text('{"n": 1}\n')
        time.sleep(1)

    def run():
        with bench.scratch() as scratch, Cluster(scratch, workers=1, env=s3.env) as cluster:
            (script := scratch / "count.sql").write_text(
                "CREATE EXTERNAL TABLE t (n INT) STORED AS JSON LOCATION 's3://lake/t'; SELECT count(*) FROM t"
            )
            before = s3.requests()
            with stopwatch() as figures:
                stages = cluster.records("explain", script)
            assert stages[0]["tasks"] == -(-LISTED_FILES // 256), "a task takes 256 small files"
            return figures | {"requests": (s3.requests() - before)["listings"]}

    with S3(bench.kept("listed", make), arguments=["--delay-ms", LISTING_DELAY_MS]) as s3:
        own = bench.take_turns({"listing": run})["listing"]
    print_table([{"Wall s, each run": own.every("wall", 1), "Requests": own.every("requests", 0)}])
