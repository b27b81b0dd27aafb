"""Before an upgrade, a cluster finishes its jobs and refuses new ones."""

from harness import REWEAVE, Cluster, Process, reweave, wait_for
from harness.clients import as_user, guarded_cluster


def start_drain(cluster):
    drain = Process([REWEAVE, "drain", "--coordinator", cluster.address], cluster.folder / "drain.log")
    cluster.processes.append(drain)
    drain.wait_until(lambda: "waiting for 1 job" in drain.output(), "the drain to begin")
    return drain


def submit_without_workers(cluster):
    job = cluster.submit("SELECT sum(value) FROM generate_series(1, 1000)", id="earlier")
    wait_for(lambda: cluster.events(job), "the job to be accepted")
    return job


def test_a_drain_finishes_the_live_jobs_and_refuses_new_ones_until_the_restart(tmp_path):
    with Cluster(tmp_path, workers=0) as cluster:
        job = submit_without_workers(cluster)
        drain = start_drain(cluster)
        assert "draining" in cluster.run("SELECT 1", id="later", code=75).stderr
        attached = submit_without_workers(cluster)
        assert drain.running

        cluster.add_worker()
        assert [it.wait().rows[0][0].as_py() for it in (job, attached)] == [500_500] * 2
        assert drain.wait() == 0
        cluster.run("SELECT 1", id="later", code=75)

        cluster.coordinator.process.kill()
        cluster.coordinator.start()
        cluster.run("SELECT 1", id="later")
        assert cluster.coordinator.process.output().count("jobs=0") == 2


def test_a_drain_outlasts_a_takeover(tmp_path):
    with Cluster(tmp_path, workers=0, coordinators=2) as cluster:
        job = submit_without_workers(cluster)
        wait_for(lambda: cluster.records("status", job.id)[0]["state"] != "preparing", "the job to be logged")
        drain = start_drain(cluster)
        cluster.coordinator.process.kill()
        cluster.add_worker()
        job.wait()
        assert drain.wait() == 0
        cluster.run("SELECT 1", code=75)


def test_only_an_admin_begins_or_ends_a_drain(tmp_path):
    with guarded_cluster(tmp_path, workers=1) as cluster:

        def as_alice(command):
            return reweave(command, "--coordinator", cluster.address, env=as_user("alice"), check=False).returncode

        assert as_alice("drain") == 2
        cluster.run("SELECT 1")
        cluster.command("drain")
        assert as_alice("undrain") == 2
        cluster.run("SELECT 1", code=75)
        cluster.command("undrain")
        cluster.run("SELECT 1")


def test_a_drain_does_not_wait_for_ever_for_a_job_whose_folder_has_gone(tmp_path):
    with Cluster(tmp_path, workers=0) as cluster:
        job = cluster.submit(f"COPY (SELECT 1 AS n) TO '{tmp_path}/out' STORED AS DELTA")
        wait_for(lambda: cluster.events(job), "the job to be queued")
        (tmp_path / "out").rename(tmp_path / "aside")
        cluster.command("cancel", job.id, check=False)
        drain = cluster.command("drain", check=False, timeout=40)
        assert drain.returncode == 75 and job.id in drain.stderr, drain.stderr
        cluster.run("SELECT 1", code=75)
        (tmp_path / "aside").rename(tmp_path / "out")
        cluster.command("drain")
