"""A run on two clusters is cancelled while its table has a writer feature that Reweave does not know."""

import json
import os
import threading

from faults.proxy import proxy_before
from harness import REWEAVE, Cluster
from harness.command_line import both
from harness.commits import append, append_as_another_program, wait_for_state, who_is_in

OTHER_RELEASE = os.environ.get("OTHER_RELEASE", REWEAVE)


def set_protocol(table, version, **protocol):
    action = {"protocol": {"minReaderVersion": 1, **protocol}}
    (table / f"_delta_log/{version:020}.json").write_text(f"{json.dumps(action)}\n")


def test_a_twin_ends_after_its_run_was_cancelled_under_a_passing_feature(tmp_path):
    for folder, has_feature in both(tmp_path):
        append_as_another_program(table := folder / "table")
        with Cluster(folder / "a", workers=0) as here, Cluster(folder / "b", workers=0) as there:
            wait_for_state(here, job := here.submit(append(table), id="load"), "queued")
            wait_for_state(there, twin := there.submit(append(table), id="load"), "queued")
            set_protocol(table, 1, minWriterVersion=7, writerFeatures=["inCommitTimestamp"] * has_feature)
            here.command("cancel", "load", check=False)
            if has_feature:
                set_protocol(table, 2, minWriterVersion=2)
            wait_for_state(here, job, "cancelled")
            there.add_worker()
            twin.wait(1)


def test_a_cancel_under_a_passing_feature_binds_another_cluster(tmp_path, s3):
    """Set OTHER_RELEASE to the program of an earlier release, for the other cluster to run that."""
    reached, is_back = threading.Event(), threading.Event()

    def cut_off(_method, path, _headers):
        if path.endswith(f"{1:020}.json"):
            reached.set()
        if reached.is_set():
            is_back.wait(60)

    lake = s3.bucket("out")
    for folder, has_feature in both(tmp_path):
        reached.clear(), is_back.clear()
        append_as_another_program(table := lake / folder.name)
        wipe = f"COPY (SELECT 'job' AS who WHERE false) TO 's3://out/{folder.name}' STORED AS DELTA"
        with (
            proxy_before(s3, cut_off) as env,
            Cluster(folder / "old", 1, env=env, program=OTHER_RELEASE) as old,
            Cluster(folder / "new", 0, env=s3.env) as new,
        ):
            wait_for_state(new, new.submit(wipe, id="wipe"), "queued")
            job = old.submit(wipe, id="wipe")
            assert reached.wait(60)
            if has_feature:
                set_protocol(table, 1, minWriterVersion=7, writerFeatures=["inCommitTimestamp"])
            is_confirmed = new.command("cancel", "wipe", check=False).returncode == 0
            if has_feature:
                set_protocol(table, 2, minWriterVersion=2)
            is_back.set()
            job.client.wait()
        assert is_confirmed or has_feature
        assert not is_confirmed or who_is_in(table) == ["other"]
