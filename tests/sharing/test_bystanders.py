"""A sound job does not suffer for the trouble of another."""

import pyarrow as pa
from harness.command_line import both, folder_of
from harness.open_bugs import open_bug
from harness.site import Site, ends, events, output_of, wait_until


@open_bug("promise", "the urgent query waits for a resting worker")
def test_an_urgent_query_does_not_wait_while_anothers_bucket_is_down(tmp_path):
    """Eight failures in a row make the worker rest for 32 s. In the control the bucket answers."""
    for folder, is_down in both(tmp_path):
        with Site(folder) as site:
            site.s3("lake")
            folder_of(
                site.store.bucket("lake"), "ids", {f"{it}.parquet": pa.table({"id": range(10_000)}) for it in range(40)}
            )
            folder_of(folder, "near", {"0.parquet": pa.table({"id": range(10)})})
            site.coordinator()
            site.submit("analyst", "SELECT sum(id) FROM 's3://lake/ids/'", "--option=task_bytes=50000")
            wait_until(lambda at=site: events(at, "analyst", "job_submitted"), "the listing")
            if is_down:
                site.store.__exit__()
            site.workers(1, "--slots", 8, "--memory", "2GiB")
            outcome = "task_stopped" if is_down else "task_finished"
            wait_until(lambda at=site, it=outcome: len(events(at, "analyst", it)) >= 8, "eight tasks", 120)
            client = site.submit("urgent", "SELECT sum(id) FROM 'near/'", "--option=priority=1")
            assert ends(client, 8 if is_down else 60), (
                f"the urgent query waits for a {site.ask('workers')[0]['state']} worker"
            )
            assert client.returncode == 0, output_of(site, "urgent")
