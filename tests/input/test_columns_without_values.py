"""A column without any value takes the type of what it meets."""

import pyarrow as pa
import pytest
from harness.warehouse import Session, with_warehouse

TYPED = "SELECT 1 AS id, 9.5::DOUBLE AS kg"


@pytest.fixture(scope="module")
def sql(tmp_path_factory):
    with with_warehouse(tmp_path_factory.mktemp("cluster"), workers=1) as cluster, Session(cluster) as sql:
        yield sql


@pytest.mark.parametrize(
    "query",
    [
        "FROM {file} UNION ALL {typed}",
        "{typed} UNION FROM {file} UNION FROM {file}",
        "{typed} UNION ALL BY NAME SELECT kg, id FROM {file} WHERE id IS NOT NULL",
        "{typed} UNION ALL SELECT id, max(kg) FROM (SELECT DISTINCT * FROM {file}) GROUP BY id",
        "{typed} UNION ALL SELECT a.id, b.kg FROM {file} a JOIN {file} b USING (id)",
        "{typed} EXCEPT FROM {file}",
    ],
)
def test_a_file_without_rows_does_not_decide_the_types_of_a_set_operation(sql, tmp_path, query):
    (tmp_path / "today.csv").write_text("id,kg\n")
    rows = sql.table(query.format(file=f"'{tmp_path}/today.csv'", typed=TYPED))
    assert rows.schema.types == [pa.int64(), pa.float64()] and rows.to_pylist() == [{"id": 1, "kg": 9.5}]


def test_an_empty_field_in_quotes_is_no_value_beside_numbers_and_stays_text_beside_text(sql, tmp_path):
    (tmp_path / "quoted.csv").write_text('"id","kg"\n"2",""\n')
    query = f"FROM (FROM '{tmp_path}/quoted.csv' UNION ALL {{}}) ORDER BY id"
    assert sql(query.format(TYPED)) == [(1, 9.5), (2, None)]
    assert sql(query.format("SELECT 1, 'x'")) == [(1, "x"), (2, "")]


def test_an_empty_list_and_a_null_field_take_the_types_of_a_union(sql, tmp_path):
    (tmp_path / "a.json").write_text('{"n": [], "legs": [{"km": null, "stops": [], "to": "x"}]}\n')
    typed = "SELECT [1] AS n, [{'km': 2, 'stops': [{'at': 3}], 'to': 'y'}] AS legs"
    assert sql(f"FROM (FROM '{tmp_path}/a.json' UNION ALL {typed}) ORDER BY n") == [
        ([], [{"km": None, "stops": [], "to": "x"}]),
        ([1], [{"km": 2, "stops": [{"at": 3}], "to": "y"}]),
    ]


def test_a_value_beyond_the_sample_is_never_dropped(sql, tmp_path):
    (tmp_path / "late.csv").write_text("id,kg\n" + "1,\n" * 700_000 + "2,007\n")
    assert sql(f"SELECT max(kg) FROM (FROM '{tmp_path}/late.csv' UNION ALL SELECT 1, '') WHERE id = 2") == [("007",)]
    with pytest.raises(Exception, match="kg had no value in the rows that were sampled"):
        sql(f"SELECT max(kg) FROM (FROM '{tmp_path}/late.csv' UNION ALL {TYPED})")


def test_a_frame_gives_its_types_to_a_new_table_but_takes_those_of_a_stored_one(sql):
    def ingest(table, mode, **columns):
        with sql.connection.cursor() as cursor:
            cursor.adbc_ingest(table, pa.table(columns), mode=mode)

    empty = {"day": pa.array([None], pa.float64()), "tags": pa.array([[]], pa.list_(pa.float64()))}
    ingest("made", "create", **empty)
    assert sql.table("FROM made").schema.field("day").type == pa.float64()
    sql("CREATE TABLE stored (day DATE, tags TEXT[])")
    ingest("stored", "append", **empty)
    assert sql("FROM stored") == [(None, [])]
    with pytest.raises(Exception, match="day is Date32 in the table"):
        ingest("stored", "append", day=[1.0], tags=[["a"]])


def test_only_null_text_is_cast_to_a_list_inside_another_value(sql):
    assert sql("SELECT CAST([NULL::TEXT] AS INT[][])") == [([None],)]
    with pytest.raises(Exception, match="text cannot be cast to"):
        sql("SELECT CAST(['[1]'] AS INT[][])")
