"""SQL that other systems read in another way gets the answer that it means, or an error that shows both spellings."""

import hashlib

import pytest
from harness import Cluster, read_delta

ROWS = "(VALUES (1999, 2, 1.5), (-7, 4, 0.5)) t (c, n, rate)"


def answer(cluster, script, **how):
    return cluster.run(script, arguments=["--format", "csv"], **how).stdout.decode().splitlines()[1:]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT (c / 100)::DECIMAL(16, 2) FROM @",
        "SELECT TRY_CAST(c::INT / n AS FLOAT) FROM @",
        "SELECT (7 / 2)::DOUBLE",
        "SELECT coalesce(-(c / 100) * n + 1, 0)::NUMERIC FROM @",
        "SELECT CAST(CASE WHEN n > 0 THEN c / 100 END AS DOUBLE) FROM @",
        "SELECT sum(c / 100)::DECIMAL(16, 2) FROM @",
        "SELECT (sum(c / 100) OVER ())::DOUBLE FROM @",
        "SELECT dollars::DOUBLE FROM (SELECT c / 100 AS dollars, n FROM @) WHERE n > 0",
        "CREATE VIEW v AS SELECT 0 AS d UNION ALL SELECT c / 100 FROM @; SELECT d::DOUBLE FROM v, range(2)",
        "CREATE FUNCTION dollars(c BIGINT) RETURNS DOUBLE RETURN c / 100; SELECT dollars(1999)",
        "SELECT round(c / 100, 2) FROM @",
        "SELECT round(c / 100) FROM @",
        "SELECT round(coalesce(c / nullif(n, 0), 0.0), 2) FROM @",
        "SELECT avg(CASE WHEN n = 0 THEN 0.0 ELSE c / n END) FROM @",
        "SELECT (c / n - 1.0) * 100.0 FROM @",
        "SELECT power(8, 1 / n) FROM @",
        "SELECT sqrt(n / 3) FROM @",
        "SELECT ceil(c / 100) FROM @",
        "SELECT c / n * 100.0 FROM @",
        "SELECT rate * (1 / 2) FROM @",
        "SELECT 3601 / 60 * 1.5",
        "SELECT (n * 60 + 1) / 60 * 1.5 FROM @",
        "SELECT rate * (1 - n / 100) FROM @",
        "SELECT c / 100 / rate FROM @",
        "SELECT avg(c / n) FROM @",
        "SELECT avg(c / n) OVER () FROM @",
        "SELECT n FROM @ GROUP BY n HAVING sum(c) / count(*) > 0.5",
        "SELECT n FROM (SELECT n, n / c AS share FROM @) WHERE share BETWEEN 0.1 AND 1",
    ],
)
def test_a_quotient_of_integers_is_not_used_as_a_fraction(cluster, query):
    error = cluster.run(query.replace("@", ROWS), code=2).stderr
    assert "integer" in error and "x * 1.0 / y" in error and "x // y" in error
    for spelling in (" * 1.0 / ", " // "):
        cluster.run(query.replace(" / ", spelling).replace("@", ROWS))


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("7 / 2", "3 3"),
        ("c / 100", "19 0"),
        ("3600 / 60 * 1.5", "90.0 90.0"),
        ("(24 * 3600 / 60 / 60)::DOUBLE", "24.0 24.0"),
        ("(n * 3600 / 60)::DOUBLE", "120.0 240.0"),
        ("c / n", "999 -1"),
        ("1 / (n - 5)", "0 -1"),
        ("sum(c) / 100", "19"),
        ("c / n > 1.0", "true false"),
        ("power(2, n / 2)::INT", "2 4"),
        ("c // n", "999 -1"),
        ("(c / 100.0)::DECIMAL(16, 2)", "19.99 -0.07"),
        ("(c // 100)::DECIMAL(16, 2)", "19.00 0.00"),
        ("(c / 10 * 10)::DOUBLE", "1990.0 0.0"),
        ("round(c / 10, -1)::INT", "200 0"),
        ("c / 100 + rate", "20.5 0.5"),
        ("CASE WHEN n > 2 THEN 1 ELSE rate END / n", "0.75 0.25"),
        ("c * n / n", "1999 -7"),
        ("sum(n) / count(*)", "3"),
        ("coalesce(nullif(n, 2) / (6 - n), 9)", "9 2"),
        ("CASE WHEN c % n = 0 THEN c / n ELSE 0 END", "0 0"),
        ("floor(c / n)", "999.0 -2.0"),
        ("floor(c::INT / -100::INT)", "-20.0 0.0"),
        ("trunc(c / n)", "999 -1"),
        ("(c / n)::INT", "999 -1"),
    ],
)
def test_any_other_quotient_is_answered_without_a_note(cluster, value, expected):
    result = cluster.run(f"SELECT {value} FROM {ROWS}", arguments=["--format", "csv"])
    assert result.stdout.decode().splitlines()[1:] == expected.split() and "note:" not in result.stderr


@pytest.mark.parametrize(
    ("value", "words"),
    [
        ("split('a,b', ',')[0]", "list[1]"),
        ("array_agg(1)[0]", "list[1]"),
        ("array_remove(['007'], 0)", "CAST"),
        ("dayofweek(current_date) IN (1, 7)", "isodow"),
        ("extract(DOW FROM current_date) <> 7", "isodow"),
        ("CASE dayofweek(current_date) WHEN 1 THEN 'Sun' WHEN 7 THEN 'Sat' END", "isodow"),
    ],
)
def test_what_has_two_readings_is_refused(cluster, value, words):
    assert words in cluster.run(f"SELECT {value}", code=2).stderr


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("max(nvl2(length(coupon), amount, 0))", "100"),
        ("max(nvl2(coupon, amount, 0))", "100"),
        ("min(nvl2(day, amount, 0))", "9"),
        ("min(nullif(code, 0))", "007"),
        ("max(nullif(day, TIMESTAMP '2027-01-05'))", "2027-01-04"),
        ("max((MAP {0: amount})[0])", "500"),
    ],
)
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
