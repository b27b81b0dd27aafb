"""`--retry-failed` never undoes a cancel."""

import threading

import pytest
from faults.proxy import proxy_before
from harness import Cluster
from harness.commits import append_as_another_program, wait_for_state, who_is_in


@pytest.mark.parametrize("has_failed", [True, False])
def test_retry_failed_does_not_undo_a_cancel_that_came_while_its_coordinator_was_dead(tmp_path, s3, has_failed):
    append_as_another_program(table := s3.bucket("out") / "t")
    (source := tmp_path / "in.csv").write_text("who\njob\n")
    script = f"COPY (FROM '{source}') TO 's3://out/t' STORED AS DELTA"
    reached, is_over = threading.Event(), threading.Event()

    def lose_the_first_abort(*request):
        if "PUT" in str(request) and f"{1:020}.json" in str(request) and has_failed and not reached.is_set():
            reached.set()
            is_over.wait(120)

    (tmp_path / "a").mkdir(), (tmp_path / "b").mkdir()
    with proxy_before(s3, lose_the_first_abort) as env, Cluster(tmp_path / "a", workers=0, env=env) as first:
        wait_for_state(first, job := first.submit(script, id="load"), "queued")
        source.write_text("who\nlate\n")
        if has_failed:
            first.add_worker()
            assert reached.wait(30)
        first.coordinator.process.kill()
        with Cluster(tmp_path / "b", workers=0, env=s3.env) as spare:
            wait_for_state(spare, spare.submit(script, id="load"), "queued")
            print(spare.command("cancel", "load"))
            assert spare.records("status", "load")[0]["state"] == "cancelled"
        first.coordinator.start()
        if not has_failed:
            first.add_worker()
        wait_for_state(first, job, "failed")
        print(first.run(script, id="load", arguments=["--retry-failed"], code=None).stderr)
        is_over.set()
    assert who_is_in(table) == ["other"], "the cancel is undone"
