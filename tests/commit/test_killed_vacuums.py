import time

from faults.gateway import Bucket
from harness import REWEAVE
from harness.command_line import SMALL, alone, both, rows
from harness.samples import write_to
from harness.site import kill


def test_the_same_id_finishes_a_killed_vacuum_that_came_as_a_parameter(tmp_path):
    for folder, is_parameter in both(tmp_path):
        with Bucket(folder) as site:
            for number in (1, 2):
                rows(alone(folder, write_to(f"SELECT {number} AS n", mode="overwrite"), env=site.env))
            script = ("${upkeep}" if is_parameter else "VACUUM") + " 's3://lake/t' RETAIN 0 HOURS FORCE"
            (folder / "upkeep.sql").write_text(script)
            flags = ["--job-id", "erase", *["--set", "upkeep=VACUUM"] * is_parameter]
            time.sleep(1.1)
            listing = site.hold(lambda it: it.puts("deleting-"))
            listing.wait(first := site.start("erase", REWEAVE, "run", "upkeep.sql", "--workers", 1, *SMALL, *flags))
            kill(first), listing.release()
            again = alone(folder, script, *flags, env=site.env)
            assert (again.returncode, len(list(site.lake.glob("t/*.parquet")))) == (0, 1)
