"""A name means one thing or is an error, and a clause is obeyed or refused."""

import pyarrow as pa
import pytest
from answers import Tables, splits
from deltalake import write_deltalake
from harness import Cluster

STAFF = """CREATE VIEW staff AS SELECT * FROM (VALUES
    (1, 'Ann', 10, NULL, 100, DATE '2020-01-05'), (2, 'Bob', 10, 1, 80, DATE '2021-03-01'),
    (3, 'Cy', 20, 1, 85, DATE '2021-07-09'), (4, 'Di', 20, 3, 60, DATE '2022-02-02'),
    (5, 'Ed', 30, 3, 70, DATE '2022-09-02'), (6, 'Flo', 40, 2, 120, DATE '2023-04-30'),
    (7, 'Gus', 10, 2, 50, DATE '2023-12-01')) v (id, name, dept, boss, pay, hired);
"""
EDGES = "CREATE VIEW edges AS SELECT src::INT AS src, dst::INT AS dst FROM (VALUES (1, 10), (2, 20)) v(src, dst);"
VISITS = """CREATE VIEW visits AS SELECT * FROM (VALUES (1, TIMESTAMP '2027-01-04 08:00:00'),
    (2, TIMESTAMP '2027-01-04 09:00:00'), (3, TIMESTAMP '2027-01-04 15:00:00')) v(id, seen);"""
POSTS = """WITH posts AS (SELECT * FROM (VALUES ('ann', 2.7, [1], TIMESTAMP '2027-01-04 08:00:00'))
    v(author, score, tags, seen))"""


def cases(names, **by_name):
    return pytest.mark.parametrize(names, by_name.values(), ids=by_name)


def answer(cluster, script, **how):
    """The rows as sorted lines of CSV."""
    return sorted(cluster.run(script, arguments=["--format", "csv"], **how).stdout.decode().splitlines()[1:])


def refusal(cluster, script, **how):
    """The message alone, without the line of the script that follows it."""
    return cluster.run(script, code=2, **how).stderr.split("-->")[0]


def table(folder, name, lines, clause=""):
    """Writes a CSV file of its own, and returns the statement that declares it."""
    path = folder / f"table-{len(list(folder.glob('table-*')))}.csv"
    path.write_text("\n".join(lines) + "\n")
    return f"CREATE {clause} EXTERNAL TABLE {name} STORED AS CSV LOCATION '{path}';"


def with_catalog(folder, catalog):
    (folder / "catalog.sql").write_text(catalog)
    return Cluster(folder / "cluster", workers=1, coordinator_arguments=["--catalog", folder / "catalog.sql"])


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    """Their columns share names, and no two of them have one order."""
    tables = Tables(tmp_path_factory.mktemp("tables"))
    tables.add(
        "t",
        """SELECT i AS id, i % 4 AS k, i * 7 % 23 AS v, (i * 5 % 23 / 4)::DOUBLE AS x, [i, i + 1] AS l, 'u' || i % 3 AS user,
        {'id': i * 3 % 23, 'k': 9 - i % 5} AS u, i * 11 % 23 AS "interval" FROM range(20) r(i)""",
        rows_per_file=7,
    )
    tables.add("u", "SELECT i + 15 AS id, i % 3 + 2 AS k, i * 4 % 11 AS w FROM range(9) r(i)", rows_per_file=4)
    return tables


@cases(
    "query, expected",
    a_filter_leaves_one_branch=(
        """SELECT * FROM (SELECT src, dst, 'out' AS way FROM edges UNION ALL SELECT DISTINCT dst, src, 'in' AS way FROM edges)
        WHERE way = 'in'""",
        ["10,1,in", "20,2,in"],
    ),
    a_third_branch_has_wider_types=(
        "SELECT src, dst FROM edges UNION ALL SELECT DISTINCT dst, src FROM edges UNION ALL SELECT 0, 0",
        ["0,0", "1,10", "10,1", "2,20", "20,2"],
    ),
    a_branch_is_switched_off=(
        "SELECT src, dst FROM edges WHERE 'full' = 'daily' UNION ALL (SELECT dst, src FROM edges ORDER BY src LIMIT 1)",
        ["10,1"],
    ),
    other_names=("SELECT src FROM edges WHERE 'full' = 'daily' UNION ALL SELECT DISTINCT dst FROM edges", ["10", "20"]),
)
def test_a_union_matches_columns_by_position(cluster, query, expected):
    """That holds whatever a branch ends in, and whichever branches the optimizer removes."""
    assert answer(cluster, EDGES + query) == expected


@cases(
    "query, expected",
    using=("SELECT id FROM orders JOIN archive.orders USING (id)", ["2"]),
    using_with_both_schemas=("SELECT id FROM public.orders JOIN archive.orders USING (id)", ["2"]),
    on=("SELECT archive.orders.total FROM orders JOIN archive.orders ON archive.orders.id = public.orders.id", ["99"]),
    bare=(
        "SELECT orders.*, archive.orders.* FROM archive.orders JOIN orders ON archive.orders.id = orders.id",
        ["2,20,2,99"],
    ),
    not_exists=(
        "SELECT id FROM archive.orders WHERE NOT EXISTS (SELECT 1 FROM orders WHERE orders.id = archive.orders.id)",
        ["3"],
    ),
    exists=("SELECT id FROM orders WHERE EXISTS (SELECT 1 FROM archive.orders WHERE id = public.orders.id)", ["2"]),
    star=("SELECT * FROM orders FULL JOIN archive.orders USING (id)", ["1,10,", "2,20,99", "3,,30"]),
)
def test_tables_of_one_name_in_two_schemas_are_told_apart(cluster, tmp_path, query, expected):
    script = table(tmp_path, "orders", ["id,total", "1,10", "2,20"])
    script += table(tmp_path, "archive.orders", ["id,total", "2,99", "3,30"])
    assert answer(cluster, script + query) == expected


def test_a_table_with_a_schema_can_be_joined_with_using(cluster, tmp_path):
    script = table(tmp_path, "sales.orders", ["id,total", "1,10"]) + table(tmp_path, "notes", ["id,note", "1,late"])
    assert answer(cluster, script + "SELECT * FROM sales.orders JOIN notes USING (id)") == ["1,10,late"]


@cases(
    "query, words",
    in_a_subquery=(
        "SELECT name FROM staff WHERE id IN (SELECT s.id FROM staff s JOIN staff b ON s.boss = b.id WHERE pay > 75)",
        "pay",
    ),
    in_a_join=("SELECT (SELECT count(*) FROM staff s JOIN staff b ON s.boss = id) FROM staff", "Ambiguous"),
    in_the_outer_query=("SELECT (SELECT (SELECT pay) FROM staff s, staff b LIMIT 1) FROM staff", "Ambiguous"),
    beside_a_selected_one=("SELECT s.pay FROM staff s, staff b GROUP BY s.pay HAVING sum(pay) > 0", "Ambiguous"),
    two_outputs=("SELECT s.id, b.id FROM staff s, staff b ORDER BY id", "Ambiguous"),
    an_alias_or_an_outer_column=("SELECT (SELECT n AS pay FROM (SELECT 1 AS n) WHERE pay = 1) FROM staff", "Ambiguous"),
    two_columns_of_one_side=("SELECT * FROM edges a, edges b UNION BY NAME FROM edges", "two columns named src"),
    a_field_or_an_outer_column=(
        "SELECT id FROM staff WHERE id IN (SELECT id FROM (SELECT unnest({'id': pay, 'n': 2})))",
        "unnested struct",
    ),
    an_earlier_table_or_an_outer_one=("SELECT (SELECT count(*) FROM staff s, (SELECT pay)) FROM staff", "Ambiguous"),
    a_table=("SELECT staff.id FROM staff, staff", "Ambiguous"),
    another_schema=("SELECT archive.staff.id FROM staff", "no column named"),
    after_a_union=("SELECT id FROM staff UNION ALL SELECT boss FROM staff ORDER BY pay", "not in the result"),
)
def test_a_name_without_one_meaning_is_refused(cluster, query, words):
    """In particular it is never read from the outer row instead."""
    assert words in refusal(cluster, STAFF + EDGES + query)


@cases(
    "query, expected",
    newest_two=(
        """SELECT name FROM staff WHERE id IN (
        SELECT s.id FROM staff s JOIN staff b ON s.boss = b.id ORDER BY id DESC LIMIT 2)""",
        ["Flo", "Gus"],
    ),
    latest_hire=(
        """SELECT name, (SELECT s.hired FROM staff s JOIN staff b ON s.boss = b.id WHERE b.id = o.id
        ORDER BY hired DESC LIMIT 1) FROM staff o WHERE id <= 2""",
        ["Ann,2021-07-09", "Bob,2023-12-01"],
    ),
)
def test_a_subquery_is_sorted_by_its_own_column(cluster, query, expected):
    """Both of its tables and the outer query have the name too, but in ORDER BY the output comes first."""
    assert answer(cluster, STAFF + query) == expected


@cases(
    "query, expected",
    a_field=(
        """WITH senders AS (SELECT sender.id FROM 'mail.json')
        SELECT name FROM staff WHERE id IN (SELECT id FROM senders)""",
        ["Cy"],
    ),
    an_outer_column=(
        """SELECT (SELECT count(*) FROM (SELECT s.pay UNION ALL SELECT s.dept) amounts WHERE pay > 50)
        FROM staff s WHERE id = 1""",
        ["1"],
    ),
)
def test_a_selected_field_or_outer_column_keeps_its_name(cluster, tmp_path, query, expected):
    """Otherwise a later use of the name would pass it by, and read the outer row."""
    (tmp_path / "mail.json").write_text('{"sender": {"id": 3}}\n')
    assert answer(cluster, STAFF + query, cwd=tmp_path) == expected


@cases(
    "query, expected",
    first_and_last=(
        """(SELECT name, strftime(hired, '%d %b %Y') AS hired FROM (FROM staff ORDER BY hired LIMIT 1)) UNION ALL
        (SELECT name, strftime(hired, '%d %b %Y') FROM staff ORDER BY hired DESC LIMIT 1)""",
        ["Ann,05 Jan 2020", "Gus,01 Dec 2023"],
    ),
    a_label=(
        """SELECT name, pay FROM staff WHERE id = 1 UNION ALL
        (SELECT 'last by name', pay FROM staff ORDER BY name DESC LIMIT 1)""",
        ["Ann,100", "last by name,50"],
    ),
    distinct_on=(
        """SELECT count(*) FROM (SELECT name, dept FROM staff WHERE id = 1 UNION ALL
        SELECT DISTINCT ON (name) 'someone', dept FROM staff)""",
        ["8"],
    ),
    a_null=(
        "SELECT id, boss FROM staff WHERE id = 2 UNION ALL SELECT boss, NULL FROM staff WHERE id = 2",
        ["1,", "2,1"],
    ),
    a_number=(
        "SELECT dept, pay FROM staff WHERE id = 1 UNION ALL SELECT 0, dept FROM staff WHERE id = 1",
        ["0,10", "10,100"],
    ),
)
def test_a_later_branch_of_a_union_does_not_see_the_names_of_the_first(cluster, query, expected):
    """It gives the rows that it gives on its own."""
    assert answer(cluster, STAFF + query) == expected


def test_a_union_under_with_recursive_that_does_not_recur_keeps_its_clauses(cluster):
    query = """WITH RECURSIVE best AS (SELECT id, pay FROM staff WHERE dept = 10 UNION ALL
        SELECT id, pay FROM staff WHERE dept = 20 ORDER BY pay DESC LIMIT 1) SELECT id FROM best"""
    assert answer(cluster, STAFF + query) == ["1"]


@cases(
    "query",
    a_limit="WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM r WHERE n < 9 LIMIT 3) SELECT count(*) FROM r",
    a_with_of_its_own="""WITH RECURSIVE team AS (WITH staff AS (SELECT * FROM staff WHERE pay > 75)
        SELECT id FROM staff WHERE boss IS NULL UNION ALL SELECT s.id FROM staff s JOIN team ON s.boss = team.id)
        SELECT id FROM team""",
    by_name="""WITH RECURSIVE r AS (SELECT 1 AS n, 10 AS m UNION ALL BY NAME SELECT m + 10 AS m, n + 1 AS n FROM r WHERE n < 3)
        SELECT * FROM r""",
)
def test_the_clauses_of_a_recursive_union_are_refused_and_not_dropped(cluster, query):
    assert "is recursive, so it takes no" in refusal(cluster, STAFF + query)


@cases("condition", within="boss IN (SELECT id FROM team)", exists="EXISTS (SELECT 1 FROM team WHERE team.id = boss)")
def test_a_recursion_inside_a_subquery_is_clearly_refused(cluster, condition):
    query = f"WITH RECURSIVE team AS (SELECT 3 AS id UNION SELECT id FROM staff WHERE {condition}) FROM team"
    assert "cannot read itself inside a subquery" in refusal(cluster, STAFF + query)
    query = f"WITH RECURSIVE r AS (SELECT 3 AS id UNION (WITH team AS (FROM r) SELECT id FROM staff WHERE {condition})) FROM r"
    assert "cannot read itself inside a subquery" in refusal(cluster, STAFF + query)


@cases(
    "query, expected",
    one_position=("SELECT count(*) FROM (SELECT DISTINCT ON (1) dept, name FROM staff)", ["4"]),
    a_name_and_a_position=(
        "SELECT count(*) FROM (SELECT DISTINCT ON (dept, 2) dept, pay > 75, name FROM staff)",
        ["6"],
    ),
    an_outer_order=(
        """(SELECT DISTINCT ON (dept) dept, name FROM staff WHERE dept < 30 ORDER BY dept, pay DESC)
        ORDER BY dept, name DESC""",
        ["10,Ann", "20,Cy"],
    ),
    a_value=(
        """SELECT DISTINCT ON (dept) name, (SELECT count(*) FROM staff r WHERE r.boss = s.id)
        FROM staff s WHERE dept < 30 ORDER BY dept, pay DESC""",
        ["Ann,2", "Cy,2"],
    ),
    a_test=(
        """SELECT DISTINCT ON (dept) name, id IN (SELECT boss FROM staff)
        FROM staff s WHERE dept < 30 ORDER BY dept, pay DESC""",
        ["Ann,true", "Cy,true"],
    ),
    a_sum_with_its_columns_name=(
        """SELECT DISTINCT ON (dept) dept, boss, sum(pay) AS pay FROM staff WHERE dept = 20
        GROUP BY dept, boss ORDER BY dept, sum(pay) DESC""",
        ["20,1,85"],
    ),
)
def test_distinct_on_reads_its_keys_as_order_by_does(cluster, query, expected):
    assert answer(cluster, STAFF + query) == expected


@cases(
    "condition",
    bare="EXISTS (SELECT 1 FROM (SELECT 'Ann' AS customer, 1 AS buyer) orders WHERE buyer = id)",
    beside_a_struct="EXISTS (SELECT 1 FROM (SELECT {'id': 5} AS customer, 1 AS buyer) orders WHERE buyer = id)",
    beside_an_alias="EXISTS (SELECT count(*) AS customer FROM range(1) HAVING count(*) = id)",
)
def test_an_inner_column_does_not_hide_the_columns_of_an_outer_table_of_its_name(cluster, condition):
    assert answer(cluster, f"SELECT id FROM (VALUES (1), (2)) customer (id) WHERE {condition}") == ["1"]


def test_a_with_query_keeps_its_outer_row_wherever_it_is_used(cluster):
    """`staff.id` in `team` is the outer row's, although the SELECT that uses `team` has a `staff` of its own."""
    query = """SELECT id, (WITH team AS (SELECT dept FROM staff s WHERE s.boss = staff.id)
        SELECT count(*) FROM staff WHERE dept IN (SELECT dept FROM team)) FROM staff WHERE id <= 4"""
    assert answer(cluster, STAFF + query) == ["1,5", "2,4", "3,3", "4,0"]


def test_group_by_all_gives_a_total_beside_a_subquery(cluster):
    query = "SELECT (SELECT max(hired) FROM staff) AS as_of, count(*) FROM staff WHERE pay > 500 GROUP BY ALL"
    assert answer(cluster, STAFF + query) == ["2023-12-01,0"]


def test_group_by_takes_the_alias_of_a_number(cluster):
    query = "SELECT 2027 AS year, dept, count(*) FROM staff WHERE dept = 10 GROUP BY year, dept"
    assert answer(cluster, STAFF + query) == ["2027,10,3"]


@cases(
    "query, expected",
    a_subquery=(
        "SELECT id AS person FROM staff ORDER BY person IN (SELECT boss FROM staff WHERE pay > 100) DESC, id LIMIT 1",
        ["2"],
    ),
    a_guard=(
        """SELECT dept, sum(pay) AS pay, count(boss) AS n FROM staff WHERE id IN (1, 3) GROUP BY dept
        ORDER BY CASE WHEN n > 0 THEN sum(pay) / count(boss) END LIMIT 1""",
        ["20,85,1"],
    ),
)
def test_a_sort_key_that_uses_an_alias_is_not_taken_apart(cluster, query, expected):
    assert answer(cluster, STAFF + query) == expected


def test_a_position_in_brackets_is_a_position(cluster):
    assert answer(cluster, "SELECT x FROM (VALUES (1), (2)) v(x) ORDER BY (1) DESC LIMIT 1") == ["2"]


def test_a_star_may_show_a_full_joins_key_beside_its_namesake(cluster):
    query = """SELECT * FROM (VALUES (1, 10)) a (k, x) FULL JOIN (VALUES (1, 20)) b (k, y) USING (k)
        JOIN (VALUES (7, 10)) c (k, z) ON c.z = a.x"""
    assert answer(cluster, query) == ["1,10,20,7,10"]


@cases(
    "query, expected",
    cast=(
        "SELECT seen::DATE AS day, max(id) FROM t GROUP BY ROLLUP (seen::DATE, seen) ORDER BY seen DESC NULLS LAST, 2",
        "2027-01-04,2",
    ),
    brackets=("SELECT id, 10 - (5 - id) AS net FROM t GROUP BY id, net ORDER BY 10 - 5 - id", "2,7"),
)
def test_order_by_does_not_take_a_similar_group_key_for_its_own(cluster, query, expected):
    visits = "(VALUES (1, TIMESTAMP '2027-01-04 08:00:00'), (2, TIMESTAMP '2027-01-04 15:00:00')) v(id, seen)"
    assert answer(cluster, f"WITH t AS (SELECT * FROM {visits}) {query} LIMIT 1") == [expected]


@cases(
    "items, expected",
    cast=("unnest([x::INT]) AS whole, unnest([x]) AS exact", ["3,2.7"]),
    brackets=("unnest([(n + 1) * 2]) AS one, unnest([n + 1 * 2]) AS other", ["12,7"]),
    tests=(
        "unnest([(n < 0 AND x < 0) IS NOT NULL]) AS one, unnest([n < 0 AND (x < 0) IS NOT NULL]) AS other",
        ["true,false"],
    ),
    subqueries=("unnest([n IN (SELECT 5)]) AS one, unnest([n IN (SELECT 6)]) AS other", ["true,false"]),
)
def test_two_unnests_that_differ_in_a_cast_or_in_brackets_give_their_own_values(cluster, items, expected):
    assert answer(cluster, f"SELECT {items} FROM (VALUES (2.7, 5)) v(x, n)") == expected


@cases(
    "items, expected",
    alias_of_a_cleaned_column=("upper(author) AS author, unnest(tags) AS tag", "ANN,1"),
    cast_without_an_alias=("score::INT, unnest(tags) + score AS sum", "3,3.7"),
)
def test_unnest_may_stand_beside_a_column_that_is_computed_from_its_namesake(cluster, items, expected):
    assert answer(cluster, f"{POSTS} SELECT {items} FROM posts") == [expected]


@cases(
    "query, expected",
    one_key_with_its_table=(
        "SELECT count(*) FROM posts GROUP BY posts.seen, seen::DATE HAVING seen::DATE > '2027-01-01'",
        ["1"],
    ),
    rollup=("SELECT count(*) FROM posts GROUP BY ROLLUP (seen::DATE, seen::TIME)", ["1", "1", "1"]),
    grouping=(
        "SELECT grouping(seen) + grouping(seen::DATE) FROM posts GROUP BY ROLLUP (seen::DATE, seen)",
        ["0", "1", "2"],
    ),
    qualify=(
        "SELECT count(*) OVER (PARTITION BY seen) FROM posts QUALIFY count(*) OVER (PARTITION BY seen::DATE) = 1",
        ["1"],
    ),
    two_subqueries=(
        """SELECT author IN (SELECT 'ann') AS is_staff, author IN (SELECT 'bob') AS is_banned, count(*)
        FROM posts GROUP BY 1, 2""",
        ["true,false,1"],
    ),
    subqueries_in_filters=(
        """SELECT count(*) FILTER (WHERE id IN (SELECT 1)) AS few,
        count(*) FILTER (WHERE id IN (SELECT id FROM visits)) AS many FROM visits""",
        ["1,3"],
    ),
    casts_inside_keys=(
        """SELECT TRY_CAST(s AS INT) IS NULL AS bad, s IS NULL AS missing, count(*)
        FROM (VALUES ('1'), ('x')) v(s) GROUP BY 1, 2""",
        ["false,false,1", "true,false,1"],
    ),
)
def test_different_keys_and_aggregates_are_not_refused_as_duplicates(cluster, query, expected):
    assert answer(cluster, f"{VISITS} {POSTS} {query}") == expected


def test_two_series_with_different_ends_are_different_tables(cluster):
    days = "(SELECT count(*) FROM generate_series(DATE '2027-{0}-01', DATE '2027-{0}-{1}', INTERVAL '1 day'))"
    query = f"SELECT {days.format('01', 31)} AS january, {days.format('02', 28)} AS february"
    assert answer(cluster, query) == ["31,28"]


def test_numbered_series_in_a_union_keep_their_own_rows(cluster):
    branch = "SELECT * FROM (SELECT value, row_number() OVER (ORDER BY value) AS place FROM generate_series({}, {}))"
    query = f"{branch.format(1, 2)} UNION ALL {branch.format(10, 11)}"
    assert answer(cluster, query) == ["1,1", "10,1", "11,2", "2,2"]


def test_a_scripts_table_is_not_taken_for_the_catalogs_table_of_that_name(tmp_path):
    newest = """WITH ranked AS (SELECT id, row_number() OVER (ORDER BY id DESC) AS place FROM orders)
        SELECT id FROM ranked WHERE place = 1"""
    catalog = table(tmp_path, "orders", ["id", "1", "2"]) + f"CREATE VIEW newest AS {newest};"
    script = table(tmp_path, "orders", ["id", "8", "9"]) + f"CREATE VIEW mine AS {newest};"
    with with_catalog(tmp_path, catalog) as cluster:
        assert answer(cluster, script + "SELECT * FROM newest UNION ALL SELECT * FROM mine") == ["2", "9"]


def test_if_not_exists_leaves_the_catalogs_table_in_force(tmp_path):
    with with_catalog(tmp_path, table(tmp_path, "rates", ["rate", "21"])) as cluster:
        for name in "rates", "public.rates":
            script = table(tmp_path, f"IF NOT EXISTS {name}", ["rate", "0"])
            assert answer(cluster, script + "SELECT rate FROM rates") == ["21"]


def test_a_path_in_the_catalog_means_one_file_for_every_client(tmp_path, monkeypatch):
    """It starts from the coordinator's folder, as a LOCATION in the catalog does."""
    (client := tmp_path / "client").mkdir()
    (tmp_path / "rates.csv").write_text("rate\n21\n")
    (client / "rates.csv").write_text("rate\n0\n")
    monkeypatch.chdir(tmp_path)
    with with_catalog(tmp_path, "CREATE VIEW rates AS SELECT max(rate) AS rate FROM 'rates.csv';") as cluster:
        assert answer(cluster, "SELECT rate FROM rates", cwd=client) == ["21"]
        both = "SELECT rate FROM rates UNION ALL SELECT max(rate) FROM 'rates.csv'"
        assert answer(cluster, both, cwd=client) == ["0", "21"]


def test_a_view_never_reads_a_table_that_has_been_replaced(cluster, tmp_path):
    """As in other engines, it reads the new one."""
    view = "CREATE OR REPLACE VIEW top AS SELECT max(id) AS id FROM base;"
    script = table(tmp_path, "base", ["id", "1"]) + view + table(tmp_path, "base", ["id", "2"], "OR REPLACE")
    assert answer(cluster, script + "FROM top") == ["2"]
    assert answer(cluster, script + view + "FROM top") == ["2"]
    assert answer(cluster, script + view + "CREATE OR REPLACE VIEW top AS SELECT id + 1 FROM top; FROM top") == ["3"]
    assert answer(cluster, script + "CREATE OR REPLACE VIEW base AS SELECT id + 5 AS id FROM base; FROM top") == ["7"]
    assert "reads itself" in refusal(cluster, script + "CREATE OR REPLACE VIEW base AS FROM top; FROM top")


def test_views_that_only_seem_to_read_each_other_are_answered(cluster):
    script = """CREATE VIEW a AS SELECT 1; CREATE VIEW b AS WITH a AS (SELECT 5) FROM a;
        CREATE OR REPLACE VIEW a AS WITH b AS (SELECT 7) FROM b; FROM a, b"""
    assert answer(cluster, script) == ["7,5"]


def test_a_script_does_not_change_what_the_catalogs_views_and_functions_mean(tmp_path):
    """The catalog's own replacements do."""
    rate = "CREATE OR REPLACE FUNCTION rate() RETURNS INT RETURN {0}; CREATE OR REPLACE VIEW base AS SELECT {0} AS n;"
    uses = "CREATE FUNCTION tax() RETURNS INT RETURN rate(); CREATE VIEW report AS SELECT n, rate() AS r FROM base;"
    with with_catalog(tmp_path, rate.format(1) + uses + rate.format(2)) as cluster:
        assert answer(cluster, rate.format(3) + "SELECT *, tax(), rate() FROM report, base") == ["2,2,3,2,3"]


ROWS = "STORED AS JSON LOCATION 'rows.json'; SELECT * FROM t"


@cases(
    "script, words",
    options_after_a_table=("SELECT n FROM './daily' WITH (version = 0)", "takes no options"),
    text_on_two_lines=("SELECT 'Leeds, '\n'York'", "write ||"),
    isnull=("SELECT boss ISNULL FROM staff WHERE id = 2", "write IS NULL"),
    generated_column=(
        f"CREATE EXTERNAL TABLE t (n BIGINT, twice BIGINT GENERATED ALWAYS AS (n * 2)) {ROWS}",
        "GENERATED",
    ),
    default=(f"CREATE EXTERNAL TABLE t (n BIGINT, m BIGINT DEFAULT 5) {ROWS}", "DEFAULT 5 is not supported"),
    collation=(f"CREATE EXTERNAL TABLE t (city VARCHAR COLLATE nocase) {ROWS} WHERE city = 'leeds'", "COLLATE"),
    constraint=(f"CREATE EXTERNAL TABLE t (n BIGINT, CHECK (n > 9)) {ROWS}", "nothing would check it"),
    schema_of_a_macro=(
        """CREATE OR REPLACE FUNCTION uk.vat(x INT) RETURNS INT RETURN x * 20 / 100;
        CREATE OR REPLACE FUNCTION de.vat(x INT) RETURNS INT RETURN x * 19 / 100;
        SELECT uk.vat(100) AS uk, de.vat(100) AS de""",
        "takes no schema",
    ),
    schema_of_a_call=(
        "CREATE FUNCTION vat(x INT) RETURNS INT RETURN x; SELECT de.vat(100)",
        "no function named de.vat",
    ),
    strict_function=(
        """CREATE FUNCTION f(x INT) RETURNS INT RETURNS NULL ON NULL INPUT RETURN coalesce(x, 5);
        SELECT f(NULL) IS NULL""",
        "STRICT",
    ),
    positional_join=("SELECT count(*) FROM unnest([1, 2, 3]) POSITIONAL JOIN range(3) b(y)", "POSITIONAL JOIN is not"),
    a_unit_without_interval=("SELECT hired + 1 month FROM staff", "INTERVAL '1 month'"),
    a_position_inside_a_call=("SELECT array_agg(pay ORDER BY 1) FROM staff", "takes no position"),
    types_in_an_alias=("SELECT * FROM (VALUES (1.5)) v (x INT)", "no types"),
    ordinality=("SELECT * FROM staff, LATERAL range(3) WITH ORDINALITY", "ORDINALITY"),
    into=("SELECT 1 UNION SELECT 2 INTO other", "INTO"),
    lock=("(SELECT id FROM staff FOR UPDATE)", "locks nothing"),
    settings=("SELECT id FROM staff SETTINGS join_use_nulls = 0", "SETTINGS"),
    filtered_unnest=("SELECT unnest([1, 2]) FILTER (WHERE false)", "not an aggregate"),
    named_argument=("SELECT log(100, base => 2)", "named arguments"),
    named_argument_of_another_spelling=("SELECT max_by(id, pay, n => 2) FROM staff", "max_by"),
    side_of_a_trim=("SELECT trim(LEADING 'xax', 'x')", "write ltrim"),
    any_join=("SELECT count(*) FROM staff ANY LEFT JOIN staff s USING (dept)", "ANY JOIN"),
    schema_of_a_path=('SELECT * FROM archive."rows.json"', "no table named"),
)
def test_what_is_parsed_and_not_obeyed_is_refused(cluster, tmp_path, script, words):
    for n in 1, 2:
        write_deltalake(tmp_path / "daily", pa.table({"n": [n]}), mode="overwrite")
    (tmp_path / "rows.json").write_text('{"n": 4, "city": "Leeds"}\n')
    assert words in refusal(cluster, STAFF + script, cwd=tmp_path)


def test_a_column_may_be_named_interval(cluster, tables):
    query = "SELECT {0} - 1 AS a, {0} + id AS b, {0} * 2 AS c, {0} FROM t WHERE {0} IN (11, 22) AND {0} IS NOT NULL"
    tables.check(cluster, query.format("interval"), reference=query.format('"interval"'))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, k FROM t UNION ALL SELECT k, w FROM u ORDER BY w, 1",
        "SELECT t.id, k FROM t UNION ALL SELECT k, o.w FROM u o ORDER BY o.w, t.id",
        "SELECT k, count(*) FROM t GROUP BY k UNION ALL SELECT k, count(*) FROM u GROUP BY k ORDER BY count(*), k",
        "SELECT id, k FROM t UNION SELECT id, w FROM u ORDER BY k DESC, (1)",
        "(SELECT id FROM t) ORDER BY v",
        'SELECT * FROM (SELECT -id AS "A", id AS b FROM t) ORDER BY ALL',
        "SELECT u.id AS id FROM t ORDER BY id + 0 DESC",
        "SELECT u.id FROM t ORDER BY id",
        "SELECT sum(v) FROM t GROUP BY id % 7 ORDER BY (sum(v) * 0.1)::INT::TEXT, 1",
        "SELECT v::TEXT FROM t ORDER BY v",
        "SELECT DISTINCT k, k * k AS square FROM t ORDER BY square - 3 * k, k",
        "SELECT DISTINCT ON (k) t.k, w FROM t FULL JOIN u USING (k) ORDER BY k NULLS LAST, w NULLS LAST",
        "SELECT DISTINCT ON (2) *, 1 AS one FROM u ORDER BY 2, 3",
        "SELECT DISTINCT ON (one, k) 1 AS one, k, -v AS v FROM t ORDER BY one, k, v + 0",
        "SELECT * FROM t RIGHT JOIN u USING (id) ORDER BY id % 4, id",
        "SELECT user, count(*) FROM t GROUP BY user ORDER BY user DESC",
        "SELECT -id AS id, unnest(l) AS item FROM t ORDER BY id, item",
        "SELECT t.k FROM t JOIN u ON t.id = u.id GROUP BY t.k ORDER BY k",
    ],
)
def test_sort_keys_mean_what_they_do_in_duckdb(cluster, tables, query):
    tables.check(cluster, query, ordered=True)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT t.u.id, u.id FROM t JOIN u ON t.u.k = u.w",
        "SELECT id, (SELECT count(*) FROM u o WHERE o.w = t.u.k) FROM t",
        "SELECT id, t.l[1], l[k % 2 + 1] FROM t FULL JOIN (SELECT id, 1 AS n FROM u) USING (id)",
        "SELECT *, u.id FROM t",
        "SELECT k, t.k, k::TEXT FROM t",
        "SELECT id, (SELECT sum(n) FROM u, LATERAL (SELECT k + w AS n) WHERE w < v) FROM t",
        "SELECT id, (SELECT count(*) FROM u t WHERE t.w < v) FROM t",
        "SELECT id, (SELECT count(*) FROM (SELECT w FROM u) WHERE w < v) FROM (SELECT id, v FROM t)",
        "SELECT id FROM t FULL JOIN u USING (id) WHERE EXISTS (SELECT 1 FROM (SELECT 22 AS n) WHERE n = id)",
        "SELECT t.k, u.k FROM t, u EXCEPT SELECT w, k FROM u",
        "SELECT t.k, u.k FROM t, u INTERSECT SELECT u.k, t.k FROM t, u",
        "SELECT id, k FROM t WHERE false UNION ALL (SELECT k, id FROM u EXCEPT SELECT k, id FROM t)",
        "SELECT DISTINCT t.k, u.k FROM t, u UNION ALL SELECT 0.5, 1 WHERE false",
        "SELECT id, k FROM t UNION ALL (WITH w AS (SELECT -id, k FROM u ORDER BY id LIMIT 2) FROM w)",
        "SELECT id, k FROM t UNION ALL SELECT 0, count(*) FROM u GROUP BY id HAVING id > 17",
        "SELECT id, k FROM t UNION ALL BY NAME SELECT DISTINCT k, w, id FROM u",
        "SELECT CAST(floor(x) AS INTEGER), count(*) FROM t GROUP BY ROLLUP (floor(x), floor(x)::INT)",
        "SELECT count(*), grouping(k::INT + x) FROM t GROUP BY CUBE (k + x, k::INT + x)",
        "SELECT -k AS k, count(*) FROM t GROUP BY ROLLUP (1)",
        "SELECT min((v > 3 AND k > 1) IS NOT NULL) AS a, min(v > 3 AND (k > 1) IS NOT NULL) AS b FROM t",
        "SELECT k + 1, count(*) FROM t GROUP BY ROLLUP (1)",
        "SELECT id, rank() OVER (ORDER BY id - (v - k)), rank() OVER (ORDER BY id - v - k) FROM t",
        "SELECT sum(v) FILTER (WHERE id - (v - k) > 0), sum(v) FILTER (WHERE id - v - k > 0) FROM t",
        "SELECT first(id ORDER BY v) AS a, first(id ORDER BY v::TEXT DESC) AS b, first(id ORDER BY v DESC) AS c FROM t",
        "SELECT v > ALL (SELECT w FROM u) AS a, v > ALL (SELECT k FROM u) AS b, count(*) FROM t GROUP BY 1, 2",
        "SELECT (SELECT max(w) FROM u WHERE u.k = t.k) AS most, count(*) FROM t GROUP BY ALL",
        "SELECT * REPLACE (-v AS v), unnest(l) FROM t",
        "SELECT (SELECT sum(a) FROM range(3) r(a)), (SELECT sum(a) FROM range(4) r(a))",
        """SELECT * FROM (WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r JOIN u ON n = w) FROM r) UNION ALL
        SELECT * FROM (WITH RECURSIVE r(n) AS (SELECT 4 UNION ALL SELECT n + 1 FROM r JOIN u ON n = w) FROM r)""",
        "WITH RECURSIVE u(id) AS ((SELECT 1::BIGINT UNION ALL SELECT id + 1 FROM u WHERE id < 4)) FROM u",
        "WITH RECURSIVE r AS (SELECT 1 AS a, 5 AS b UNION SELECT DISTINCT b, a FROM r) FROM r",
    ],
)
def test_colliding_names_mean_what_they_do_in_duckdb(cluster, tables, query):
    tables.check(cluster, query)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT v FROM (SELECT v, -v AS v FROM t)",
        "SELECT v, v_1 FROM (SELECT *, -v AS v FROM t)",
        "SELECT v, v_1 FROM (SELECT -v AS v, * FROM t)",
        "SELECT k FROM (SELECT u.k, * FROM t)",
        "SELECT k FROM (SELECT o.k, * FROM t FULL JOIN u o USING (k))",
        "SELECT k FROM (SELECT t.k, o.* FROM t JOIN u o USING (id) UNION ALL SELECT 7, 8, 9, 10)",
        "SELECT t.id FROM t JOIN (SELECT k, -w AS k FROM u) USING (k)",
    ],
)
def test_the_first_of_two_namesakes_keeps_the_name(cluster, tables, query):
    tables.check(cluster, query)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT *, -w AS w FROM u ORDER BY w",
        "SELECT w, -w AS w FROM u ORDER BY w + 0",
        "SELECT w, w FROM (SELECT w, -w AS w_1 FROM u) ORDER BY w_1",
        "SELECT k, sum(v) AS v FROM t GROUP BY k HAVING v > 50 AND min(v) > 0 ORDER BY k",
        "SELECT k, count(*) AS v FROM t GROUP BY k, v HAVING v > 15 ORDER BY k",
        "SELECT DISTINCT UPPER(user) FROM t ORDER BY upper(user)",
        "SELECT * FROM u, u o WHERE u.k = o.k EXCEPT SELECT * FROM u, u o WHERE u.w < o.w ORDER BY 1, 4",
        "SELECT t.k, o.* FROM (SELECT k, sum(w) FROM u GROUP BY k) o LEFT JOIN t USING (k) ORDER BY 2",
        "SELECT k, sum(v) AS v FROM t GROUP BY k UNION ALL SELECT 9, sum(v) FROM t ORDER BY sum(v), k",
        "SELECT unnest(l), v FROM t ORDER BY 2, 1",
        "SELECT DISTINCT ON (k) k, id FROM (FROM t ORDER BY v DESC) ORDER BY k",
        """SELECT id, last_value(id) OVER (PARTITION BY k RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
        FROM (FROM t ORDER BY v) ORDER BY id""",
    ],
)
def test_everyday_uses_of_names_and_orders_are_answered(cluster, tables, query):
    tables.check(cluster, query, ordered=True)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT k FROM (SELECT t.k, o.* FROM (SELECT k, sum(w) FROM u GROUP BY k) o LEFT JOIN t USING (k))",
        "FROM (SELECT k, max(id) FROM t GROUP BY k) NATURAL JOIN (SELECT k, MAX(id) FROM t WHERE id < 18 GROUP BY k)",
        "SELECT k, max(id) FROM t GROUP BY k UNION ALL BY NAME SELECT max(id), k FROM u GROUP BY k",
        """SELECT "sum(v)" FROM (SELECT k, sum(v) FROM t GROUP BY k)""",
        "FROM (SELECT *, sum(v) OVER (), 1, 1, 'a', 'A' FROM (SELECT v, sum(v) OVER () FROM t))",
        "SELECT k FROM (SELECT -w AS k, o.* FROM u, (SELECT k, unnest(l) FROM t) o)",
        "SELECT b FROM (SELECT unnest(u), v FROM t) x (a, b, c)",
        "SELECT id::INT, k + 1, (SELECT 1) FROM t UNION ALL BY NAME SELECT (k + 1), CAST(id AS INT), (SELECT 2) FROM u",
        "CREATE OR REPLACE VIEW pairs AS FROM t JOIN u ON t.id = u.id; SELECT k, w FROM pairs",
    ],
)
def test_columns_without_aliases_are_matched_as_in_duckdb(cluster, tables, query):
    tables.check(cluster, query)


@cases(
    "query",
    a_subquery="FROM (SELECT v, unnest(u) FROM t) WHERE id > 5",
    a_join="FROM (SELECT v % 11 AS w, unnest(u) AS z FROM t) JOIN u USING (k, w)",
    a_natural_join="SELECT count(*) FROM (SELECT v AS w, unnest(u) FROM t) NATURAL JOIN u",
    a_union="SELECT unnest(u) FROM t UNION BY NAME FROM u",
    a_view="CREATE OR REPLACE VIEW flat AS SELECT unnest(u), id FROM t; SELECT id FROM flat",
    items_of_a_list="WITH a AS (SELECT v, unnest([u, NULL]) AS e FROM t), b AS (SELECT v, unnest(e) FROM a) SELECT v, k FROM b",
    an_outer_namesake="SELECT id FROM t WHERE id IN (SELECT id FROM (SELECT unnest({'id': 1, 'n': 2})))",
    a_recursion="""WITH RECURSIVE r (s) AS (SELECT {'a': 1, 'b': 2}
        UNION ALL SELECT {'a': b, 'b': a + b} FROM (SELECT unnest(s) FROM r) WHERE a < 9) SELECT s.b FROM r""",
)
def test_the_fields_of_an_unnested_struct_are_columns(cluster, tables, query):
    tables.check(cluster, query)


def test_a_chain_of_views_that_unnest_is_not_planned_twice_at_each_level(cluster):
    views = [f"CREATE VIEW v{n + 1} AS SELECT unnest({{'a': a + 1}}) FROM v{n};" for n in range(30)]
    assert answer(cluster, f"CREATE VIEW v0 AS SELECT 0 AS a; {''.join(views)} SELECT a FROM v30") == ["30"]


@cases(
    "query, expected",
    its_alias=("SELECT n * 2 FROM generate_series(1, 3) n WHERE n > 1", ["4", "6"]),
    its_function=("SELECT range, value FROM range(1)", ["0,0"]),
    with_its_table=("SELECT n.n, n.range, n.value FROM range(1) n", ["0,0,0"]),
    before_an_outer_column=("SELECT (SELECT count(*) FROM range(5) n WHERE n > 2) FROM (SELECT 9 AS n)", ["2"]),
    after_a_column_beside_it=("SELECT n FROM range(1) n, (SELECT 9 AS n)", ["9"]),
)
def test_the_column_of_a_series_is_found_by_the_names_that_other_engines_give_it(cluster, query, expected):
    assert answer(cluster, query) == expected


@pytest.mark.parametrize("step", ["count(*) FROM r", "max(n) FROM r", "w FROM u LEFT JOIN r ON true"])
def test_a_recursion_that_starts_from_no_rows_runs_one_round(cluster, tables, step):
    tables.check(cluster, f"WITH RECURSIVE r (n) AS (SELECT id FROM t WHERE v < 0 UNION SELECT {step}) FROM r")


@pytest.mark.parametrize(
    "query",
    [
        'SELECT -v AS "V" FROM t ORDER BY v',
        'SELECT k, sum(v) AS "Total" FROM t GROUP BY k ORDER BY total',
        'SELECT -v AS "V", v AS other FROM t UNION ALL SELECT 1, 99 ORDER BY v',
    ],
)
def test_a_sort_key_without_quotes_means_an_alias_in_any_case(cluster, tables, query):
    tables.check(cluster, query, ordered=True)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, unnest(l) AS item FROM t ORDER BY v DESC, item",
        "SELECT id AS n, unnest(l) AS item FROM t ORDER BY id + item",
        "SELECT DISTINCT ON (k) id FROM t ORDER BY v DESC",
        "SELECT DISTINCT ON (k) -v AS v, id FROM t ORDER BY v LIMIT 3",
        "SELECT DISTINCT ON (k, user) id FROM (FROM t ORDER BY v) ORDER BY user, k",
        "SELECT k, id FROM u UNION ALL SELECT k, id FROM t ORDER BY ALL DESC",
        "FROM (SELECT id, k, k + 1 FROM u) named (a) ORDER BY k, a",
        "WITH named (a) AS (FROM u) SELECT a, w FROM named ORDER BY w",
    ],
)
def test_sort_keys_and_lists_of_names_that_duckdb_takes_are_answered(cluster, tables, query):
    tables.check(cluster, query, ordered=True)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM t WHERE EXISTS (FROM u WHERE u.id = t.id) AND NOT EXISTS (FROM u WHERE w = v)",
        "FROM u WHERE w > 3 UNION ALL FROM u WHERE w < 2 EXCEPT FROM u WHERE k = 2",
        "WITH a AS (FROM u WHERE w > 3) FROM a WHERE k IS DISTINCT FROM 2",
        "FROM u SELECT (w) WHERE w > 3",
        "SELECT NULL::TIMESTAMP WITH TIME ZONE IS NULL, count(*) FROM u",
    ],
)
def test_a_query_that_begins_with_from_may_have_other_clauses(cluster, tables, query):
    tables.check(cluster, query)


@cases(
    "query",
    an_alias="SELECT id AS from, k AS to FROM u",
    an_alias_in_a_view="CREATE VIEW trips AS SELECT id AS from FROM u; FROM trips WHERE trips.from > 17",
    a_field="FROM (SELECT {'union': 1} AS s) JOIN u ON s.union = 1 SELECT w",
    after_a_type="SELECT substring('2027-06-04'::TIMESTAMP WITH TIME ZONE::VARCHAR(30) FROM 1 FOR 4)",
)
def test_no_select_is_implied_where_no_query_begins(cluster, tables, query):
    tables.check(cluster, query)


def test_a_list_of_columns_may_begin_with_one_named_from(cluster, tmp_path):
    declaration = table(tmp_path, "trips (from INT, to INT)", ["from,to", "1,2"])
    assert answer(cluster, declaration + "SELECT t.from FROM trips t (from, to)") == ["1"]


@cases(
    "query",
    trim="SELECT trim(BOTH FROM s), trim(LEADING FROM s), trim(TRAILING FROM s) FROM (SELECT ' a ' AS s)",
    trim_without_a_side="SELECT trim(FROM ' ' || user), trim(BOTH FROM user, 'u') FROM t",
    a_rollup_among_sets="SELECT user, k, count(*) FROM t GROUP BY GROUPING SETS (user, ROLLUP (k))",
    a_cube_among_sets="SELECT user, k, v % 2, count(*) FROM t GROUP BY GROUPING SETS (CUBE (user, (k, v % 2)), ())",
)
def test_standard_forms_that_the_parser_lacks_are_answered(cluster, tables, query):
    tables.check(cluster, query)


@cases(
    "test",
    in_a_subquery="{value} IN (SELECT user FROM t WHERE id = 1)",
    before_any="{value} = ANY (['u1']) OR {value} > ALL (SELECT 'u1')",
    before_distinct="NOT {value} IS DISTINCT FROM 'u1' AND k = 1",
    between_and_and_or="k = 1 AND {value} IS NOT DISTINCT FROM 'u1' OR k = 2",
    as_a_pattern="'u1' LIKE {value}",
    as_a_bound="'u1' BETWEEN 'u0' AND {value}",
)
def test_an_arrow_takes_its_nearest_operands(cluster, tables, test):
    query = f"""SELECT id FROM (SELECT *, '{{{{"a": "' || user || '"}}}}' AS j FROM t) WHERE {test}"""
    tables.check(cluster, query.format(value="j ->> 'a'"), reference=query.format(value="user"))


@cases(
    "query",
    a_lateral_unnest="SELECT id, item FROM t CROSS JOIN LATERAL unnest(l) items (item)",
    a_left_lateral_unnest="SELECT id, item FROM t LEFT JOIN LATERAL unnest(l[1:k]) items (item) ON true",
    first_and_last="SELECT array_agg(nullif(v, 0) ORDER BY id)[1], list(v ORDER BY id DESC)[1] FROM t GROUP BY k",
    one_value_in_two_spellings="SELECT list(v ORDER BY v)[1], first(v ORDER BY v) FROM t",
    items_of_two_orders="SELECT list(v ORDER BY id)[2], list(v ORDER BY id), list(v ORDER BY -id)[3] FROM t GROUP BY k, k",
    a_list_of_subqueries="SELECT id FROM t WHERE id IN ((SELECT max(id) FROM t), (SELECT min(id) FROM u))",
    a_computed_subquery="SELECT id FROM t WHERE id NOT IN ((SELECT max(id) FROM t) - 1)",
    a_query_in_brackets="SELECT id FROM t WHERE id IN ((SELECT id FROM u) UNION (SELECT w FROM u))",
    totals_of_two_subqueries="SELECT count_if(v > ALL (SELECT w FROM u)), count_if(v > ALL (SELECT k FROM u)) FROM t",
)
def test_everyday_forms_with_lists_and_subqueries_are_answered(cluster, tables, query):
    tables.check(cluster, query)


def test_no_comment_is_run_and_none_hides_a_line(cluster):
    assert answer(cluster, "SELECT 100 /*! - 5 */ AS n /*!!! it's no SQL */ -- fine\r\n, '/*!' AS s") == ["100,/*!"]
    assert "carriage return" in refusal(cluster, "SELECT 100 -- less five\r- 5")


@cases(
    "query",
    dropped_by_using="SELECT * FROM (SELECT 2 AS k) z JOIN (SELECT k, * FROM u) x USING (k)",
    excluded="SELECT * EXCLUDE (k) FROM (SELECT k, * FROM u)",
    with_its_own_alias="SELECT * EXCLUDE (k) FROM (SELECT k AS k, u.* FROM u)",
    sorted_and_grouped="SELECT k, *, count(*) FROM u GROUP BY ALL ORDER BY k, 2 LIMIT 4",
    stars_that_overlap="SELECT u.*, * FROM (SELECT 1 AS one), u",
)
def test_a_column_that_a_later_star_shows_again_keeps_its_name(cluster, tables, query):
    tables.check(cluster, query)


def test_a_query_that_begins_with_from_can_be_described(cluster):
    assert answer(cluster, "DESCRIBE FROM range(3) WHERE value > 1")[0].startswith("value,Int64")


@cases(
    "value",
    a_scalar="last_value(nullif(k % 2, 0) IGNORE NULLS) OVER (ORDER BY k)",
    an_operand="last_value(k + nullif(k % 2, 0) IGNORE NULLS) OVER (ORDER BY k)",
    an_aggregate="lag(sum(v) FILTER (WHERE k <> 1) IGNORE NULLS) OVER (ORDER BY k)",
    one_that_could_obey="last_value(last(nullif(k % 2, 0) ORDER BY id) IGNORE NULLS) OVER (ORDER BY k)",
    one_that_is_respelled="last_value(any_value(nullif(k % 2, 0) ORDER BY id) IGNORE NULLS) OVER (ORDER BY k)",
)
def test_ignore_nulls_after_an_inner_call_belongs_to_the_window(cluster, tables, value):
    tables.check(cluster, f"SELECT k, {value} FROM t GROUP BY k")


def test_ignore_nulls_stays_with_a_call_inside_one_that_cannot_obey_it(cluster, tables):
    query = "SELECT abs(first_value(nullif(v, 0) ORDER BY id) IGNORE NULLS) FROM t"
    tables.check(cluster, query, reference="SELECT 7")


@cases(
    "inner",
    in_an_aggregate="SELECT k AS v FROM u GROUP BY k HAVING sum(w + {v}) > 22",
    in_a_filter="SELECT k AS v FROM u GROUP BY k HAVING count(*) FILTER (WHERE w > {v}) > 1",
    in_a_computed_key="SELECT k AS v FROM u GROUP BY k, w > {v}",
    in_a_subquery="SELECT w AS v FROM u ORDER BY (SELECT abs(w - {v})), id LIMIT 1",
)
def test_a_name_that_may_be_an_alias_or_an_outer_column_is_refused(cluster, tables, inner):
    query = f"SELECT id, (SELECT sum(v) FROM ({inner})) FROM t"
    assert "Ambiguous" in refusal(cluster, tables.declarations + query.format(v="v"))
    tables.check(cluster, query.format(v="t.v"))


def test_having_takes_neither_of_two_aggregates_with_one_alias(cluster, tables):
    query = "SELECT sum(v) AS n, max(v) AS n FROM t GROUP BY k HAVING n > 22"
    assert "Ambiguous" in refusal(cluster, tables.declarations + query)


def test_a_key_in_having_is_found_whatever_its_brackets(cluster, tables):
    query = "SELECT (k * 2) + 1 AS {} FROM t GROUP BY 1 HAVING k * 2 + 1 = 3"
    tables.check(cluster, query.format("k"), reference=query.format("odd"))


@cases(
    "query, words",
    from_before_select=("SELECT (FROM u SELECT max(w))", "Expected: )"),
    distinct_on_beside_unnest=(
        "SELECT DISTINCT ON (k) unnest(l) AS item FROM t ORDER BY item DESC",
        "move it to a subquery",
    ),
    an_item_in_a_computed_key=("SELECT unnest(l) AS item FROM t ORDER BY item + v", "use it in an outer query"),
    a_short_list_of_names=("SELECT a FROM t, LATERAL (SELECT unnest(u)) fields (a)", "only 1 names"),
    a_position_after_a_struct=("SELECT unnest(u), v FROM t GROUP BY u, 2", "add t.v to GROUP BY"),
    an_alias_in_grouping=("SELECT k AS a, grouping(a) FROM t GROUP BY ROLLUP (a)", "no column named a"),
    a_subquery_in_a_rollup=("SELECT count(*) FROM t GROUP BY ROLLUP ((SELECT max(w) FROM u))", "Expected: )"),
    distinct_on_a_subquery_of_groups=(
        """SELECT DISTINCT ON ((SELECT count(*) FROM u WHERE u.k = t.k)) k FROM t GROUP BY k
        ORDER BY (SELECT count(*) FROM u WHERE u.k = t.k), k""",
        "DISTINCT ON expressions must match",
    ),
    items_of_two_orders_in_a_rollup=(
        "SELECT list(v ORDER BY id)[2], list(v ORDER BY v)[2] FROM t GROUP BY ROLLUP (k)",
        "different orders",
    ),
    items_of_lists_that_differ_in_a_cast=(
        """SELECT list(1 ORDER BY id)[2] AS a, list(1::double ORDER BY id)[4] AS b,
        list(v ORDER BY v)[2] AS c FROM t""",
        "in an inner SELECT",
    ),
    a_subquery_beside_a_rollup=(
        "SELECT (SELECT count(*) FROM u WHERE u.k < t.k) AS n, v FROM t GROUP BY n, ROLLUP (v)",
        "in an inner SELECT",
    ),
    an_arrow_in_between=("""SELECT 'b' BETWEEN j ->> 'a' AND 'c' FROM (SELECT '{"a": "a"}' AS j)""", "found: ->>"),
    items_of_a_filtered_list_by_a_negated_key=(
        """SELECT list(v ORDER BY -id) FILTER (WHERE k > 1)[2] AS a,
        list(k ORDER BY -id)[2] AS b FROM t""",
        "different orders",
    ),
    an_arrow_before_is_true=(
        """SELECT j ->> 'a' = 'a' IS TRUE FROM (SELECT '{"a": "a"}' AS j)""",
        "does not take (Utf8, Boolean)",
    ),
    an_arrow_into_a_struct=("SELECT u ->> 'k' FROM t", "does not take (Struct"),
    sums_that_differ_in_the_cast_of_a_constant=("SELECT sum(1) AS a, sum(1::DOUBLE) AS b FROM t", "in an inner SELECT"),
    a_cast_of_an_arrow_that_is_a_key=(
        """SELECT (j -> 'w')::INT FROM (SELECT '{"w": 2}' AS j) GROUP BY j -> 'w'""",
        "must be in GROUP BY",
    ),
    a_struct_as_text=("SELECT CAST(u AS TEXT) FROM t", "Unsupported CAST from Struct"),
    deeply_nested_nots=(f"SELECT {'NOT (' * 24}k > 1{')' * 24} AS b FROM t", "nested too deeply"),
    a_series_through_a_star=("SELECT range FROM (SELECT * FROM range(2))", "did you mean value"),
)
def test_a_rarer_form_that_duckdb_takes_is_refused(cluster, tables, query, words):
    """A few are found only when their stage is planned."""
    is_late = words in ("different orders", "Unsupported CAST from Struct")
    assert words in cluster.run(tables.declarations + query, code=1 if is_late else 2).stderr.split("-->")[0]


@cases(
    "query",
    a_key_by_position="SELECT k % 2 AS k, count(*) FROM t GROUP BY 1 HAVING k > 0",
    another_column="SELECT k AS v, count(*) FROM t GROUP BY k HAVING v > 1",
    beside_an_aggregate="SELECT k + 1 AS k FROM t GROUP BY ALL HAVING k > 1 AND sum(k) < 12",
    a_rollup="SELECT k % 2 AS k, count(*) FROM t GROUP BY ROLLUP (1) HAVING k IS NULL",
    a_total="SELECT sum(v) AS v FROM t GROUP BY v % 5 HAVING v > 40",
    the_input_is_a_key="SELECT k + 1 AS k FROM t GROUP BY k HAVING k > 2",
    the_input_is_in_a_star="SELECT k + 1 AS k, * FROM (SELECT k FROM t) GROUP BY 2 HAVING k > 2",
)
def test_a_name_in_having_means_an_alias_unless_the_input_is_a_key(cluster, tables, query):
    tables.check(cluster, query)


def test_a_key_that_is_repeated_in_having_reads_the_input(cluster, tables):
    query = "SELECT k + 1 AS {} FROM t GROUP BY k + 1 HAVING k + 1 > 2"
    tables.check(cluster, query.format("k"), reference=query.format("n"))


def test_group_by_all_takes_no_constant_from_a_star(cluster, tables):
    tables.check(cluster, "SELECT * REPLACE (1 AS k), count(*) FROM (SELECT k FROM t WHERE id < 0) GROUP BY ALL")


def test_group_by_all_does_not_depend_on_where_the_aggregate_or_a_star_stands(cluster, tables):
    tables.check(cluster, "SELECT 'none' FROM t WHERE id < 0 GROUP BY ALL ORDER BY count(*)")
    for items in ["*, count(*)", "k"]:
        query = f"SELECT {items}, rank() OVER (ORDER BY k) FROM (SELECT k FROM t) GROUP BY "
        tables.check(cluster, query + "ALL", reference=query + "k")


def test_order_by_all_sees_the_column_of_an_unnest(cluster, tables):
    tables.check(cluster, "SELECT * FROM unnest([3, 1, 2]) ORDER BY ALL", ordered=True)


@cases(
    "query, words",
    fields_of_an_outer_row=("FROM t, LATERAL (SELECT unnest(u))", "unnested struct"),
    fields_before_a_position=(
        "SELECT unnest({'k': k, 'v': sum(v)}), k FROM t GROUP BY k ORDER BY 2",
        "unnested struct",
    ),
    fields_of_a_subquery=(
        "FROM (SELECT unnest((SELECT {'a': r, 'b': r} FROM (SELECT random() AS r))))",
        "unnested struct",
    ),
    fields_of_fields=("SELECT unnest({'inner': u}, recursive := true) FROM t", "exactly one argument"),
    numbered_names=("FROM (SELECT t.k, o.k FROM t, u o) NATURAL JOIN (SELECT k, w AS k FROM u)", "in one sign"),
    nothing_shared=("FROM (SELECT v FROM t) NATURAL JOIN u", "share no column"),
    case_in_a_join=("""FROM (SELECT id AS "Id", k FROM t) NATURAL JOIN u""", "differ in case"),
    case_in_a_union=("""SELECT id AS "Id" FROM t UNION BY NAME FROM u""", "differ in case"),
    text_as_a_key=("SELECT id FROM t ORDER BY 'v' DESC", "constant text"),
    text_after_a_union=("SELECT id FROM t UNION SELECT 1 ORDER BY 'id'", "constant text"),
    two_windows=("SELECT sum(v) OVER w FROM t WINDOW w AS (ORDER BY v), w AS ()", "two windows"),
    two_partitions=("SELECT sum(v) OVER (w PARTITION BY id) FROM t WINDOW w AS (PARTITION BY k)", "cannot be changed"),
    two_with_queries=("WITH a AS (FROM t), a AS (FROM u) FROM a", "two queries named a"),
)
def test_a_name_that_would_miss_what_it_is_meant_for_is_refused(cluster, tables, query, words):
    """Other engines find a match there or refuse it. None goes on without one."""
    assert words in refusal(cluster, tables.declarations + query)


def test_a_sort_key_that_is_spelled_as_a_quoted_alias_means_it(cluster, tables):
    tables.check(cluster, 'SELECT -v AS "V" FROM t ORDER BY V', ordered=True)


@cases(
    "column, test",
    a_number=("1", "orders.customer = customer.id"),
    a_struct_without_the_field=("{'n': 1}", "customer.n = customer.id"),
    a_struct_with_the_field=("{'id': 5}", "customer.id = id + 4"),
    further_in=("1", "EXISTS (SELECT 1 FROM range(3) WHERE value = customer AND value = customer.id)"),
)
def test_a_subquerys_column_does_not_hide_an_outer_table_of_its_name(cluster, column, test):
    """`customer.id` is a field of the nearer column only if that has such a field."""
    query = f"SELECT id FROM (VALUES (1), (2)) customer (id) WHERE EXISTS (SELECT 1 FROM (SELECT {column} AS customer) orders WHERE {test})"
    assert answer(cluster, query) == ["1"]


@pytest.mark.parametrize("names", ["k", "o.k", "a.k, w", "a.k, o.k"])
def test_exclude_drops_a_name_from_both_joined_tables_or_from_one(cluster, tables, names):
    tables.check(cluster, f"SELECT * EXCLUDE ({names}) FROM (SELECT k, v FROM t) a JOIN u o ON a.k = o.k + 1")


@pytest.mark.parametrize(
    "keys",
    ["ROLLUP (k, k, user)", "CUBE (k, user, k)", "ROLLUP ((k, user), v)", "CUBE ((k, user), k)", "k, user, ()"],
)
def test_a_rollup_may_repeat_a_key_or_join_two(cluster, tables, keys):
    tables.check(cluster, f"SELECT k, user, grouping(k), count(*) FROM t GROUP BY {keys}")


@pytest.mark.parametrize("sets", ["ROLLUP", "CUBE", "GROUPING SETS"])
def test_a_key_of_a_rollup_may_begin_with_a_bracket(cluster, tables, sets):
    tables.check(
        cluster, f"SELECT (k + 1) * 2, user, count(*) FROM t GROUP BY {sets} ((k + 1) * 2, (user, k), (v)::TEXT)"
    )


def test_group_by_all_takes_no_window_and_sees_an_aggregate_in_having(cluster, tables):
    assert answer(cluster, "SELECT 'none' FROM range(0) GROUP BY ALL HAVING count(*) = 0") == ["none"]
    query = "SELECT k, sum(v), rank() OVER (ORDER BY k) FROM t GROUP BY "
    tables.check(cluster, query + "ALL", reference=query + "k")


@pytest.mark.parametrize("items", ["a.k, b.k", "b.k, a.k", "a.*, b.*"])
@pytest.mark.parametrize("kind", ["LEFT", "RIGHT", "FULL"])
def test_a_using_key_that_is_selected_from_both_sides_sorts_as_in_duckdb(cluster, tables, items, kind):
    sides = f"(VALUES (7), (2), (0)) a (k) {kind} JOIN (VALUES (3), (2), (1)) b (k)"
    tables.check(cluster, f"SELECT {items} FROM {sides} USING (k) ORDER BY k", ordered=True)


@cases(
    "query, expected",
    nested=("WITH a AS (SELECT 1 AS n) FROM (WITH a AS (SELECT n + 1 AS n FROM a) FROM a), a", ["2,1"]),
    capitals=("""WITH RECURSIVE "R"(n) AS (SELECT 1 UNION SELECT n + 1 FROM "R" WHERE n < 2) FROM "R" """, ["1", "2"]),
    a_dot=("""WITH "public.edges" AS (SELECT 9 AS src) SELECT src FROM public.edges""", ["1", "2"]),
)
def test_a_with_query_may_have_any_name(cluster, query, expected):
    assert answer(cluster, EDGES + query) == expected


def test_keys_and_defaults_that_change_no_answer_are_accepted(cluster, tmp_path):
    """Nothing relies on a key, so rows that break one are all read. A line of CSV has no use for a default."""
    (tmp_path / "rows.csv").write_text("id,n\n1,4\n1,\n")
    script = """CREATE EXTERNAL TABLE t (id INT PRIMARY KEY, n INT DEFAULT 5 REFERENCES u (id), UNIQUE (id, n))
        STORED AS CSV LOCATION 'rows.csv' {}; SELECT DISTINCT id, n FROM t"""
    assert answer(cluster, script.format(""), cwd=tmp_path) == ["1,", "1,4"]
    assert "DEFAULT 5" in refusal(cluster, script.format("OPTIONS ('truncated_rows' 'true')"), cwd=tmp_path)


def test_except_compares_both_of_two_namesakes(cluster):
    pairs, rows = EDGES + "SELECT * FROM edges a, edges b", ["1,10,1,10", "1,10,2,20", "2,20,1,10", "2,20,2,20"]
    assert answer(cluster, pairs + " EXCEPT SELECT 1, 2, 3, 4") == rows
    assert answer(cluster, pairs + " EXCEPT SELECT 1, 10, 1, 10") == rows[1:]


def test_a_position_never_counts_an_unnested_struct_as_one_column(cluster, tables):
    for keys in ["2, 3", "3", "ALL"]:
        tables.check(cluster, f"SELECT unnest({{'a': k, 'b': user}}), v FROM t ORDER BY {keys}", ordered=True)
    query = "SELECT unnest(l) AS item, count(*) FROM t WHERE id < 2 GROUP BY 1 ORDER BY 2 DESC LIMIT 1"
    assert answer(cluster, tables.declarations + query) == ["1,2"]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT {count} AS n, count(*) FROM t GROUP BY 1 ORDER BY count(*) DESC, n",
        "SELECT {count} AS n, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC, 1",
        "SELECT id % 7 AS day, {count} + 1 AS n FROM t WHERE k > 1 GROUP BY ALL ORDER BY count(*) + 1, n DESC, day",
        "SELECT k, unnest([{count}]), unnest([count(*)]) FROM t GROUP BY k ORDER BY k",
        "SELECT k, count(*) OVER (PARTITION BY {count}), count(*) OVER (PARTITION BY count(*)) FROM t GROUP BY k ORDER BY k",
        "SELECT k, (SELECT k FROM u WHERE u.id = t.k + 15) AS other FROM t GROUP BY ALL ORDER BY k",
    ],
)
def test_a_subquery_is_not_taken_for_what_has_the_name_of_its_column(cluster, tables, query):
    count = "(SELECT count(*) FROM u WHERE u.k = t.k AND u.id < 22)"
    tables.check(cluster, query.format(count=count), ordered=True)


@pytest.mark.parametrize("key", ["(SELECT NULL)", "(SELECT max(w) FROM u)"])
def test_a_constant_subquery_is_no_order_although_it_is_told_apart_from_others(cluster, tables, key):
    query = f"SELECT id, row_number() OVER (PARTITION BY {key} {{}}) FROM (FROM t ORDER BY v)"
    tables.check(cluster, query.format("ORDER BY (SELECT NULL)"), reference=query.format("ORDER BY v"))


def test_a_key_in_another_case_does_not_garble_a_columns_name(cluster, tables):
    query = "SELECT k, COUNT(*) FROM t GROUP BY k ORDER BY count(*)"
    assert cluster.run(tables.declarations + query).rows.column_names[1].lower() == "count(*)"


def test_the_names_that_planning_adds_are_not_shown(cluster, tables):
    query = """SELECT u.id, sum(v), x::INT, x::TEXT FROM (FROM t) WHERE EXISTS (SELECT 1 FROM (FROM u) WHERE w = v) GROUP BY 1, 3, 4"""
    names = cluster.run(tables.declarations + query).rows.column_names
    assert names[:2] == ["id", "sum(v)"] and "__" not in "".join(names)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT k, array_agg(id), string_agg(user, ''), first(id), last(id), sum(id) FROM (FROM t ORDER BY v DESC) GROUP BY k",
        "WITH s AS (SELECT id FROM t ORDER BY x + v, id LIMIT 9) SELECT array_agg(-id) FROM (SELECT * FROM s WHERE id > 2)",
        "SELECT array_agg(id), array_agg(id ORDER BY id) FROM (SELECT id FROM t ORDER BY v) s",
        "SELECT id, row_number() OVER (), lag(id) OVER (), rank() OVER (), count(*) OVER () FROM (FROM t ORDER BY v)",
        "SELECT id, sum(id) OVER (ROWS UNBOUNDED PRECEDING) FROM (SELECT id FROM t ORDER BY v)",
        "SELECT DISTINCT ON (k) k, id FROM (FROM t ORDER BY v)",
        "SELECT id, count(*) OVER () FROM (FROM t ORDER BY v DESC) LIMIT 3",
        "SELECT id, row_number() OVER () FROM (FROM t ORDER BY v DESC) LIMIT 3",
        "SELECT k, list(id) FROM (FROM t ORDER BY v) GROUP BY ROLLUP (k)",
        "SELECT id, first_value(id) OVER (PARTITION BY k), sum(id) OVER (PARTITION BY k) FROM (FROM t ORDER BY v)",
        "SELECT k, list(id), grouping(k) FROM (FROM t ORDER BY v) GROUP BY CUBE (k)",
        "SELECT k, any_value(nullif(id, 13)) FROM (FROM t ORDER BY v DESC) GROUP BY k",
        "SELECT id, any_value(id) FILTER (WHERE id < 13) OVER (PARTITION BY k) FROM (FROM t ORDER BY v DESC)",
        "SELECT id, any_value(nullif(id, 0)) OVER (PARTITION BY k ORDER BY v) FROM t",
        "SELECT id, sum(id) OVER (ORDER BY (SELECT NULL) ROWS UNBOUNDED PRECEDING) FROM (FROM t ORDER BY v)",
        "SELECT id, first_value(id) OVER (ORDER BY 1), last_value(id) OVER (ORDER BY 1) FROM (FROM t ORDER BY v DESC)",
    ],
)
def test_what_depends_on_the_order_of_its_rows_gets_that_of_a_sorted_subquery(cluster, tables, query):
    tables.check(cluster, query, task_bytes=1000)


PLACES = "unnest(range(CASE WHEN id % 5 = 1 THEN 1500 ELSE 9 END))"
LONG_LISTS = f"(SELECT id, v, place, place * 7 % 1501 AS item FROM (SELECT id, v, {PLACES} AS place FROM {{}}))"


@pytest.mark.parametrize("options", [{}, {"partitions": 7}], ids=["measured", "forced"])
@cases(
    "rows, keys, written, meant",
    one_list=("unnest(range(5000)) items (item)", "", "", "item"),
    series=("range(5000) items (item)", "", "", "item"),
    each_row=(LONG_LISTS.format("t"), "PARTITION BY id", "", "place"),
    constant_order=(LONG_LISTS.format("t"), "PARTITION BY id", "ORDER BY (SELECT NULL)", "place"),
    sorted_rows=(LONG_LISTS.format("(FROM t ORDER BY v)"), "", "", "v, place"),
)
def test_the_items_of_a_list_are_numbered_in_their_order_however_many_they_are(
    cluster, tables, rows, keys, written, meant, options
):
    """The reference names the order, since DuckDB too may lose it."""
    query = f"SELECT *, row_number() OVER w, lead(item) OVER w FROM {rows} WINDOW w AS ({keys} {{}})"
    reference = query.format(f"ORDER BY {meant}")
    assert splits(tables.check(cluster, query.format(written), reference=reference, task_bytes=4000, **options))


def test_the_items_of_a_list_are_numbered_in_their_order_by_tiny_tasks(cluster, tables):
    query = "SELECT item, row_number() OVER () FROM unnest(range(5000)) items (item)"
    tables.check(cluster, query, task_bytes=500)


@pytest.mark.parametrize("rows", ["t", "(FROM t ORDER BY v)"])
@pytest.mark.parametrize("calls", ["last(item)", "first(item), count(DISTINCT item)", "list(item)[3], median(item)"])
def test_an_aggregate_takes_the_items_of_a_list_in_their_order(cluster, tables, calls, rows):
    tables.check(cluster, f"SELECT id, {calls} FROM {LONG_LISTS.format(rows)} GROUP BY id", task_bytes=4000)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM GENERATE_SERIES(1, 3)",
        "SELECT a, b FROM RANGE(3) x (a), LATERAL Range(2) y (b)",
        "SELECT first(generate_series), median(generate_series) FROM GENERATE_SERIES(9, 1, -2)",
    ],
)
def test_a_series_may_be_written_in_capitals(cluster, tables, query):
    tables.check(cluster, query)


ITEMS = [
    "(SELECT unnest([3, 9, 1, 2]) AS item)",
    "(VALUES (3), (9), (1), (2)) items (item)",
    "range(4, 0, -1) items (item)",
    "(SELECT unnest(list) AS item FROM (FROM (VALUES (2, [3, 9]), (1, [8, 1, 2])) lists (id, list) ORDER BY id))",
    "(VALUES (3), (9), (1), (2)) items (item), (SELECT 2 AS factor)",
    "(WITH RECURSIVE down (item) AS (SELECT 4 UNION ALL SELECT item - 1 FROM down WHERE item > 1) FROM down)",
]


@pytest.mark.parametrize("rows", ITEMS)
@pytest.mark.parametrize(
    "calls",
    [
        "first(item), list(item), last(item), median(item), count(DISTINCT item)",
        "first(item), list(item), list(item ORDER BY item DESC)[2]",
        "list(item)[1], list(item)[2], list(item ORDER BY item DESC)[2]",
        "item, row_number() OVER (), lag(item) OVER (), rank() OVER (ORDER BY item)",
    ],
)
def test_items_keep_their_order_beside_a_call_that_sorts_them(cluster, tables, calls, rows):
    tables.check(cluster, f"SELECT {calls} FROM {rows}")


def test_the_last_of_sorted_values_is_the_last_of_its_tie(cluster, tables):
    tables.check(cluster, f"SELECT last(item) FROM (FROM {ITEMS[1]} ORDER BY item % 2)")


@pytest.mark.parametrize("task_bytes", [200, 1_000_000])
@cases(
    "rows",
    a_table="(FROM t ORDER BY k)",
    a_join="(FROM t ORDER BY k) JOIN (VALUES (0), (1)) kinds (k) USING (k)",
    a_union="((SELECT id, k, v FROM t ORDER BY k) UNION ALL (SELECT id, k, w FROM u ORDER BY k))",
)
def test_the_calls_of_one_select_take_tied_rows_in_one_order(cluster, tables, rows, task_bytes):
    calls = "first(id) AS first, last(id) AS last, list(id) AS ids, list(id + 1) AS next, median(v)"
    query = f"{tables.declarations} SELECT {calls} FROM {rows} GROUP BY k"
    for row in cluster.query(query, options={"task_bytes": task_bytes}).rows.to_pylist():
        assert [row["first"], row["last"]] == [row["ids"][0], row["ids"][-1]]
        assert row["next"] == [id + 1 for id in row["ids"]]


@cases(
    "query",
    a_stored_query="""WITH kept AS MATERIALIZED (FROM t ORDER BY v)
        SELECT list(id), median(x) FROM kept WHERE id <= (SELECT max(id) FROM kept)""",
    a_partition="SELECT id, row_number() OVER (PARTITION BY k), rank() OVER (ORDER BY x) FROM (FROM t ORDER BY v)",
)
def test_an_order_without_ties_holds_beside_a_call_that_sorts_the_rows(cluster, tables, query):
    reference = query.replace("list(id)", "list(id ORDER BY v)").replace("BY k)", "BY k ORDER BY v)")
    tables.check(cluster, query, reference=reference)


def test_many_items_keep_their_order_beside_a_window_that_sorts_them(cluster, tables):
    rows = "(SELECT place, place * 7 % 5003 AS item FROM unnest(range(5000)) items (place))"
    query = f"SELECT item, row_number() OVER ({{}}), rank() OVER (ORDER BY item) FROM {rows}"
    tables.check(cluster, query.format(""), reference=query.format("ORDER BY place"), task_bytes=4000)


def test_the_items_of_sorted_rows_come_in_their_order_however_many_they_are(cluster, tables):
    query = f"FROM (SELECT v, {PLACES} AS place FROM t) ORDER BY v"
    tables.check(cluster, query, reference=query + ", place", ordered=True, task_bytes=4000)


SORTED = "(FROM t ORDER BY v DESC) s"


@cases(
    "query, reference",
    join=(
        f"SELECT s.id, w FROM {SORTED} JOIN u ON u.id = s.k + 15",
        "SELECT t.id, w FROM t JOIN u ON u.id = t.k + 15 ORDER BY v DESC",
    ),
    right_side=(
        f"SELECT s.id FROM u JOIN {SORTED} ON u.id = s.k + 15 LIMIT 3",
        "SELECT id FROM t ORDER BY v DESC LIMIT 3",
    ),
    gathered=(
        f"SELECT w, list(s.id) FROM u JOIN {SORTED} USING (k) GROUP BY w ORDER BY w",
        "SELECT w, list(t.id ORDER BY v DESC) FROM u JOIN t USING (k) GROUP BY w ORDER BY w",
    ),
    lateral=(
        "SELECT id, list(w) FROM t, LATERAL (SELECT w FROM u WHERE u.k = t.k ORDER BY w DESC) GROUP BY id ORDER BY id",
        "SELECT t.id, list(w ORDER BY w DESC) FROM t JOIN u USING (k) GROUP BY 1 ORDER BY 1",
    ),
    filtered=(
        f"SELECT id FROM {SORTED} WHERE k IN (SELECT k FROM u) LIMIT 4",
        "SELECT id FROM t WHERE k > 1 ORDER BY v DESC LIMIT 4",
    ),
    a_total_below=("(SELECT k, sum(v) FROM t GROUP BY k ORDER BY 2) UNION ALL SELECT NULL, sum(v) FROM t", None),
    three_branches=("SELECT 0.1 UNION ALL SELECT 0.2 UNION ALL (SELECT id::DECIMAL(20, 2) FROM t ORDER BY v)", None),
    united=("SELECT list(id) FROM ((SELECT id FROM t ORDER BY v) UNION ALL (SELECT id FROM u ORDER BY w DESC))", None),
    unnest=(f"SELECT id, unnest(l) FROM {SORTED} LIMIT 5", None),
    but_not_a_window_with_keys=(f"SELECT id, rank() OVER (ORDER BY id) FROM {SORTED} LIMIT 3", None),
    a_sorted_list=(
        "SELECT id, list(e) FROM t, LATERAL (FROM unnest(l) a(e) ORDER BY e DESC) GROUP BY id ORDER BY id",
        "SELECT id, [id + 1, id] FROM t ORDER BY id",
    ),
    a_constant_order=(
        f"SELECT id, row_number() OVER (ORDER BY (SELECT NULL)), lag(id) OVER (ORDER BY 1) FROM {SORTED} ORDER BY id",
        None,
    ),
)
def test_a_subquerys_order_holds_through_a_join_a_union_all_or_an_unnest(cluster, tables, query, reference):
    tables.check(cluster, query, reference=reference, ordered=True, task_bytes=1000, broadcast_limit=0)


def test_a_sorted_with_query_keeps_its_order_in_each_of_two_uses(cluster, tmp_path):
    """It does so if it is used once, and a second use must not change the first."""
    tables = Tables(tmp_path).add(
        "t", "SELECT i AS id, i % 3 AS k, i * 7919 % 5003 AS v FROM range(5000) r(i)", rows_per_file=500
    )
    top = "WITH top AS (SELECT id, k FROM t ORDER BY v LIMIT 4000)"
    tables.check(
        cluster, f"{top} SELECT k, array_agg(id), (SELECT count(*) FROM top) FROM top GROUP BY k", task_bytes=4000
    )
    ranked = "WITH top AS (SELECT k, row_number() OVER (ORDER BY id) AS r FROM t ORDER BY v)"
    tables.check(
        cluster, f"{ranked} SELECT k, array_agg(r), (SELECT count(*) FROM top) FROM top GROUP BY k", task_bytes=4000
    )
    tables.check(cluster, f"{ranked} SELECT r, (SELECT count(*) FROM top) FROM top LIMIT 3", task_bytes=4000)
    tables.check(
        cluster, f"{ranked} SELECT r, row_number() OVER (), (SELECT count(*) FROM top) FROM top", task_bytes=4000
    )


@pytest.mark.parametrize(
    "value",
    [
        " * ".join(["coalesce(k * 0.5, 0.0)"] * 3),
        " * ".join(["CASE WHEN id = 0 THEN 0.0 ELSE k * 10000000 * 0.5 END"] * 2),
        "list_contains([0.5], k * 0.5)",
    ],
    ids=["coalesce", "case", "list"],
)
def test_half_of_an_integer_can_be_used_wherever_a_double_can(cluster, tables, value):
    tables.check(cluster, f"SELECT id, {value} FROM t")
