"""Cases of SQL are data. Those of the tests in `test_names.py` are in `names.toml`, beside it, a table for each test:

    [test_a_sum_is_exact]
    cases = [["SELECT 1 + 1", "2"], ["SELECT 0.1 + 0.2", "0.3"]]
    a_case_with_a_name = ["SELECT 1 + NULL", ""]

A case lists the test's arguments, or is the argument itself if there is only one.
"""

import functools
import inspect
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import tomllib


@functools.cache
def cases_beside(test_file: str) -> dict[str, dict[str, Any]]:
    path = Path(test_file)
    return tomllib.loads(path.with_name(path.stem.removeprefix("test_") + ".toml").read_text(encoding="utf-8"))


def each_case(arguments: str, *computed: Any) -> Callable[[Callable[..., None]], Callable[..., None]]:
    """Runs a test on each case of its table, and on any that only Python can write."""

    def parametrize(test: Callable[..., None]) -> Callable[..., None]:
        named = dict(cases_beside(inspect.getfile(test))[test.__name__])
        cases = list(named.pop("cases", []))
        cases += [pytest.param(*(case if "," in arguments else [case]), id=name) for name, case in named.items()]
        return pytest.mark.parametrize(arguments, [*cases, *computed])(test)

    return parametrize
