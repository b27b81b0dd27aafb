"""No query reads the files of a table's first job before that has committed."""

import shutil
import subprocess

import pytest
from faults.gateway import Bucket
from harness import REWEAVE
from harness.command_line import SMALL, alone, folder_of, is_refused, rows
from harness.documents import blocks
from harness.site import Site, kill, wait_until

UNMADE = "a Delta table that has no log here"


def count(folder, location, **how):
    return alone(folder, f"SELECT count(*) FROM '{location}'", **how)


def test_a_query_sees_no_rows_of_a_tables_unfinished_first_job(tmp_path):
    load = "COPY (SELECT 1 AS n, 1 AS day) TO 's3://lake/t' STORED AS DELTA PARTITIONED BY (day)"
    with Bucket(tmp_path) as site:
        site.up()
        gate = site.hold(lambda it: it.puts("/gate-"))
        gate.wait(job := site.submit("load", load))
        script, _ = blocks("docs/deploying.md", "bash")
        subprocess.run(["bash", "-c", script, "backup.sh", site.lake / "t", "backup"], cwd=tmp_path, check=True)
        for location in "backup/", *[f"s3://lake/{it}" for it in ["t/", "t/day=1/", "**/*.parquet", "t/*/*.parquet"]]:
            assert is_refused(count(tmp_path, location, env=site.env), UNMADE), location
        gate.release()
        assert job.wait(100) == 0
        assert rows(count(tmp_path, "s3://lake/t/", env=site.env)) == ["1"]


def test_a_query_sees_no_rows_of_a_first_job_that_was_killed(tmp_path):
    folder_of(tmp_path, "input", {f"{it}.csv": "n\n" + "1234\n" * 200 for it in range(20)})
    load = "COPY (FROM 'input/' WHERE md5(repeat(n::text, 50000)) <> '') TO 't' STORED AS DELTA"
    (tmp_path / "load.sql").write_text(load)
    with Site(tmp_path) as site:
        flags = ["--workers", 1, *SMALL, "--dir", tmp_path, "--option=task_bytes=1KiB"]
        client = site.start("load", REWEAVE, "run", "load.sql", *flags)
        wait_until(lambda: list(tmp_path.glob("t/reweave.*.parquet")), "the first file")
        kill(client)
    assert is_refused(count(tmp_path, "t/"), UNMADE)
    rows(alone(tmp_path, load))
    assert rows(count(tmp_path, "t/")) == ["4000"]


def test_a_copy_of_a_tables_files_is_plain_parquet_only_beside_a_receipt(tmp_path):
    rows(alone(tmp_path, "COPY (SELECT 1 AS n, 1 AS day) TO 't' STORED AS DELTA PARTITIONED BY (day)"))
    shutil.copytree(tmp_path / "t", tmp_path / "copy", ignore=shutil.ignore_patterns("_delta_log"))
    [file] = tmp_path.glob("copy/day=1/*.parquet")
    (folder_of(tmp_path, "links") / "a.parquet").symlink_to(file)
    for location in (locations := ["copy/", "copy/day=1/", "copy/*/*.parquet", "links/"]):
        assert is_refused(count(tmp_path, location), UNMADE), location
    assert rows(count(tmp_path, file)) == ["1"]
    (tmp_path / "copy/_SUCCESS").touch()
    for location in locations:
        assert rows(count(tmp_path, location)) == ["1"]


@pytest.mark.parametrize(
    "write, files, location",
    [
        ("COPY ({}) TO 't' STORED AS DELTA PARTITIONED BY (day)", "t/day=1", "latest/"),
        ("CREATE TABLE t AS {}", "warehouse/tables", "warehouse/tables/"),
    ],
    ids=["link", "named"],
)
def test_no_other_path_gives_the_rows_of_a_first_job_that_was_killed(tmp_path, write, files, location):
    folder_of(tmp_path, "input", {f"{it}.csv": "n,day\n" + "1234,1\n" * 200 for it in range(20)})
    (tmp_path / "load.sql").write_text(write.format("FROM 'input/' WHERE md5(repeat(n::text, 50000)) <> ''"))
    with Site(tmp_path) as site:
        flags = ["--workers", 1, *SMALL, "--dir", tmp_path, "--warehouse", "warehouse", "--option=task_bytes=1KiB"]
        client = site.start("load", REWEAVE, "run", "load.sql", *flags)
        wait_until(lambda: list(tmp_path.glob(f"{files}/**/reweave.*.parquet")), "the first file")
        kill(client)
    (tmp_path / "latest").symlink_to(files)
    assert is_refused(count(tmp_path, location), "Delta table"), "a part of the rows was read"
