"""What we tell Spark's users to write gives Spark's answers, which spark/answer_hints.py has saved."""

import json
import re

import pytest
from harness import ROOT
from spark.answer_hints import ANSWERS, cases, differences, plain

SPARK = json.loads(ANSWERS.read_text())


def each(kind):
    return pytest.mark.parametrize(("call", "rows"), [pytest.param(*case, id=case[0]) for case in cases(kind)])


def assert_as_in_spark(cluster, ours, call, rows):
    table = rows.replace("map_from_arrays(", "map(").replace("array(", "make_array(")
    columns = cluster.query(f"SELECT {ours} FROM {table}").rows.columns
    actual = plain(list(zip(*(column.to_pylist() for column in columns), strict=True)))
    expected = SPARK[f"SELECT {call} FROM {rows}"]
    if call.startswith("collect_set"):
        actual, expected = sorted(actual[0][0]), sorted(expected[0][0])
    assert actual == expected, ours


@each("calls")
def test_the_hint_in_an_error_gives_sparks_answer(cluster, call, rows):
    error = cluster.run(f"SELECT {call}", code=2).stderr
    hint = re.search(f"for Spark's {re.escape(call)}, write ([^;\n]*)", error)
    assert hint, error
    assert_as_in_spark(cluster, hint[1], call, rows)


def test_every_hint_is_tried():
    source = (ROOT / "crates/sql/src/dialect/spark.rs").read_text()
    assert set(re.findall(r'^    \(\s*"(.*?)",', source, re.MULTILINE)) == {call for call, _ in cases("calls")}


@each("same")
def test_what_the_guide_says_is_as_in_spark(cluster, call, rows):
    assert_as_in_spark(cluster, call, call, rows)


@pytest.mark.parametrize(("value", "theirs", "ours", "advice"), differences())
def test_a_difference_in_the_guide(cluster, value, theirs, ours, advice):
    def answer(value):
        return cluster.query(f"SELECT coalesce(CAST({value} AS VARCHAR), 'NULL') AS v").rows["v"][0].as_py()

    assert SPARK[f"SELECT CAST({value} AS STRING)"] == [[None if theirs == "NULL" else theirs]]
    assert answer(value.replace("(month,", "('month',")) == ours
    if advice:
        assert answer(advice) == theirs
