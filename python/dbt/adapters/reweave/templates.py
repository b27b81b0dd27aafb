"""What a model or a hook says before dbt renders it. That is the same in every try, unless somebody has edited it."""

import re
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

_STAMP = re.compile(r"\b(invocation_id|run_started_at)\b|\bdate(time)?\.(now|utcnow|today)\b")
_CALL = re.compile(r"(\w+)\s*\(")


class Macros:
    """Those of the project and its packages. A dispatched macro goes by the name that it is called by."""

    def __init__(self, macros: Iterable[Any]) -> None:
        self._texts: dict[str, list[str]] = defaultdict(list)
        for macro in macros:
            if macro.package_name not in ("dbt", "dbt_reweave"):
                for name in {macro.name, macro.name.rpartition("__")[2]}:
                    self._texts[name].append(macro.macro_sql)

    def expand(self, template: str) -> str:
        """The template, and each macro that it may call."""
        texts = [template]
        for text in texts:
            called = {it for name in _CALL.findall(text) for it in self._texts.get(name, [])}
            texts += sorted(called.difference(texts))
        return "\n".join(texts)

    def is_stamped(self, template: str) -> bool:
        """Whether it may hold this try's id or time, in whatever spelling."""
        return bool(_STAMP.search(self.expand(template)))
