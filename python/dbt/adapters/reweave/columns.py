"""The engine describes a column by its Arrow type, and dbt writes what it is told into a `CAST`."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import ClassVar

from dbt.adapters.base import Column

# Types that a Delta table stores alike have one name, or a model's query would seem to differ from its own table.
_SQL_NAMES = {
    arrow: sql
    for sql, arrows in {
        "tinyint": "Int8",
        "smallint": "Int16 UInt8",
        "integer": "Int32 UInt16",
        "bigint": "Int64 UInt32 UInt64",
        "float": "Float16 Float32",
        "double": "Float64",
        "date": "Date32 Date64",
        "text": "Utf8 LargeUtf8 Utf8View",
        "bytea": "Binary LargeBinary BinaryView FixedSizeBinary",
        "time": "Time32 Time64",
        "interval": "Duration",
    }.items()
    for arrow in arrows.split()
}
_QUOTED = r'"(?:[^"\\]|\\.)*"'


@dataclass
class ReweaveColumn(Column):
    TYPE_LABELS: ClassVar[dict[str, str]] = {"STRING": "text"}

    @classmethod
    def from_arrow(cls, name: str, arrow: str) -> "ReweaveColumn":
        sql = sql_type(arrow)
        return cls.from_description(name, sql) if sql.startswith("decimal") else cls(name, sql)

    @classmethod
    def string_type(cls, size: int) -> str:
        return "text"

    def is_integer(self) -> bool:
        return self.dtype.lower() == "tinyint" or super().is_integer()


def sql_type(arrow: str, of_null: str = "text") -> str:
    """Such as `array<struct<"n" bigint>>` for `List(Struct("n": non-null Int64))`."""
    name, _, inside = re.sub(r"^(\d+ x )?(non-null )?", "", arrow).partition("(")
    parts = _parts(inside[:-1])
    if name.startswith("Decimal"):
        return f"decimal({parts[0]},{parts[1]})"
    if name == "Null":
        return of_null
    if name == "Timestamp":
        return "timestamptz" if len(parts) > 1 else "timestamp"
    if name == "Dictionary":
        return sql_type(parts[1])
    if "List" in name:
        return f"array<{sql_type(parts[0], of_null)}>"
    if name == "Struct":
        return f"struct<{', '.join(f'{field} {sql_type(it, of_null)}' for field, it in map(_field, parts))}>"
    if name == "Map":
        entry = _field(parts[0])[1].partition("(")[2][:-1]
        return f"map<{', '.join(sql_type(_field(it)[1]) for it in _parts(entry))}>"
    return _SQL_NAMES.get(name, name.lower())


def without_other_fields(sql: str, other: str) -> str:
    """The type, with only those fields of its structs that the `other` type has too."""
    (kind, _, inside), (other_kind, _, other_inside) = sql.partition("<"), other.partition("<")
    parts, others = _parts(inside[:-1]), _parts(other_inside[:-1])
    if kind != other_kind:
        return sql
    if kind == "struct":
        kept = [f"{name} {without_other_fields(it, to)}" for name, it, to in _paired(parts, others) if to]
    else:
        kept = list(map(without_other_fields, parts, others))
    return f"{kind}<{', '.join(kept)}>" if kept else sql


def with_nulls_as_in(sql: str, other: str) -> str:
    """The type, with whatever the `other` has in the place of each `null`. A table stores the rest as text."""
    if sql == "null":
        return other or "text"
    (kind, _, inside), (other_kind, _, other_inside) = sql.partition("<"), other.partition("<")
    parts, others = _parts(inside[:-1]), _parts(other_inside[:-1]) if kind == other_kind else []
    if kind == "struct":
        return f"struct<{', '.join(f'{name} {with_nulls_as_in(it, to)}' for name, it, to in _paired(parts, others))}>"
    return f"array<{with_nulls_as_in(parts[0], ''.join(others))}>" if kind == "array" else sql


def with_empty_texts_as_in(sql: str, other: str, values: str, is_empty: Callable[[str], bool]) -> str:
    """The type, with what the `other` has in the place of each text that has no value. `values` selects them as `v`."""

    def of_part(it: str, to: str, value: str) -> str:
        return (
            it
            if it == "text" and has_map(to)
            else with_empty_texts_as_in(it, to, f"select {value} as v from ({values})", is_empty)
        )

    if sql == "text":
        return other if other not in ("", "text") and is_empty(values) else sql
    (kind, _, inside), (other_kind, _, other_inside) = sql.partition("<"), other.partition("<")
    if kind != other_kind or not inside or has_map(sql):
        return sql
    parts, others = _parts(inside[:-1]), _parts(other_inside[:-1])
    if kind == "struct":
        fields = (f"{name} {of_part(it, to, f'v.{name}')}" for name, it, to in _paired(parts, others))
        return f"struct<{', '.join(fields)}>"
    return f"array<{of_part(parts[0], others[0], 'unnest(v)')}>"


def has_map(sql: str) -> bool:
    """No `CAST` can name such a type."""
    return "map<" in re.sub(r'"[^"]*"', "", sql)


def _paired(fields: list[str], others: list[str]) -> list[tuple[str, str, str]]:
    """Each field's name and type, and the type of its namesake, if any. As in a cast, that may be in another case."""
    ours, theirs = (dict(re.findall(r'^((?:"[^"]*")+) (.*)', it)[0] for it in each) for each in (fields, others))
    folded = {name.lower(): it for name, it in theirs.items() if name not in ours}
    return [(name, it, theirs.get(name) or folded.get(name.lower(), "")) for name, it in ours.items()]


def _parts(text: str) -> list[str]:
    """Divides it at the commas outside brackets and quotes."""
    parts, depth = [""], 0
    for token in re.findall(f"{_QUOTED}|.", text):
        depth += (token in ("(", "<")) - (token in (")", ">"))
        if token == "," and depth == 0:
            parts.append("")
        else:
            parts[-1] += token
    return [part.strip() for part in parts if part]


def _field(text: str) -> tuple[str, str]:
    """Its name as SQL quotes it, and its Arrow type."""
    [(name, arrow)] = re.findall(f"^({_QUOTED}): (.*)", text)
    return re.sub(r'\\(["\\])', lambda it: it[1].replace('"', '""'), name), arrow
