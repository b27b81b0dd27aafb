"""The Python package from its sources, in this process, without the wheel."""

import functools
import importlib
import sys
from types import ModuleType, SimpleNamespace
from unittest import mock

from .processes import REWEAVE, ROOT


@functools.cache
def package() -> ModuleType:
    """It is told that its distribution holds the program under test."""
    importlib.import_module("pyarrow")
    installed = SimpleNamespace(version="0", files=[SimpleNamespace(name="reweave", locate=lambda: REWEAVE)])
    with (
        mock.patch("importlib.metadata.distribution", return_value=installed),
        mock.patch.object(sys, "path", [str(ROOT / "python"), *sys.path]),
    ):
        return importlib.import_module("reweave")
