"""A name means one thing or is an error, and a clause is obeyed or refused."""

import pyarrow as pa
import pytest
from answers import Tables, splits
from answers.cases import each_case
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


@each_case("query, expected")
def test_a_union_matches_columns_by_position(cluster, query, expected):
    """That holds whatever a branch ends in, and whichever branches the optimizer removes."""
    assert answer(cluster, EDGES + query) == expected


@each_case("query, expected")
def test_tables_of_one_name_in_two_schemas_are_told_apart(cluster, tmp_path, query, expected):
    script = table(tmp_path, "orders", ["id,total", "1,10", "2,20"])
    script += table(tmp_path, "archive.orders", ["id,total", "2,99", "3,30"])
    assert answer(cluster, script + query) == expected


def test_a_table_with_a_schema_can_be_joined_with_using(cluster, tmp_path):
    script = table(tmp_path, "sales.orders", ["id,total", "1,10"]) + table(tmp_path, "notes", ["id,note", "1,late"])
    assert answer(cluster, script + "SELECT * FROM sales.orders JOIN notes USING (id)") == ["1,10,late"]


@each_case("query, words")
def test_a_name_without_one_meaning_is_refused(cluster, query, words):
    """In particular it is never read from the outer row instead."""
    assert words in refusal(cluster, STAFF + EDGES + query)


@each_case("query, expected")
def test_a_subquery_is_sorted_by_its_own_column(cluster, query, expected):
    """Both of its tables and the outer query have the name too, but in ORDER BY the output comes first."""
    assert answer(cluster, STAFF + query) == expected


@each_case("query, expected")
def test_a_selected_field_or_outer_column_keeps_its_name(cluster, tmp_path, query, expected):
    """Otherwise a later use of the name would pass it by, and read the outer row."""
    (tmp_path / "mail.json").write_text('{"sender": {"id": 3}}\n')
    assert answer(cluster, STAFF + query, cwd=tmp_path) == expected


@each_case("query, expected")
def test_a_later_branch_of_a_union_does_not_see_the_names_of_the_first(cluster, query, expected):
    """It gives the rows that it gives on its own."""
    assert answer(cluster, STAFF + query) == expected


def test_a_union_under_with_recursive_that_does_not_recur_keeps_its_clauses(cluster):
    query = """WITH RECURSIVE best AS (SELECT id, pay FROM staff WHERE dept = 10 UNION ALL
        SELECT id, pay FROM staff WHERE dept = 20 ORDER BY pay DESC LIMIT 1) SELECT id FROM best"""
    assert answer(cluster, STAFF + query) == ["1"]


@each_case("query")
def test_the_clauses_of_a_recursive_union_are_refused_and_not_dropped(cluster, query):
    assert "is recursive, so it takes no" in refusal(cluster, STAFF + query)


@cases("condition", within="boss IN (SELECT id FROM team)", exists="EXISTS (SELECT 1 FROM team WHERE team.id = boss)")
def test_a_recursion_inside_a_subquery_is_clearly_refused(cluster, condition):
    query = f"WITH RECURSIVE team AS (SELECT 3 AS id UNION SELECT id FROM staff WHERE {condition}) FROM team"
    assert "cannot read itself inside a subquery" in refusal(cluster, STAFF + query)
    query = f"WITH RECURSIVE r AS (SELECT 3 AS id UNION (WITH team AS (FROM r) SELECT id FROM staff WHERE {condition})) FROM r"
    assert "cannot read itself inside a subquery" in refusal(cluster, STAFF + query)


@each_case("query, expected")
def test_distinct_on_reads_its_keys_as_order_by_does(cluster, query, expected):
    assert answer(cluster, STAFF + query) == expected


@each_case("condition")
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


@each_case("query, expected")
def test_a_sort_key_that_uses_an_alias_is_not_taken_apart(cluster, query, expected):
    assert answer(cluster, STAFF + query) == expected


def test_a_position_in_brackets_is_a_position(cluster):
    assert answer(cluster, "SELECT x FROM (VALUES (1), (2)) v(x) ORDER BY (1) DESC LIMIT 1") == ["2"]


def test_a_star_may_show_a_full_joins_key_beside_its_namesake(cluster):
    query = """SELECT * FROM (VALUES (1, 10)) a (k, x) FULL JOIN (VALUES (1, 20)) b (k, y) USING (k)
        JOIN (VALUES (7, 10)) c (k, z) ON c.z = a.x"""
    assert answer(cluster, query) == ["1,10,20,7,10"]


@each_case("query, expected")
def test_order_by_does_not_take_a_similar_group_key_for_its_own(cluster, query, expected):
    visits = "(VALUES (1, TIMESTAMP '2027-01-04 08:00:00'), (2, TIMESTAMP '2027-01-04 15:00:00')) v(id, seen)"
    assert answer(cluster, f"WITH t AS (SELECT * FROM {visits}) {query} LIMIT 1") == [expected]


@each_case("items, expected")
def test_two_unnests_that_differ_in_a_cast_or_in_brackets_give_their_own_values(cluster, items, expected):
    assert answer(cluster, f"SELECT {items} FROM (VALUES (2.7, 5)) v(x, n)") == expected


@each_case("items, expected")
def test_unnest_may_stand_beside_a_column_that_is_computed_from_its_namesake(cluster, items, expected):
    assert answer(cluster, f"{POSTS} SELECT {items} FROM posts") == [expected]


@each_case("query, expected")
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


@each_case(
    "script, words",
    pytest.param(
        f"CREATE EXTERNAL TABLE t (n BIGINT, twice BIGINT GENERATED ALWAYS AS (n * 2)) {ROWS}",
        "GENERATED",
        id="generated_column",
    ),
    pytest.param(
        f"CREATE EXTERNAL TABLE t (n BIGINT, m BIGINT DEFAULT 5) {ROWS}", "DEFAULT 5 is not supported", id="default"
    ),
    pytest.param(
        f"CREATE EXTERNAL TABLE t (city VARCHAR COLLATE nocase) {ROWS} WHERE city = 'leeds'", "COLLATE", id="collation"
    ),
    pytest.param(
        f"CREATE EXTERNAL TABLE t (n BIGINT, CHECK (n > 9)) {ROWS}", "nothing would check it", id="constraint"
    ),
)
def test_what_is_parsed_and_not_obeyed_is_refused(cluster, tmp_path, script, words):
    for n in 1, 2:
        write_deltalake(tmp_path / "daily", pa.table({"n": [n]}), mode="overwrite")
    (tmp_path / "rows.json").write_text('{"n": 4, "city": "Leeds"}\n')
    assert words in refusal(cluster, STAFF + script, cwd=tmp_path)


def test_a_column_may_be_named_interval(cluster, tables):
    query = "SELECT {0} - 1 AS a, {0} + id AS b, {0} * 2 AS c, {0} FROM t WHERE {0} IN (11, 22) AND {0} IS NOT NULL"
    tables.check(cluster, query.format("interval"), reference=query.format('"interval"'))


@each_case("query")
def test_sort_keys_mean_what_they_do_in_duckdb(cluster, tables, query):
    tables.check(cluster, query, ordered=True)


@each_case("query")
def test_colliding_names_mean_what_they_do_in_duckdb(cluster, tables, query):
    tables.check(cluster, query)


@each_case("query")
def test_the_first_of_two_namesakes_keeps_the_name(cluster, tables, query):
    tables.check(cluster, query)


@each_case("query")
def test_everyday_uses_of_names_and_orders_are_answered(cluster, tables, query):
    tables.check(cluster, query, ordered=True)


@each_case("query")
def test_columns_without_aliases_are_matched_as_in_duckdb(cluster, tables, query):
    tables.check(cluster, query)


@each_case("query")
def test_the_fields_of_an_unnested_struct_are_columns(cluster, tables, query):
    tables.check(cluster, query)


def test_a_chain_of_views_that_unnest_is_not_planned_twice_at_each_level(cluster):
    views = [f"CREATE VIEW v{n + 1} AS SELECT unnest({{'a': a + 1}}) FROM v{n};" for n in range(30)]
    assert answer(cluster, f"CREATE VIEW v0 AS SELECT 0 AS a; {''.join(views)} SELECT a FROM v30") == ["30"]


@each_case("query, expected")
def test_the_column_of_a_series_is_found_by_the_names_that_other_engines_give_it(cluster, query, expected):
    assert answer(cluster, query) == expected


@pytest.mark.parametrize("step", ["count(*) FROM r", "max(n) FROM r", "w FROM u LEFT JOIN r ON true"])
def test_a_recursion_that_starts_from_no_rows_runs_one_round(cluster, tables, step):
    tables.check(cluster, f"WITH RECURSIVE r (n) AS (SELECT id FROM t WHERE v < 0 UNION SELECT {step}) FROM r")


@each_case("query")
def test_a_sort_key_without_quotes_means_an_alias_in_any_case(cluster, tables, query):
    tables.check(cluster, query, ordered=True)


@each_case("query")
def test_sort_keys_and_lists_of_names_that_duckdb_takes_are_answered(cluster, tables, query):
    tables.check(cluster, query, ordered=True)


@each_case("query")
def test_a_query_that_begins_with_from_may_have_other_clauses(cluster, tables, query):
    tables.check(cluster, query)


@each_case("query")
def test_no_select_is_implied_where_no_query_begins(cluster, tables, query):
    tables.check(cluster, query)


def test_a_list_of_columns_may_begin_with_one_named_from(cluster, tmp_path):
    declaration = table(tmp_path, "trips (from INT, to INT)", ["from,to", "1,2"])
    assert answer(cluster, declaration + "SELECT t.from FROM trips t (from, to)") == ["1"]


@each_case("query")
def test_standard_forms_that_the_parser_lacks_are_answered(cluster, tables, query):
    tables.check(cluster, query)


@each_case("test")
def test_an_arrow_takes_its_nearest_operands(cluster, tables, test):
    query = f"""SELECT id FROM (SELECT *, '{{{{"a": "' || user || '"}}}}' AS j FROM t) WHERE {test}"""
    tables.check(cluster, query.format(value="j ->> 'a'"), reference=query.format(value="user"))


@each_case("query")
def test_everyday_forms_with_lists_and_subqueries_are_answered(cluster, tables, query):
    tables.check(cluster, query)


def test_no_comment_is_run_and_none_hides_a_line(cluster):
    assert answer(cluster, "SELECT 100 /*! - 5 */ AS n /*!!! it's no SQL */ -- fine\r\n, '/*!' AS s") == ["100,/*!"]
    assert "carriage return" in refusal(cluster, "SELECT 100 -- less five\r- 5")


@each_case("query")
def test_a_column_that_a_later_star_shows_again_keeps_its_name(cluster, tables, query):
    tables.check(cluster, query)


def test_a_query_that_begins_with_from_can_be_described(cluster):
    assert answer(cluster, "DESCRIBE FROM range(3) WHERE value > 1")[0].startswith("value,Int64")


@each_case("value")
def test_ignore_nulls_after_an_inner_call_belongs_to_the_window(cluster, tables, value):
    tables.check(cluster, f"SELECT k, {value} FROM t GROUP BY k")


def test_ignore_nulls_stays_with_a_call_inside_one_that_cannot_obey_it(cluster, tables):
    query = "SELECT abs(first_value(nullif(v, 0) ORDER BY id) IGNORE NULLS) FROM t"
    tables.check(cluster, query, reference="SELECT 7")


@each_case("inner")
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


@each_case(
    "query, words",
    pytest.param(f"SELECT {'NOT (' * 24}k > 1{')' * 24} AS b FROM t", "nested too deeply", id="deeply_nested_nots"),
)
def test_a_rarer_form_that_duckdb_takes_is_refused(cluster, tables, query, words):
    """A few are found only when their stage is planned."""
    is_late = words in ("different orders", "Unsupported CAST from Struct")
    assert words in cluster.run(tables.declarations + query, code=1 if is_late else 2).stderr.split("-->")[0]


@each_case("query")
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


@each_case("query, words")
def test_a_name_that_would_miss_what_it_is_meant_for_is_refused(cluster, tables, query, words):
    """Other engines find a match there or refuse it. None goes on without one."""
    assert words in refusal(cluster, tables.declarations + query)


def test_a_sort_key_that_is_spelled_as_a_quoted_alias_means_it(cluster, tables):
    tables.check(cluster, 'SELECT -v AS "V" FROM t ORDER BY V', ordered=True)


@each_case("column, test")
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


@each_case("query, expected")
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


@each_case("query")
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


@each_case("query")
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


@each_case("query")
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
@each_case("calls")
def test_items_keep_their_order_beside_a_call_that_sorts_them(cluster, tables, calls, rows):
    tables.check(cluster, f"SELECT {calls} FROM {rows}")


def test_the_last_of_sorted_values_is_the_last_of_its_tie(cluster, tables):
    tables.check(cluster, f"SELECT last(item) FROM (FROM {ITEMS[1]} ORDER BY item % 2)")


@pytest.mark.parametrize("task_bytes", [200, 1_000_000])
@each_case("rows")
def test_the_calls_of_one_select_take_tied_rows_in_one_order(cluster, tables, rows, task_bytes):
    calls = "first(id) AS first, last(id) AS last, list(id) AS ids, list(id + 1) AS next, median(v)"
    query = f"{tables.declarations} SELECT {calls} FROM {rows} GROUP BY k"
    for row in cluster.query(query, options={"task_bytes": task_bytes}).rows.to_pylist():
        assert [row["first"], row["last"]] == [row["ids"][0], row["ids"][-1]]
        assert row["next"] == [id + 1 for id in row["ids"]]


@each_case("query")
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
