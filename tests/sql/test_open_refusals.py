"""Sound queries that are refused, or give a text that is not DuckDB's. Each comes after a relative that is answered."""

import re

import pytest
from harness import Cluster
from harness.open_bugs import open_bug

ROWS = """WITH t AS (SELECT value + 7 AS i, 2 AS j, 0.25::DOUBLE AS g, 'a' AS s, 1 AS "Été" FROM range(1)),
               u AS (SELECT {'Name': s} AS who FROM t)"""


def answer(cluster, query):
    result = cluster.run(f"{ROWS} {query}", code=None, arguments=["--format", "csv"])
    assert result.code == 0, f"{query} gave {result.stderr}"
    return result.stdout.decode().splitlines()[1:]


def case(name, query, control, trigger, expected, error):
    marks = open_bug("promise", f"(?s)^{re.escape(query.format(trigger))} gave .*{error}")
    return pytest.param(query.format(control), query.format(trigger), expected, id=name, marks=marks)


@open_bug("wrong", "the zero is gone")
@pytest.mark.parametrize("value, text", [("i + {}", "7.50"), ("i - {}", "6.50")])
def test_a_sum_keeps_the_zeros_at_the_end_of_its_constant(cluster, value, text):
    query = f"SELECT ({value})::VARCHAR FROM t"
    assert answer(cluster, query.format("0.50::DECIMAL(3, 2)")) == [text]
    assert answer(cluster, query.format("0.50")) == [text], "the zero is gone"


REFUSALS = [
    case("quoted_alias", 'SELECT {}.i FROM t AS "X"', '"X"', "X", "7", "no column named x.i"),
    case("accents", "SELECT {}, été FROM t", "été", "ÉTÉ", "1,1", "is ambiguous"),
    case("zeros", "SELECT max(s || 0.5) a, max(s || {}) b FROM t", "'0.50'", "0.50", "a0.5,a0.50", "duplicate"),
    case("key_in_a_quotient", "SELECT i * {0} / j FROM t GROUP BY i * {0}, j", "1e0", "1.0", "3.5", "must be in GROUP"),
    case(
        "large_unsigned",
        "SELECT ('1844674407370955160' || i)::BIGINT UNSIGNED // {} FROM t",
        "2::BIGINT UNSIGNED",
        "2",
        "9223372036854775803",
        "to type Int64",
    ),
    case("key_of_a_map", "SELECT map([{}], [1])[g] IS NULL FROM t", "1e-1", "0.1", "true", "cannot hold all of it"),
    case("sorted_field", 'SELECT DISTINCT who."Name" FROM u ORDER BY who.{}', '"Name"', "name", "a", "must appear in"),
    case("compared_struct", "SELECT who = {{'{}': 'a'}} FROM u", "Name", "name", "true", "of the same names"),
    case(
        "united_struct",
        "SELECT max(who.name) FROM (FROM u UNION ALL SELECT {{'{}': 'b'}})",
        "Name",
        "name",
        "b",
        "of the same names",
    ),
]


@pytest.mark.parametrize("control, query, expected", REFUSALS)
def test_a_sound_query_is_answered(cluster, control, query, expected):
    assert answer(cluster, control) == [expected]
    assert answer(cluster, query) == [expected]


def test_an_offset_may_equal_a_constant_key(cluster):
    query = "SELECT 1 AS level, lag(sum(i), 1, 0) OVER (ORDER BY j) FROM t GROUP BY level, j"
    assert answer(cluster, query) == ["1,0"]


@open_bug("promise", "(?s)BETWEEN g AND.*too much (time|memory) to plan")
def test_nested_choices_by_between_are_quick_to_plan(tmp_path):
    """The limit is on CPU time. Each BETWEEN of a double and a decimal doubles the need."""
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--planning-time", "3s"]) as cluster:
        for condition in "< g", "BETWEEN g AND 0.5":
            value = "i * 0.25"
            for _ in range(20):
                value = f"CASE WHEN {value} {condition} THEN i * 0.25 ELSE i * 0.75 END"
            assert answer(cluster, f"SELECT {value} FROM t") == ["5.25"]
