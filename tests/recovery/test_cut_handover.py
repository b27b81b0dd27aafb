"""A leaving worker that its peers cannot reach for a while."""

from contextlib import suppress
from types import SimpleNamespace

import pyarrow as pa
from faults.gateway import Bucket
from faults.relay import Relay
from harness.command_line import SMALL, both, folder_of
from harness.open_bugs import open_bug
from harness.processes import free_address
from harness.site import events, kill, output_of, wait_for_worker, wait_until

FILES, ROWS = 2, 100_000
SCRIPT = """CREATE EXTERNAL TABLE t (id BIGINT) STORED AS PARQUET LOCATION 's3://lake/ids/';
            SELECT count(DISTINCT md5(id::TEXT)) FROM t"""


def hang_up(_chunk):
    raise OSError


def outputs_redone(folder, is_cut):
    """The bucket holds back the second file, so the output of the first stays needed."""
    with Bucket(folder) as site:
        ids = {f"{it}.parquet": pa.table({"id": range(it * ROWS, (it + 1) * ROWS)}) for it in range(FILES)}
        folder_of(site.lake, "ids", ids)
        site.coordinator()
        client = site.submit("held", SCRIPT, "--option=task_bytes=1200000")
        wait_until(lambda: events(site, "held", "job_submitted"), "the listing")
        hold = site.hold(lambda it: it.names(f"ids/{FILES - 1}.parquet"))
        address = free_address()
        relay = site.enter_context(Relay(SimpleNamespace(address=address)))
        leaver = site.worker("leaver", "--listen", address, "--advertise", relay.address, "--slots", 2, *SMALL)
        wait_until(lambda: events(site, "held", "task_finished"), "the output")
        site.worker("peer", *SMALL)
        wait_for_worker(site, "peer", "ready")

        def is_handed_over():
            return any(it["event"] in ("output_copied", "output_saved") for it in events(site, "held"))

        def has_failed_thrice():
            return output_of(site, "peer").count("cannot copy") >= 3

        passing = relay.before_answer
        relay.before_answer = hang_up if is_cut else passing
        leaver.terminate()
        wait_until(lambda: is_handed_over() or has_failed_thrice(), "the copies to end")
        relay.before_answer = passing
        with suppress(TimeoutError):
            wait_until(is_handed_over, "the handover", 5)
        kill(leaver), relay.__exit__()
        hold.release()
        assert client.wait(120) == 0 and str(FILES * ROWS) in output_of(site, "held").splitlines()
        return len(events(site, "held", "task_started", reason="output_lost"))


@open_bug("promise", "after a cut, [0-9]+ outputs were redone")
def test_a_short_cut_does_not_keep_a_leaving_worker_from_handing_over(tmp_path):
    """The cut lasts for three tries of the copy. The worker reaches the store throughout."""
    for folder, is_cut in both(tmp_path):
        redone = outputs_redone(folder, is_cut)
        assert redone == 0, f"{'after a' if is_cut else 'with no'} cut, {redone} outputs were redone"
