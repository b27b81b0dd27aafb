"""JDBC's driver passes `{fn ...}` on as it is. It means what JDBC says, or is refused."""

import pytest


def test_an_escape_with_our_meaning_is_answered(cluster):
    rows = cluster.query("SELECT {fn MONTH({d '2027-01-03'})} AS m, {fn ABS(-2)} AS a").rows
    assert rows.to_pylist() == [{"m": 1, "a": 2}]


@pytest.mark.parametrize("call", ["DAYOFWEEK({d '2027-01-03'})", "LOG(100)", "LENGTH('a ')"])
def test_a_jdbc_function_escape_with_another_meaning_is_refused(cluster, call):
    assert "without the braces" in cluster.run(f"SELECT {{fn {call}}}", code=2).stderr
