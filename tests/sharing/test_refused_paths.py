"""A path that is refused may hold a key by mistake, like any other part of a script."""

import pytest
from harness.command_line import command
from harness.open_bugs import open_bug
from harness.site import wait_until
from harness.users import TOKENS, Shared

KEY = "k5b81d0aa"
READ = f"COPY (FROM 'closed/{KEY}.csv') TO 'output/t' STORED AS DELTA"
WRITE = f"COPY (SELECT 1 AS n) TO 'closed/{KEY}' STORED AS DELTA"


def shown_to_another_user(site):
    return command("jobs", *site.target, "--json", env=site.env | {"REWEAVE_TOKEN": TOKENS["bo"]}).stdout


def stored(site):
    """The records of ended jobs. A hidden file is one that is still being written."""
    return "".join(it.read_text("latin-1") for it in site.folder.glob("state/jobs/[!.]*") if "#" not in it.name)


@open_bug("security", "the path has got out")
@pytest.mark.parametrize(
    "script, look",
    [(WRITE, shown_to_another_user), (WRITE, stored), (READ, stored)],
    ids=["output_shown", "output_stored", "input_stored"],
)
def test_a_path_outside_the_prefixes_is_neither_stored_nor_shown_to_others(tmp_path, script, look):
    """In the control the script is refused for its syntax."""
    with Shared(tmp_path) as site:
        site.up(workers=0)

        def seen_after(job, script, error):
            assert error in site.by("ada", script, "--job-id", job).stderr
            wait_until(lambda: job in look(site), "the job's record")
            return look(site)

        assert KEY not in seen_after("first-job", f"{script} )", "Expected")
        is_out = KEY in seen_after("second-job", script, "outside the locations")
        assert not is_out, "the path has got out"
