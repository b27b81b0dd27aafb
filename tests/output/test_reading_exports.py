"""A query waits for an exported folder only while its parts are appearing."""

from faults.calls import FailingCalls
from faults.gateway import Bucket
from harness.command_line import SMALL, both, made
from harness.site import (
    Site,
    exit_code,
    kill,
    output_of,
    start_alone,
    wait_until,
)


def test_a_killed_exports_draft_does_not_close_the_folder_that_another_program_then_fills(tmp_path):
    for folder, was_killed in both(tmp_path):
        with Bucket(folder) as site:
            if was_killed:
                hold = site.hold(lambda it: it.puts("verdict-"))
                site.refuse(lambda it: it.puts("verdict-"), 503, "SlowDown")
                hold.wait(job := start_alone(site, "export", "COPY (SELECT 1 AS n) TO 's3://lake/out/' STORED AS CSV"))
                kill(job)
            (made(site.lake / "out") / "part-0.csv").write_text("n\n2\n")
            query = start_alone(site, "query", "FROM 's3://lake/out/'")
            assert exit_code(query, 20) == 0, output_of(site, "query")


def test_a_query_sees_all_parts_of_an_exported_folder_on_a_disk_or_none(tmp_path):
    """The query's listing is slow to enter the hidden folder, and the export ends meanwhile."""
    script = "COPY (FROM range(1000000) ORDER BY value DESC) TO 'out/' STORED AS CSV"
    for folder, is_slow in both(tmp_path):
        with Site(folder) as site:
            moves = FailingCalls(folder, hold="sync */out", after="stat */out/part-*")
            site.coordinator(env=moves.env)
            site.workers(1, *SMALL)
            job = site.submit("export", script, "--option=task_bytes=100000")
            wait_until(lambda: len(list(folder.glob("out/part-*"))) >= 32 or job.poll() is not None, "some parts")
            assert moves.struck
            listing = FailingCalls(folder, hold="list */out/.reweave-export")
            if not is_slow:
                listing.heal()
            query = start_alone(site, "query", "SELECT count(*) FROM 'out/*.csv'", env=listing.env)
            wait_until(lambda: listing.struck, "the listing") if is_slow else exit_code(query, 3)
            moves.heal()
            assert job.wait(60) == 0
            if is_slow:
                listing.heal()
            assert query.wait(60) == 0 and "1000000" in output_of(site, "query"), output_of(site, "query")
