"""SQL that other systems read in another way gets the answer that it means, or an error that shows both spellings."""

import hashlib

import pytest
from answers.cases import each_case
from harness import Cluster, read_delta


def answer(cluster, script, **how):
    return cluster.run(script, arguments=["--format", "csv"], **how).stdout.decode().splitlines()[1:]


@each_case("value, words")
def test_what_has_two_readings_is_refused(cluster, value, words):
    assert words in cluster.run(f"SELECT {value}", code=2).stderr


@each_case("value, expected")
def test_the_type_of_a_result_does_not_depend_on_what_is_only_tested(cluster, tmp_path, value, expected):
    lines = ["coupon,amount,code,day", "spring,9,007,2027-01-04", "summer,100,00,2027-01-05", ",500,8,2027-01-03"]
    (tmp_path / "t.csv").write_text("\n".join(lines))
    table = "CREATE EXTERNAL TABLE t (coupon TEXT, amount INT, code TEXT, day DATE) STORED AS CSV LOCATION 't.csv'"
    assert answer(cluster, f"{table}; SELECT {value} FROM t", cwd=tmp_path) == [expected]


DIGITS = hashlib.sha256(b"ann@example.org").hexdigest()


@pytest.mark.parametrize(
    "test",
    [
        "{} NOT IN (SELECT digest FROM 'left.csv')",
        "NOT EXISTS (FROM 'left.csv' WHERE digest = {})",
        "NOT array_has((SELECT array_agg(digest) FROM 'left.csv'), {})",
        f"{{}} <> '{DIGITS}'",
        f"TRY_CAST({{}} AS VARCHAR) <> '{DIGITS}'",
        f"TRY_CAST([{{}}] AS VARCHAR[])[1] <> '{DIGITS}'",
        f"email IN (SELECT email FROM (SELECT email, {{}} AS h FROM 'people.csv') WHERE h NOT IN ('{DIGITS}', ''))",
        f"{{}} NOT BETWEEN '{DIGITS[:2]}' AND '{DIGITS[:2]}g'",
        f"{{}} NOT LIKE '{DIGITS[:2]}%'",
    ],
)
def test_a_hash_does_not_pass_for_its_hexadecimal_text(cluster, tmp_path, test):
    (tmp_path / "people.csv").write_text("email\nann@example.org\nbo@example.org\n")
    (tmp_path / "left.csv").write_text(f"digest\n{DIGITS}\n")
    query = f"SELECT email FROM 'people.csv' WHERE {test}"
    assert answer(cluster, query.format("encode(digest(email, 'sha256'), 'hex')"), cwd=tmp_path) == ["bo@example.org"]
    result = cluster.run(query.format("sha256(email)"), cwd=tmp_path, code=None)
    assert result.code in (1, 2) and "encode(sha256(x), 'hex')" in result.stderr


def test_sunday_is_the_day_0(cluster):
    tests = "dayofweek(d) IN (0, 7), dayofweek(d) + 1 IN (1, 7), isodow(d) = 7, dayofweek(d) < 7"
    assert answer(cluster, f"SELECT {tests} FROM (VALUES (DATE '2027-01-03')) t (d)") == ["true,true,true,true"]


def test_text_that_is_stored_as_bytes_meets_text(cluster):
    rows = f"(VALUES ('é'::BYTEA, 'é', X'FF'), ('{DIGITS}'::BYTEA, 'b', X'61')) t (stored, text, raw)"
    query = f"SELECT stored = text, stored = '{DIGITS}', raw = 'a' FROM {rows}"
    assert answer(cluster, query) == ["true,false,false", "false,true,true"]


def test_a_copy_to_a_declared_name_does_not_make_another_table(tmp_path):
    (tmp_path / "catalog.sql").write_text(f"CREATE EXTERNAL TABLE gold STORED AS DELTA LOCATION '{tmp_path}/lake/t'")
    declared = "CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION 'lake/t'; CREATE VIEW v AS SELECT 1 AS n;"
    catalog = ["--catalog", tmp_path / "catalog.sql"]
    with Cluster(tmp_path / "cluster", workers=1, coordinator_arguments=catalog) as cluster:

        def copy(rows, target, code=0):
            return cluster.run(f"{declared} COPY ({rows}) TO {target} STORED AS DELTA", cwd=tmp_path, code=code).stderr

        copy("FROM (VALUES (1), (2), (3)) v (n)", "'lake/t'")
        copy("FROM t WHERE n <> 3", "'lake/t'")
        for name in ("t", "T", '"t"', "gold"):
            assert f"TO '{tmp_path}/lake/t'" in copy("FROM t WHERE n <> 2", name, code=2)
        assert "view" in copy("FROM t", "v", code=2)
        assert {path.name for path in tmp_path.iterdir()} == {"catalog.sql", "cluster", "lake"}
        assert sorted(read_delta(tmp_path / "lake/t")["n"].to_pylist()) == [1, 2]

        declared += "CREATE EXTERNAL TABLE here STORED AS DELTA LOCATION 'here/';"
        for target in ("'v'", "undeclared", "here"):
            copy("FROM v", target)
            assert len(read_delta(tmp_path / target.strip("'"))) == 1
