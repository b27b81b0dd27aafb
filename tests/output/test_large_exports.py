"""A listing of many parts is no snapshot."""

import time

from faults.calls import FailingCalls
from faults.gateway import Bucket
from harness.command_line import SMALL, both, folder_of
from harness.site import (
    Site,
    output_of,
    start_alone,
    wait_until,
)


def export_of_many_parts(folder, place, thousands):
    """Each part has one row."""
    files = {f"{number}.csv": "n\n1\n" for number in range(1000)}
    sources = [folder_of(folder, f"in{number}", files) for number in range(thousands)]
    query = " UNION ALL ".join(f"SELECT n FROM '{source}/*.csv'" for source in sources)
    return f"COPY ({query}) TO '{place}' STORED AS CSV"


def test_a_query_sees_all_parts_of_a_large_exported_folder_in_a_bucket_or_none(tmp_path):
    """The export ends while the query waits for the second page of its listing. In the control no page is slow."""
    script = export_of_many_parts(tmp_path, "s3://lake/out/", thousands=1)
    for folder, is_slow in both(tmp_path):
        with Bucket(folder) as site:
            site.up()
            copies = site.hold(lambda it: it.publishes() and it.names("/part-0009"))
            copies.wait(writer := site.submit("writer", script, "--option=task_bytes=1"))
            page = site.hold(lambda it: "continuation-token" in it.query and not copies.released.is_set())
            if not is_slow:
                page.release()
            page.wait(reader := start_alone(site, "reader", "SELECT 'rows=' || count(*) FROM 's3://lake/out/*.csv'"))
            time.sleep(2)
            copies.release()
            assert writer.wait(60) == 0
            page.release()
            assert reader.wait(60) == 0 and "rows=1000" in output_of(site, "reader"), output_of(site, "reader")


def test_a_query_sees_all_parts_of_a_large_exported_folder_on_a_disk_or_none(tmp_path):
    """The disk holds up one call of the export, and one of the query. One reading of a folder gives about 800 names."""
    script = export_of_many_parts(tmp_path, "out/", thousands=4)
    for folder, is_early in both(tmp_path):
        with Site(folder) as site:
            moving = FailingCalls(folder, hold="stat */part-003[5-9]*")
            listing = FailingCalls(folder, hold="stat */part-*")
            site.coordinator(env=moving.env), site.workers(1, *SMALL, "--slots", 2)
            writer = site.submit("writer", script, "--option=task_bytes=1")
            wait_until(lambda: moving.struck or writer.poll() is not None, "most parts")
            assert moving.struck, output_of(site, "writer")
            if not is_early:
                moving.heal(), writer.wait(60)
            count = "CREATE EXTERNAL TABLE t STORED AS CSV LOCATION 'out/'; SELECT 'rows=' || count(*) AS n FROM t"
            reader = start_alone(site, "reader", count, env=listing.env)
            wait_until(lambda: listing.struck, "the listing")
            if is_early:
                moving.heal()
            assert writer.wait(60) == 0
            listing.heal()
            assert reader.wait(60) == 0 and "rows=4000" in output_of(site, "reader"), output_of(site, "reader")
