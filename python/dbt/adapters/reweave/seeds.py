"""A seed's columns. Its values travel as text, and the engine casts them, since it knows every type."""

from decimal import Decimal
from typing import TYPE_CHECKING

import pyarrow

from .columns import ReweaveColumn

if TYPE_CHECKING:
    import agate

_INTEGER_LIMITS = {"tinyint": 2**7, "smallint": 2**15, "integer": 2**31, "bigint": 2**63}


def frame_of_text(seed: "agate.Table") -> pyarrow.Table:
    """Its columns are `column1` and so on."""
    columns = (pyarrow.array(map(_text, column), pyarrow.large_string()) for column in seed.columns)
    return pyarrow.table({f"column{number}": column for number, column in enumerate(columns, 1)})


def _text(value: object) -> str | None:
    if value is None:
        return None
    return format(value, "f") if isinstance(value, Decimal) else str(value)


def fits(values: "agate.Column", inferred: str, stored: ReweaveColumn) -> bool:
    """Whether the table's column holds the values as well as one of the inferred type would."""
    present = values.values_without_nulls()
    if not present or stored.dtype == "text":
        return True
    if inferred not in ("bigint", "double"):
        return inferred.startswith(("date", "timestamp")) and stored.dtype.startswith("timestamp")
    if stored.dtype == "double":
        return inferred == "double" or all(abs(it) <= 2**53 for it in present)
    if stored.dtype == "decimal":
        scale = stored.numeric_scale or 0
        limit = 10 ** ((stored.numeric_precision or 0) - scale)
        return all(-limit < it < limit and 10**scale % it.as_integer_ratio()[1] == 0 for it in present)
    limit = _INTEGER_LIMITS.get(stored.dtype, 0)
    return inferred == "bigint" and all(-limit <= it < limit for it in present)
