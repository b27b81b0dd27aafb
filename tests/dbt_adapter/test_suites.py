"""Runs each file of suites/ with dbt's own pytest fixtures, against a real cluster."""

import re
import subprocess
from pathlib import Path

import pytest

SUITES = Path(__file__).with_name("suites")


@pytest.mark.long
@pytest.mark.parametrize("suite", sorted(file.stem for file in SUITES.glob("*.py") if file.stem != "conftest"))
def test_suite(home, env, cluster, tmp_path, suite):
    command = [home / "bin/python", "-m", "pytest", SUITES / f"{suite}.py", f"--basetemp={tmp_path / 'projects'}"]
    env = env | {"COORDINATOR": cluster.address}
    done = subprocess.run(command, env=env, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(done.stdout)
    assert done.returncode == 0
    assert not re.search("skipped|xfailed|deselected", done.stdout.splitlines()[-1])
