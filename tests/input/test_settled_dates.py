"""A column whose own values show whether the day or the month comes first compares as dates."""

import pytest

DAYS = {
    "day first": ["04/01/2027", "25/01/2027", "03/02/2027"],
    "month first": ["01/04/2027", "01/25/2027", "02/03/2027"],
    "points and times": ["4.1.2027 9:30", "25.1.2027 10:00", "3.2.2027 8:15"],
}


def save(folder, days):
    (folder / "a.csv").write_text("day,n\n" + "".join(f"{day},{10**at}\n" for at, day in enumerate(days)))


@pytest.mark.parametrize("days", DAYS.values(), ids=DAYS)
def test_filters_extremes_and_orders_go_by_the_dates(cluster, tmp_path, days):
    save(tmp_path, days)
    for query, expected in [
        ("SELECT sum(n) FROM 'a.csv' WHERE day >= '2027-01-05'", [110]),
        ("SELECT sum(n) FROM 'a.csv' WHERE day BETWEEN '2027-01-05' AND '2027-02-01'", [10]),
        (f"SELECT sum(n) FROM 'a.csv' WHERE day < '{days[2]}'", [11]),
        ("SELECT max(day) FROM 'a.csv'", days[2:]),
        ("SELECT n FROM 'a.csv' WHERE day = (SELECT min(day) FROM 'a.csv')", [1]),
        ("SELECT n FROM 'a.csv' ORDER BY day DESC", [100, 10, 1]),
        ("SELECT n FROM 'a.csv' ORDER BY day LIMIT 1", [1]),
        ("SELECT sum(n) FROM 'a.csv' GROUP BY day ORDER BY day", [1, 10, 100]),
        ("SELECT sum(n) OVER (ORDER BY day) AS total FROM 'a.csv' ORDER BY n", [1, 11, 111]),
    ]:
        assert cluster.query(query, cwd=tmp_path).rows[0].to_pylist() == expected, query


@pytest.mark.parametrize(
    "days",
    [
        ["04/01/2027", "05/01/2027", "03/02/2027"],
        ["04/01/2027", "25/01/2027", "01/26/2027"],
        ["04/01/27", "25/01/27", "03/02/27"],
        ["04/01/2027", "05/01/2027", "03/02/2027", "9.50"],
        ["25/01/2027"] * 200_000 + ["03/02/2027", "12/31/2026"],
    ],
    ids=["open", "both", "year or day", "number", "other order after the sample"],
)
def test_a_column_that_does_not_settle_it_is_refused(cluster, tmp_path, days):
    (tmp_path / "a.csv").write_text("day,n\n" + "".join(f"{day},1\n" for day in days))
    query = "SELECT sum(n) FROM 'a.csv' WHERE day >= '2027-01-05'"
    assert "inferred as text" in cluster.run(query, cwd=tmp_path, code=1).stderr
