"""Compares two engines' rows, where they may type a number differently or add floats in another order."""

import math
from decimal import Decimal


def assert_close_rows(expected, actual, *, ordered=False, decimals=9):
    """Integers, and decimals with decimals, must be equal. Other numbers must agree to `decimals` places."""
    assert expected.num_columns == actual.num_columns, f"columns {actual.column_names}, not {expected.column_names}"
    expected, actual = (list(zip(*(column.to_pylist() for column in table.columns))) for table in (expected, actual))
    if not ordered:
        expected.sort(key=_order)
        actual.sort(key=_order)
    sizes = f"{len(actual)} rows where {len(expected)} are expected"
    for index, (wanted, got) in enumerate(zip(expected, actual)):
        if wanted != got and not all(_close(a, b, decimals) for a, b in zip(wanted, got)):
            raise AssertionError(f"{sizes}; row {index} is\n  {got}, not\n  {wanted}")
    assert len(expected) == len(actual), f"{sizes}; such as {max(expected, actual, key=len)[-1]}"


def _is_number(value):
    return isinstance(value, (int, float, Decimal))


def _close(a, b, decimals):
    if not (_is_number(a) and _is_number(b)):
        return a == b
    if not (isinstance(a, float) or isinstance(b, float)):
        return a == b
    return (math.isnan(a) and math.isnan(b)) or math.isclose(a, b, rel_tol=1e-11, abs_tol=10**-decimals)


def _order(row):
    """Rounded first, so that noise in one column cannot overrule a real difference in a later one."""

    def place(value, digits):
        if value is None or (isinstance(value, float) and math.isnan(value)):
            return (1 if value is None else 2, 0)
        return (0, round(float(value), digits) if _is_number(value) and digits else value)

    return [place(value, 4) for value in row], [place(value, None) for value in row]
