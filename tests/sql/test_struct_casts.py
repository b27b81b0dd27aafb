"""A cast finds a struct's fields in any case."""

import pytest
from harness.command_line import in_warehouse, rows


@pytest.mark.parametrize(
    ("cast", "field", "values"),
    [
        ("CAST(s AS STRUCT<userId BIGINT, n BIGINT>)", "c.userId", ["1", "-1"]),
        ('CAST(s AS STRUCT<"userId" BIGINT, n BIGINT>)', "c.userId", ["1", "-1"]),
        ('TRY_CAST(s AS STRUCT<n INT, "USERID" INT>)', "c.userId", ["1", "-1"]),
        ("CAST([s] AS ARRAY<STRUCT<userId BIGINT, n BIGINT>>)", "c[1].userId", ["1", "-1"]),
        ("CAST({'S': s, 'k': k} AS STRUCT<s STRUCT<userId INT, n INT>, k INT>)", "c.s.userId", ["1", "-1"]),
        ("CAST({'Kg': k + 0.7, 'k': k} AS STRUCT<kg INT, k INT>)", "c.kg", ["2", "3"]),
        ("CAST({'ID': 7, 'id': k} AS STRUCT<id INT>)", "c.id", ["1", "2"]),
    ],
)
def test_a_cast_of_a_struct_keeps_a_field_whose_name_has_a_capital(tmp_path, cast, field, values):
    (tmp_path / "a.json").write_text('{"k": 1, "s": {"userId": 1, "n": 2}}\n{"k": 2}\n')
    query = f"SELECT coalesce({field}, -1) FROM (SELECT k, {cast} AS c FROM 'a.json') ORDER BY k"
    assert rows(in_warehouse(tmp_path, query)) == values


def test_a_cast_does_not_choose_between_two_fields_in_other_cases(tmp_path):
    query = "SELECT CAST({'ID': 1, 'Id': 2, 'n': 3} AS STRUCT<id INT, n INT>)"
    assert "several fields are named id" in in_warehouse(tmp_path, query).stderr


@pytest.mark.parametrize(
    "value, kind",
    [("20270101", "DATE"), ("2.5", "INT"), ("from_unixtime(0, 'Asia/Tokyo')", "TIMESTAMP"), (r"'\x41'", "BYTEA")],
)
def test_a_nested_cast_follows_the_rules_of_a_plain_one(tmp_path, value, kind):
    casts = ["CAST({} AS {})", "(CAST({{'a': {}}} AS STRUCT<a {}>))['a']", "(CAST([{}] AS {}[]))[1]"]
    ends = [in_warehouse(tmp_path, f"SELECT {it.format(value, kind)} AS x") for it in casts]
    assert len({(it.returncode, it.stdout) for it in ends}) == 1
