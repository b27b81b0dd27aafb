"""A reader may take an exported folder away as soon as it has its `_SUCCESS`."""

import subprocess
import time

import pytest
from faults.gateway import Bucket
from harness import Cluster
from harness.command_line import SMALL, alone, both, rows
from harness.site import (
    Site,
    exit_code,
    output_of,
    start_alone,
    wait_until,
)


def export(number, place):
    return f"COPY (SELECT {number} AS n) TO '{place}' STORED AS CSV"


def shown(folder):
    return sorted(it.name for it in folder.glob("[!.]*"))


def test_an_export_that_gives_0_has_its_files_although_the_last_one_was_collected_at_once(tmp_path):
    """A reader waits for `_SUCCESS`, and moves the whole folder out of the outbox. The store is slow with one PUT."""
    for folder, is_prompt in both(tmp_path):
        with Bucket(folder) as site:
            site.up()
            outbox = site.lake / "outbox"
            mark = site.hold(lambda it: it.puts("verdict-done"))
            mark.wait(monday := site.submit("monday", export(1, "s3://lake/outbox/")))
            assert shown(outbox) == ["_SUCCESS", "part-000000.csv"]
            if not is_prompt:
                mark.release()
                assert monday.wait(60) == 0
            outbox.rename(folder / "collected")
            mark.release()
            monday.wait(60)
            tuesday = site.run(export(2, "s3://lake/outbox/"), "--job-id", "tuesday")
            assert (tuesday.returncode, shown(outbox)) == (0, ["_SUCCESS", "part-000000.csv"]), tuesday.stderr


@pytest.mark.parametrize("has_cluster", [False, True])
def test_an_export_that_is_collected_as_soon_as_it_has_its_success_gives_0(tmp_path, has_cluster):
    """On a disk, and without any fault."""
    for folder, is_prompt in both(tmp_path):
        with Site(folder) as site:
            if has_cluster:
                site.coordinator(), site.workers(1, *SMALL)
            for day in range(5):
                job, outbox = f"day{day}", folder / f"outbox{day}"
                script = export(day, f"{outbox}/")
                client = site.submit(job, script) if has_cluster else start_alone(site, job, script)
                while client.poll() is None and not (is_prompt and (outbox / "_SUCCESS").exists()):
                    time.sleep(0.0001)
                outbox.rename(folder / job)
                assert shown(folder / job) == ["_SUCCESS", "part-000000.csv"]
                assert exit_code(client, 100) == 0, output_of(site, job)


def test_a_folder_whose_mount_has_gone_is_not_taken_for_one_that_was_collected(tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], check=False).returncode:
        pytest.skip("it mounts")
    (volume := tmp_path / "volume").mkdir()
    cluster = Cluster(tmp_path, workers=1)
    cluster.coordinator.prefix = ["unshare", "--mount"]
    with cluster:
        head = cluster.coordinator.process
        there = ["nsenter", "--mount", "--target", str(head.pid)]
        for number in range(40):
            out = volume / str(number)
            job = cluster.submit(export(1, f"{out}/"))
            while not (out / "part-000000.csv").exists() and job.client.running:
                pass
            time.sleep(number * 0.00005)
            head.pause()
            subprocess.run([*there, "mount", "-t", "tmpfs", "none", volume], check=True)
            head.resume()
            time.sleep(0.2)
            subprocess.run([*there, "umount", "-l", volume], check=True)
            assert job.wait(None).code != 0 or (out / "_SUCCESS").exists()


def test_an_export_to_a_folder_that_keeps_an_earlier_record_is_refused_before_any_work(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run(export(1, f"{tmp_path}/out/"))
        for name in ("part-000000.csv", "_SUCCESS"):
            (tmp_path / "out" / name).unlink()
        refused = cluster.run(export(2, f"{tmp_path}/out/"), id="tonight", code=None)
        assert refused.code in (1, 2) and "out/.reweave-export" in refused.stderr
        assert "task_started" not in cluster.command("events", "tonight").stdout


@pytest.mark.parametrize("may_delete", [True, False])
def test_a_late_request_does_not_deliver_a_part_twice(tmp_path, may_delete):
    """It arrives as soon as the reader has seen `_SUCCESS` and taken the part."""
    script, held = export(1, "s3://lake/out/"), []
    with Bucket(tmp_path) as site:
        site.refuse(lambda it: not may_delete and it.deletes(""))
        late = site.hold(lambda it: it.publishes() and not held and not held.append(it))
        late.wait(first := start_alone(site, "night", script))
        first.kill()
        mark = site.hold(lambda it: it.puts("verdict-done"))
        mark.wait(second := start_alone(site, "night", script))
        assert shown(out := site.lake / "out") == ["_SUCCESS", "part-000000.csv"]
        assert (out / "part-000000.csv").rename(tmp_path / "collected").read_text() == "n\n1\n"
        late.release()
        wait_until(lambda: held[0].is_answered, "the late request")
        mark.release()
        assert (exit_code(second, 60), shown(out)) == (0, ["_SUCCESS"])


def test_one_slow_deletion_does_not_leave_a_draft_for_a_late_copy(tmp_path):
    script, copies, deletions = export(1, "s3://lake/out/"), [], []
    with Bucket(tmp_path) as site:
        late = site.hold(lambda it: it.publishes() and not copies and not copies.append(it))
        late.wait(first := start_alone(site, "night", script))
        first.kill()
        site.hold(lambda it: it.deletes("draft-probe") and not deletions and not deletions.append(it))
        rows(alone(tmp_path, script, "--job-id", "night", env=site.env))
        (site.lake / "out/part-000000.csv").unlink()
        late.release()
        wait_until(lambda: copies[0].is_answered, "the late copy")
        assert deletions and shown(site.lake / "out") == ["_SUCCESS"]


@pytest.mark.parametrize("may_delete", [True, False])
def test_a_job_that_died_after_its_success_does_not_deliver_its_parts_again(tmp_path, may_delete):
    script = "COPY (FROM range(100000) ORDER BY value DESC) TO 's3://lake/out/' STORED AS CSV"
    flags = ["--job-id", "night", "--option=task_bytes=100000"]
    with Bucket(tmp_path) as site:
        site.refuse(lambda it: not may_delete and it.deletes(""))
        rows(alone(tmp_path, script, *flags, env=site.env))
        parts = sorted((out := site.lake / "out").glob("part-*"))
        values = [int(line) for part in parts for line in part.read_text().split()[1:]]
        assert len(parts) > 1 and values == list(reversed(range(100000)))
        for file in out / ".reweave-export/verdict-done", *parts:
            file.unlink()
        rows(alone(tmp_path, script, *flags, env=site.env))
        assert shown(out) == ["_SUCCESS"]


def test_another_programs_success_does_not_vouch_for_a_part_that_the_store_refuses(tmp_path):
    script, refusing = export(1, "s3://lake/out/"), [True]
    with Bucket(tmp_path) as site:

        def is_refused(request):
            if request.publishes() and refusing:
                (site.lake / "out/_SUCCESS").touch()
                return True

        site.refuse(is_refused)
        assert exit_code(start_alone(site, "night", script), 100) == 75
        refusing.clear()
        rows(alone(tmp_path, script, "--job-id", "night", env=site.env))
        assert shown(site.lake / "out") == ["_SUCCESS", "part-000000.csv"]
