"""Jobs that fit their small disks, or whose outputs the store has room for."""

import time
from contextlib import suppress

import duckdb
from faults import FailingCalls
from faults.gateway import Bucket
from faults.mounts import worker_with_disk
from harness.command_line import both, made
from harness.open_bugs import open_bug
from harness.site import Site, ends, events, output_of, wait_for_worker, wait_until


def add_worker(site, name, size):
    worker_with_disk(site, name, size, "--slots", 1, "--memory", "1GiB", "--cache", 0)
    wait_for_worker(site, name, "ready")


def write(path, query):
    made(path.parent)
    duckdb.sql(f"COPY ({query}) TO '{path}'")


@open_bug("promise", "the third hub: .*need at least")
def test_a_job_that_fits_is_not_failed_because_its_files_come_in_a_cycle(tmp_path):
    """Each day has a file for each of four hubs, and the query keeps one. The forecast's sample has only the third.

    The first day has only that hub, so the scan looks large, and is sampled. The other files are held back meanwhile,
    or the scan would end before its forecast. The first worker waits for one, and the second reads the sample.
    """
    script = """CREATE EXTERNAL TABLE t (hub TEXT, s TEXT) STORED AS CSV LOCATION 'input/';
                SELECT count(DISTINCT s) FROM t WHERE hub = 'mega'"""
    for folder, is_sampled in both(tmp_path):
        for file in range(128):
            hub = "mega" if file < 4 or file % 4 == 1 + is_sampled else "else"
            keys = f"SELECT '{hub}' AS hub, md5(({file} * 4000 + i)::TEXT) AS s FROM range(4000) r (i)"
            write(folder / f"input/{file:03}{'-held' * (file >= 4 and file % 4 != 2)}.csv", keys)
        calls = FailingCalls(folder, hold="open *-held.csv")
        with Site(folder) as site:
            site.coordinator("--grace", "2s", "--overflow", "none")
            site.env |= calls.env
            add_worker(site, "w0", "3m")
            client = site.submit("count", script, "--option=task_bytes=160000")
            wait_until(lambda at=calls: at.struck, "the first held file")
            time.sleep(2)
            add_worker(site, "w1", "7m")
            wait_until(lambda at=site: len(events(at, "count", "task_finished")) >= 4 + 31, "the sample")
            ends(client, 15 if is_sampled else 3)
            calls.heal()
            code, said = client.wait(120), output_of(site, "count").splitlines()
        assert code == 0, f"the {'third' if is_sampled else 'second'} hub: {said[-1]}"
        assert "140000" in said


@open_bug("promise", "with a Bloom filter, [0-9]+ outputs were redone")
def test_the_side_of_a_join_that_has_given_a_bloom_filter_is_not_redone(tmp_path):
    """The second scan is held back until the filter is copied, and then outgrows the disk. The store has room.

    A `broadcast_limit` of 0 rules out the filter.
    """
    wide = " || ".join(f"md5(s || '{it}')" for it in range(6))
    query = f"""SELECT count(*), max(x), max(y) FROM (SELECT id, s AS x FROM 'LAKE/a/*.parquet' WHERE tenth < 3) a
               JOIN (SELECT id, {wide} AS y FROM 'LAKE/b/*.parquet') b ON a.id = b.id AND x < y"""
    with Bucket(tmp_path) as site:
        for name in "ab":
            for file in range(20):
                numbers = f"range({file * 20_000}, {(file + 1) * 20_000}) r (i)"
                columns = f"i AS id, hash(i) % 10 AS tenth, md5('{name}' || i) AS s"
                write(site.lake / name / f"{file:02}.parquet", f"SELECT {columns} FROM {numbers}")
        expected = ",".join(map(str, duckdb.sql(query.replace("LAKE", str(site.lake))).fetchone()))
        script = query.replace("LAKE", "s3://lake")
        site.coordinator()
        add_worker(site, "w0", "10m"), add_worker(site, "w1", "10m")

        def check(job, client):
            assert client.wait(120) == 0 and expected in output_of(site, job).splitlines(), output_of(site, job)
            redone = len(events(site, job, "task_started", reason="output_lost"))
            assert redone == 0, f"{job} a Bloom filter, {redone} outputs were redone"

        check("without", site.submit("without", script, "--option=task_bytes=2000000", "--option=broadcast_limit=0"))

        hold = site.hold(lambda it: it.names("lake/b/") and len(events(site, "with", "task_finished", stage=2)) >= 2)
        client = site.submit("with", script, "--option=task_bytes=2000000")
        hold.wait(client)
        tasks = len(events(site, "with", "task_finished", stage=1))
        with suppress(TimeoutError):
            wait_until(lambda: len(events(site, "with", "output_copied", stage=1)) >= tasks, "the filter's copy", 20)
        hold.release()
        check("with", client)
