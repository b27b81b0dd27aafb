"""A block counts only in its own output and place."""

import deltalake
from harness.site import Site, events, output_of, pause, resume, wait_until


def submit_held_sum(cluster, workers, values):
    """Starts a job `sum` that commits the sum of the values, each of which is a task. Returns once those tasks have
    ended.

    One more task waits for the cluster's S3 server, which is paused. So nothing has read the others' outputs yet.
    Returns the client and that server.
    """
    store = cluster.store.process
    (cluster.folder / "s3/gate/zero.csv").write_text("x\n0\n")
    (cluster.folder / "t").mkdir()
    for value in values:
        (cluster.folder / f"t/{value}.csv").write_text(f"x\n{value}\n")
    for worker in workers:
        pause(worker)
    client = cluster.submit(
        "sum",
        """
        CREATE EXTERNAL TABLE t (x BIGINT) STORED AS CSV LOCATION 't';
        CREATE EXTERNAL TABLE gate (x BIGINT) STORED AS CSV LOCATION 's3://gate/zero.csv';
        COPY (SELECT sum(x) AS total FROM (SELECT x FROM t UNION ALL SELECT x FROM gate)) TO 'out' STORED AS DELTA
    """,
        "--option=task_bytes=7",
    )
    wait_until(lambda: events(cluster, "sum", "job_submitted"), "the files to be listed")
    pause(store)
    for worker in workers:
        resume(worker)
    wait_until(lambda: len(events(cluster, "sum", "task_finished")) == len(values), "the first tasks")
    return client, store


def shuffle_file(folder, task):
    [file] = folder.glob(f"reweave-worker-*/data/*-stage0-task{task}.shuffle")
    return file


def committed_total(cluster):
    return deltalake.DeltaTable(cluster.folder / "out").to_pyarrow_table()["total"].to_pylist()


def test_a_shuffle_file_that_holds_another_outputs_bytes_is_noticed(tmp_path):
    """A misdirected or a lost write does this."""
    for damage in ["zeros", "another output"]:
        (folder := tmp_path / damage.split()[0]).mkdir()
        with Site(folder) as cluster:
            cluster.s3("gate")
            cluster.coordinator()
            workers = cluster.workers(1, "--slots", 3, "--memory", "1GiB")
            client, store = submit_held_sum(cluster, workers, [1002, 1003])
            file, other = shuffle_file(folder / "w0", 0), shuffle_file(folder / "w0", 1)
            with open(file, "r+b") as opened:
                opened.write(bytes(file.stat().st_size) if damage == "zeros" else other.read_bytes())
            resume(store)
            assert client.wait(60) == 0, output_of(cluster, "sum")
            assert committed_total(cluster) == [2005], f"after {damage}"
