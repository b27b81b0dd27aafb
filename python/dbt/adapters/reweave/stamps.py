"""Finds what Jinja has computed from a retry's `invocation_id` and `run_started_at`, through whatever filters.

A template that dbt has rendered is rendered again with the first try's values, and the words that differ are stamps.
"""

import re
from collections.abc import Callable
from typing import Any

from .start_time import SHORTEST_SPELLING, with_first_times

_WORD = re.compile(r"'[^'\n]*'|[\w.]+")


class Stamps:
    def __init__(self) -> None:
        self._in_first_try: dict[str, str] = {}

    def learn(self, text: str, in_first_try: str, is_plain: Callable[[str], bool]) -> None:
        """Leaves out the words that have the id or the time as dbt prints them."""
        words, firsts = _WORD.findall(text), _WORD.findall(in_first_try)
        if len(words) == len(firsts):
            for word, first in zip(words, firsts, strict=True):
                if word != first and len(word.strip("'")) >= SHORTEST_SPELLING and not is_plain(word):
                    self._in_first_try[word] = first

    def as_in_first_try(self, sql: str) -> str:
        # `with_first_times` may replace a part of a stamp, such as the whole seconds of a time.
        firsts = {with_first_times(word): first for word, first in self._in_first_try.items()}
        return _WORD.sub(lambda word: firsts.get(word[0], word[0]), with_first_times(sql))

    def are_in(self, sql: str) -> bool:
        """A statement's `words` have blanks round the point of a number."""
        sql = sql.replace(" ", "")
        return any(word.replace(" ", "") in sql for word in self._in_first_try)


def render_with(values: dict[str, Any], template: str, context: dict[str, Any]) -> str:
    """Returns no text if that fails. Macros are bound to the context itself, so a copy would not do."""
    values = {"render": context["builtins"]["render"], "log": _be_silent, "print": _be_silent} | values
    real = {name: context[name] for name in values}
    context.update(values)
    try:
        return str(context["render"](template))
    except Exception:
        return ""
    finally:
        context.update(real)


def _be_silent(*_: object, **_named: object) -> str:
    return ""
