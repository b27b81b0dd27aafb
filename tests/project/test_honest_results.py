"""No test passes by failing in any way at all, or by not running."""

import os
import subprocess
import sys
from pathlib import Path

TESTS = Path(__file__).parents[1]


def test_every_expected_failure_says_how_it_fails():
    unnamed = [path.name for path in TESTS.rglob("*.py") if ".x" + "fail" in path.read_text()]
    assert unnamed == ["open_bugs.py"], "mark these with `open_bug`"


def test_a_skip_fails_where_none_is_allowed(tmp_path):
    (tmp_path / "test_it.py").write_text("import pytest\n\ndef test_it():\n    pytest.skip('not today')\n")

    def code(setting):
        env = os.environ | {"PYTHONPATH": str(TESTS), "TESTS_MAY_NOT_SKIP": setting, "PYTEST_ADDOPTS": ""}
        return subprocess.run([sys.executable, "-m", "pytest", "-p", "conftest"], cwd=tmp_path, env=env).returncode

    assert (code(""), code("1")) == (0, 1)
