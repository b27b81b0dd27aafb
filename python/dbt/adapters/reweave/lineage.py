"""Tells whether a node's rows may hold a stamp: an earlier try's `invocation_id` or `run_started_at`, in any form.

Rendered text cannot tell, since a stamp passes through filters, queries and other models. So this asks only whether a
template that the rows stem from can reach one of the two names. In doubt it can.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

import jinja2

_STAMPS = {"invocation_id", "run_started_at"}


class Lineage:
    def __init__(self, manifest: Any, config: Any) -> None:
        self._nodes = manifest.nodes
        # The templates that a word may stand for: macros, also those that it is dispatched to, and vars.
        self._meanings: dict[str, list[str]] = defaultdict(list)
        for macro in manifest.macros.values():
            if macro.package_name not in ("dbt", "dbt_reweave"):
                for name in {macro.name, macro.name.partition("__")[2]}:
                    self._meanings[name].append(macro.macro_sql)
        for project in config.load_dependencies().values():
            self._add_vars(project.vars.to_dict())
        self._add_vars(config.cli_vars)

    def _add_vars(self, variables: dict[str, Any]) -> None:
        for name, value in variables.items():
            if isinstance(value, dict):
                self._add_vars(value)
            else:
                self._meanings[name].append(str(value))

    def may_stamp(self, *templates: str) -> bool:
        left, seen = list(templates), set[str]()
        while left and not seen & _STAMPS:
            words = _words_in_jinja(left.pop()) - seen
            seen |= words
            left += [it for word in words for it in self._meanings.get(word, [])]
        return bool(seen & _STAMPS)

    def old_models(self, node: str, is_new: Callable[[str], bool]) -> Iterator[str]:
        """The templates of the node and its ancestors, but for those whose rows this try has computed."""
        for it, is_old in self._ancestors(node, is_new):
            if is_old:
                strategy = it.config.get("incremental_strategy")
                yield from (it.raw_code, f"{{{{ get_incremental_{strategy}_sql }}}}")

    def hooks(self, node: str) -> Iterator[str]:
        """Those of the node, its ancestors and `on-run-start`. Any try may have run them."""
        for it, _ in self._ancestors(node, lambda _: False):
            yield from (hook.sql for hook in [*it.config.pre_hook, *it.config.post_hook])
        yield from (it.raw_code for it in self._nodes.values() if "on-run-start" in it.tags)

    def _ancestors(self, node: str, is_new: Callable[[str], bool]) -> Iterator[tuple[Any, bool]]:
        """With the node itself. An ephemeral model is as old as the one that it is a part of."""
        left, seen = [(node, not is_new(node))], set()
        while left:
            name, is_old = found = left.pop()
            if found not in seen:
                seen.add(found)
                yield self._nodes[name], is_old
                parents = (self._nodes[it] for it in self._nodes[name].depends_on_nodes if it in self._nodes)
                left += [(it.unique_id, is_old if it.is_ephemeral else not is_new(it.unique_id)) for it in parents]


def _words_in_jinja(template: str) -> set[str]:
    """Leaves out the SQL round it, and the texts given to `config`, since hooks are templates of their own."""
    words, depth, last = set(), 0, ""
    try:
        for _, kind, text in jinja2.Environment().lex(template):
            if kind == "operator" and (depth or last == "config"):
                depth += (text == "(") - (text == ")")
            elif kind == "name" or kind == "string" and not depth:
                words |= {text.strip("'\""), *re.findall(r"\w+", text)}
            last = last if kind == "whitespace" else text
    except jinja2.TemplateSyntaxError:
        return set(re.findall(r"\w+", template))
    return words
