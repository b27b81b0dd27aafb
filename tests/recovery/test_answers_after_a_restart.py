"""A successor answers as its predecessor would have."""

import threading

from faults.proxy import proxy_before
from harness import Cluster
from harness.command_line import SMALL, both, in_warehouse, rows
from harness.commits import append_as_another_program, wait_for_state, who_is_in
from harness.open_bugs import open_bug
from harness.site import Site, kill, output_of, wait_until_prepared


def do(folder, *statements, **how):
    return [rows(in_warehouse(folder, statement, **how)) for statement in statements][-1]


@open_bug("promise", shows=r"has failed or been cancelled")
def test_retry_failed_runs_a_failure_whose_coordinator_died_while_it_wrote_the_abort(tmp_path, s3):
    for folder, dies in both(tmp_path):
        append_as_another_program(table := s3.bucket(folder.name) / "t")
        (source := folder / "in.csv").write_text("who\njob\n")
        script = f"COPY (FROM '{source}') TO 's3://{folder.name}/t' STORED AS DELTA"
        reached, goes_on = threading.Event(), threading.Event()

        def hold(*request, reached=reached, goes_on=goes_on):
            if "PUT" in str(request) and f"{1:020}.json" in str(request):
                reached.set()
                goes_on.wait(30)

        with proxy_before(s3, hold) as env, Cluster(folder, workers=0, env=env) as cluster:
            wait_for_state(cluster, job := cluster.submit(script, id="load"), "queued")
            source.write_text("who\nlate\n")
            cluster.add_worker()
            assert reached.wait(20)
            if dies:
                cluster.coordinator.process.kill()
            goes_on.set()
            if dies:
                cluster.coordinator.start()
            wait_for_state(cluster, job, "failed")
            cluster.run(script, id="load", arguments=["--retry-failed"])
        assert who_is_in(table) == ["late"]


def test_describe_shows_not_null_after_a_restart(tmp_path):
    for folder, restarts in both(tmp_path):
        do(folder, "CREATE TABLE t (n INT NOT NULL)")
        with Site(folder) as cluster:
            first = cluster.coordinator("--warehouse", "warehouse")
            job = cluster.submit("ask", "DESCRIBE t")
            wait_until_prepared(cluster, "ask")
            if restarts:
                kill(first)
                cluster.coordinator("--warehouse", "warehouse", address=cluster.addresses[0])
            cluster.workers(1, *SMALL)
            assert (job.wait(60), output_of(cluster, "ask").splitlines()[-1]) == (0, "n,Int32,NO")
