"""No function minds whether an argument is a constant or a column. The calls are in every_function.toml.

DataFusion's functions have a path for each, and some read an argument only from the first row of a batch.
"""

import re
from pathlib import Path

import pytest
import tomllib
from answers import assert_close_rows
from harness import connect

CASES = tomllib.loads(Path(__file__).with_name("every_function.toml").read_text())
ARGUMENT = re.compile(r"\$(\w+)(!?)")
REFUSAL = re.compile("constant|literal|scalar|not (yet )?supported|must be a non-empty string", re.IGNORECASE)


class Call:
    def __init__(self, case):
        self.text, _, self.reference = case.partition(" == ")
        found = ARGUMENT.findall(self.text)
        self.names = [name for name, _ in found]
        self.fixed = {at for at, (_, mark) in enumerate(found) if mark}
        self.free = set(range(len(found))) - self.fixed
        # Two arguments of one name start at different values.
        turns = [self.names[:at].count(name) for at, name in enumerate(self.names)]
        columns = [(CASES["values"][name] * 2)[turn : turn + 4] for name, turn in zip(self.names, turns, strict=True)]
        self.rows = [list(row) for row in zip(*columns, strict=True)]

    def with_null(self, at):
        """The second row, with a NULL of the right type."""
        return [f"if(false, {value}, NULL)" if own == at else value for own, value in enumerate(self.rows[1])]

    def written(self, constants, columns=()):
        values = iter(self.arguments(constants, columns))
        return ARGUMENT.sub(lambda _: next(values), self.text)

    def for_duckdb(self, constants):
        values = dict(zip(self.names, self.arguments(constants, self.free), strict=True))
        return ARGUMENT.sub(lambda found: values[found[1]], self.reference or self.text)

    def arguments(self, constants, columns):
        constants = [value if re.fullmatch(r"'[^']*'|[\d.]+", value) else f"({value})" for value in constants]
        return [f"c{at}" if at in columns else value for at, value in enumerate(constants)]


def select(values, rows):
    items = ", ".join(f"{value} AS v{at}" for at, value in enumerate(values))
    lines = ", ".join(f"({id}, {', '.join(row)})" for id, row in enumerate(rows))
    return f"SELECT {items} FROM (VALUES {lines}) t (id, {', '.join(f'c{at}' for at in range(len(rows[0])))})"


def evaluate(cluster, values, rows):
    """What each of the values is in each row. A NaN is made to equal itself."""
    values = list(dict.fromkeys(values))
    columns = cluster.query(select(values, rows) + " ORDER BY id").rows.columns
    results = [[item if item == item else "NaN" for item in column.to_pylist()] for column in columns]
    return dict(zip(values, results, strict=True))


@pytest.mark.parametrize("case", CASES["scalar"])
def test_each_row_gets_what_its_values_give_as_constants(cluster, case):
    call = Call(case)
    nulls = [call.with_null(at) for at in call.free]
    rows = call.rows + nulls
    by_rows = {}
    for columns in [call.free, *({at} for at in call.free), *(call.free - {at} for at in call.free)]:
        for constants in rows if len(call.free) < 4 else [rows[1], *nulls]:
            mixed = [[(row if at in columns else constants)[at] for at in range(len(row))] for row in rows]
            by_rows[call.written(constants, columns)] = [call.written(row) for row in mixed]
    actual = evaluate(cluster, by_rows, rows)
    expected = evaluate(cluster, [value for values in by_rows.values() for value in values], rows[:1])
    for value, constants in by_rows.items():
        assert actual[value] == [expected[constant][0] for constant in constants], value


@pytest.mark.parametrize("case", CASES["over_rows"])
def test_an_aggregate_or_a_window_reads_each_row(cluster, case):
    call = Call(case)
    constants = call.rows[1]
    expected = connect().sql(select([call.for_duckdb(constants)], call.rows)).to_arrow_table()
    of_columns = [call.written(constants, call.free)]
    assert_close_rows(expected, cluster.query(select(of_columns, call.rows)).rows)

    alike = [constants] * 3
    expected = cluster.query(select(of_columns, alike)).rows
    for at in call.free:
        assert_close_rows(expected, cluster.query(select([call.written(constants, call.free - {at})], alike)).rows)


@pytest.mark.parametrize("case", [case for case in CASES["scalar"] + CASES["over_rows"] if "!" in case])
def test_a_column_is_refused_where_only_a_constant_is_read(cluster, case):
    call = Call(case)
    for at in call.fixed:
        for columns in ({at}, call.free | {at}):
            result = cluster.run(select([call.written(call.rows[1], columns)], call.rows), code=None)
            assert result.code in (1, 2), call.written(call.rows[1], columns)
            assert REFUSAL.search(result.stderr.split("-->")[0]), result.stderr


@pytest.mark.parametrize("case", CASES["other"])
def test_a_function_without_such_arguments(cluster, case):
    assert cluster.query(f"SELECT {case} AS holds FROM range(1) t (id) GROUP BY id").rows["holds"].to_pylist() == [True]
