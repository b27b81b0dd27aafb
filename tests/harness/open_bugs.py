"""The mark of a test that asserts the right behaviour, and fails for a bug that is not mended yet."""

import pytest

KINDS = ["loss", "wrong", "security", "hang", "promise"]


def open_bug(kind, shows, error=(AssertionError, TimeoutError), by_chance=False):
    """`shows` is a pattern of the failed assertion's message. Any other failure counts as one.

    So does a pass, unless the bug shows only by chance.
    """
    assert kind in KINDS
    failure = pytest.RaisesExc(error, match=shows)
    return pytest.mark.xfail(strict=not by_chance, raises=failure, reason=f"open bug: {kind}")
