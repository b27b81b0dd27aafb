"""Data frames as people have them, queried and uploaded from the Python package, and ingested by ADBC."""

import datetime as dt
import io
import itertools
import uuid
from decimal import Decimal

import adbc_driver_manager as adbc
import deltalake
import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness.package import package
from harness.warehouse import Session, commits_of, with_warehouse

reweave = package()
NUMBERS = itertools.count()
NOON = dt.datetime(2027, 1, 4, 12, tzinfo=dt.UTC)
NAN = float("nan")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with with_warehouse(tmp_path_factory.mktemp("frames")) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    return reweave.connect(cluster.address)


@pytest.fixture
def sql(cluster):
    with Session(cluster) as session:
        yield session


@pytest.fixture(params=["package", "adbc"])
def upload(request, client, sql):
    def ingest(table, frame, mode="create"):
        with sql.connection.cursor() as cursor:
            assert cursor.adbc_ingest(table, frame, mode=mode) == len(frame)

    return client.upload if request.param == "package" else ingest


@pytest.fixture
def t():
    return f"t{next(NUMBERS)}"


def refused(why):
    return pytest.raises((reweave.Error, adbc.Error), match=why)


def test_frames_of_three_libraries_are_joined_and_stored_without_a_cluster(tmp_path):
    frames = {
        "Loads": pd.DataFrame({"Hub": ["Leeds", "Leeds", "York"], "n": [3, 4, 5]}),
        "hubs": pl.DataFrame({"hub": ["Leeds", "York"], "region": [1, 2]}),
        "order": pa.table({"region": [1, 2], "name": ["west", "north"]}).to_reader(),
    }
    query = 'SELECT name, sum(n) n FROM loads JOIN hubs USING (hub) JOIN "order" USING (region) GROUP BY 1 ORDER BY 1'
    assert reweave.sql(query, frames=frames, workers=2).to_pydict() == {"name": ["north", "west"], "n": [5, 7]}
    reweave.upload("hubs", frames["hubs"], warehouse=tmp_path, workers=1)
    assert pl.DataFrame(reweave.sql("FROM hubs ORDER BY 1", warehouse=tmp_path, workers=1)).equals(frames["hubs"])
    assert sorted(it.name for it in tmp_path.iterdir()) == ["_catalog", "tables"]


def test_each_mode_is_one_commit(upload, sql, t):
    def rows(n):
        return pa.table({"n": [n], "s": [str(n)]})

    with refused(f"no table named.*{t}"):
        upload(t, rows(0), mode="append")
    upload(t, rows(1))
    with refused("already"):
        upload(t, rows(0))
    upload(t, rows(2).select(["s", "n"]), mode="append")
    upload(t, rows(3).select(["s", "n"]), mode="create_append")
    for mode in ("append", "create_append"):
        with refused("other"):
            upload(t, rows(0).append_column("other", [[1]]), mode=mode)
    assert sql(f"FROM {t} ORDER BY n") == [(1, "1"), (2, "2"), (3, "3")]
    upload(t, pa.table({"x": [1.5]}), mode="replace")
    assert sql(f"FROM {t}") == [(1.5,)]
    assert len(commits_of(sql.location(t))) == 4
    for mode in ("replace", "create_append"):
        upload(f"{t}_{mode}", rows(1), mode=mode)
        assert sql(f"FROM {t}_{mode}") == [(1, "1")]


TEXTS = ["a text that is too long for a view to hold", None, "", "é"]
COLUMNS = {
    "large": pa.array(TEXTS, pa.large_string()),
    "view": pa.array(TEXTS, pa.string_view()),
    "bytes": pa.array([b"\0\xff", None, b"", b"x" * 20], pa.binary_view()),
    "category": pa.array(TEXTS).dictionary_encode(),
    "runs": pa.RunEndEncodedArray.from_arrays([2, 3, 4], ["a", None, "b"]),
    "unsigned": pa.array([2**63 - 1, None, 0, 1], pa.uint64()),
    "half": pa.array(np.array([0.5, 1, 2, -0.0], np.float16)),
    "decimal": pa.array([Decimal("1.25"), None, Decimal(0), Decimal("-9.99")], pa.decimal32(5, 2)),
    "flag": pa.array([True, None, False, True]),
    "nothing": pa.nulls(4),
    "day": pa.array([NOON.date(), None, dt.date(1, 1, 1), dt.date(9999, 12, 31)], pa.date64()),
    "nanoseconds": pa.array([NOON, None, NOON, NOON], pa.timestamp("ns")),
    "seconds": pa.array([NOON, None, NOON, NOON], pa.timestamp("s", "+05:30")),
    "zoned": pa.array([NOON, None, NOON, NOON], pa.timestamp("ns", "America/New_York")),
    "lists": pa.array([TEXTS, None, [], ["x"]], pa.large_list(pa.string_view())),
    "list_views": pa.array([[1, None], None, [], [2]], pa.list_view(pa.int8())),
    "pairs": pa.array([[1, 2], None, [3, None], [5, 6]], pa.list_(pa.int32(), 2)),
    "struct": pa.array(
        [{"At": NOON, "tags": ["x"]}, None, {}, {"tags": ["y", "x"]}],
        pa.struct({"At": pa.timestamp("ms", "Asia/Tokyo"), "tags": pa.list_(pa.dictionary(pa.int8(), pa.string()))}),
    ),
    "map": pa.array([[("k", 1)], None, [], [("a", None), ("b", 2)]], pa.map_(pa.large_string(), pa.int64(), True)),
    'an "odd", ${name}.é': pa.array([1, 2, 3, 4]),
}


@pytest.mark.parametrize("rows", [slice(4), slice(1, 4), slice(0)], ids=["all", "sliced", "empty"])
def test_arrows_types_keep_their_values(upload, client, sql, t, rows):
    frame = pa.record_batch(COLUMNS)[rows]
    assert client.sql("FROM f", frames={"f": frame}).to_pydict() == frame.to_pydict()
    # ADBC's driver cannot send a slice of list views.
    frame = frame.drop_columns(["list_views"] if rows.start else [])
    upload(t, frame)
    assert sql.table(f"FROM {t}").to_pydict() == frame.to_pydict()
    assert deltalake.DeltaTable(sql.location(t)).to_pyarrow_table().to_pydict() == frame.to_pydict()


def test_a_frame_means_what_its_parquet_file_does(client, tmp_path):
    times = pd.to_datetime(["2027-01-04 23:30:00.000000001", None, "1969-12-31 00:00:00.5", None])
    frame = pa.table(pd.DataFrame({"naive": times, "zoned": times.tz_localize("America/New_York")}))
    frame = frame.append_column("x", [[NAN, -NAN, 0.0, -0.0]])
    frame = frame.append_column("id", pa.array([uuid.UUID(int=n).bytes for n in range(4)], pa.uuid()))
    frame = frame.append_column("nested", frame.select(["naive"]).to_struct_array())
    pq.write_table(frame, tmp_path / "f.parquet")
    for query in (
        "SELECT id, zoned::DATE, hour(zoned), CAST(naive AS TEXT), date_trunc('week', naive) FROM {} ORDER BY 1",
        "SELECT naive - INTERVAL 1 DAY, CAST(naive AS TIMESTAMP), zoned > naive, nested FROM {} ORDER BY id",
        "SELECT count(*), count(x) FROM {} GROUP BY x ORDER BY x",
    ):
        expected = client.sql(query.format(f"'{tmp_path}/f.parquet' AS f"))
        assert client.sql(query.format("f"), frames={"f": frame}) == expected


def test_pandas(client):
    def back(frame):
        return client.sql("FROM f", frames={"f": frame}).to_pydict()

    frame = pd.DataFrame({"k": ["a", "b", "c"], "x": [1.5, NAN, 3.0]})
    whole = {"k": ["a", "b", "c"], "x": [1.5, None, 3.0]}
    assert back(frame) == back(frame.set_index("k")) == back(frame.set_index("k", drop=False)) == whole
    assert back(frame.set_index("k", append=True)) == whole
    assert back(frame.iloc[[2, 0]]) == {"k": ["c", "a"], "x": [3.0, 1.5]}
    assert back(pd.DataFrame([[1, 2]])) == {"0": [1], "1": [2]}
    assert back(pd.DataFrame({"a": [1], "A": [2], "": [3]})) == {"a": [1], "A": [2], "": [3]}
    assert back(pd.DataFrame(columns=["a"])) == {"a": []}
    kinds = {"c": pd.Categorical(["z", None], ["z", "a"]), "n": pd.array([1, None]), "d": pd.to_timedelta(["1s", None])}
    assert back(pd.DataFrame(kinds)) == {"c": ["z", None], "n": [1, None], "d": [dt.timedelta(seconds=1), None]}
    assert back(pd.DataFrame({"c": pd.Categorical([None, None])})) == {"c": [None, None]}


def test_polars(upload, client, sql, t):
    frame = pl.DataFrame({"s": TEXTS, "at": NOON}).with_columns(
        category=pl.col("s").cast(pl.Categorical),
        choice=pl.lit("b", pl.Enum(["b", "a"])),
        nested=pl.struct("s", items=pl.concat_list("s", "s")),
    )
    upload(t, frame)
    assert sql.table(f"FROM {t}").to_pylist() == frame.to_dicts()
    frame = frame.with_columns(nothing=None)[1:]
    assert client.sql("FROM f", frames={"f": frame}).to_pylist() == frame.to_dicts()


@pytest.mark.parametrize(
    ("frame", "why"),
    [
        (pa.table([[1], [2]], names=["a", "a"]), 'named "a"'),
        (pa.table({"a": [1], "A": [2]}), "two columns named A"),
        (pa.record_batch({"n": [1]}).select([]), "must have 1 to"),
        (pa.table(pd.DataFrame({"month": pd.period_range("2027-01", periods=1, freq="M")})), "pandas.period"),
        (pa.table({"at": pa.array([1], pa.timestamp("ns"))}), "a value would change"),
        (pa.table({"at": pa.array([2**63 - 1], pa.timestamp("us"))}), "infinite"),
        (pa.table({"n": pa.array([2**64 - 1], pa.uint64())}), "18446744073709551615"),
        (pa.table({"d": [dt.timedelta(1)]}), "cannot hold d"),
    ],
)
def test_what_cannot_be_stored_exactly_makes_no_table(upload, sql, t, frame, why):
    with refused(why):
        upload(t, frame)
    assert t not in sql.names()


def test_mistakes_in_python_are_usage_errors(client):
    one = pa.table({"n": [1]})
    huge = pa.concat_tables([pa.table({"n": np.zeros(1 << 20)})] * 600)
    for call, why in [
        (lambda: client.upload("t", one, mode="overwrite"), "mode is one of"),
        (lambda: client.upload("t AS SELECT 1 --", one), "spelled as in SQL"),
        (lambda: client.upload(one, "t"), "name first"),
        (lambda: client.upload("t", [1]), "no data frame"),
        (lambda: client.upload("t", pl.LazyFrame({"n": [1]})), "no data frame"),
        (lambda: client.upload("t", pd.DataFrame({"mixed": [1, "a"]})), "mixed"),
        (lambda: client.upload("t", pd.DataFrame([[1, 2]], columns=["a", "a"])), "Duplicate"),
        (lambda: client.upload("t", pd.DataFrame({"a": [1]}).rename_axis("a")), "already exists"),
        (lambda: client.upload("t", pl.DataFrame({"n": [object()]})), "Python objects"),
        (lambda: client.upload("t", huge), "over 4 GiB"),
        (lambda: client.sql("FROM f", frames={"f=g": one}), "name has"),
        (lambda: client.sql("FROM f", frames={"f": one, "F": one}), "two data frames"),
        (lambda: client.sql("FROM f", frames={"f": pa.table({"s": ["x" * (22 << 20)]})}), "16 MiB"),
        (lambda: client.sql("CREATE VIEW v AS FROM f", frames={"f": one}), "cannot be stored"),
        (lambda: client.sql("DELETE FROM f", frames={"f": one}), "cannot be changed"),
    ]:
        with refused(why) as raised:
            call()
        assert raised.value.exit_code == 2, why


def test_a_frame_hides_a_table_from_its_script_but_not_from_a_stored_view(client, sql, t):
    sql(f"CREATE TABLE {t} AS SELECT 1 AS n", f"CREATE VIEW {t}_view AS FROM {t}")
    frame = pa.table({"n": [2]})
    both = client.sql(f"SELECT a.n AS a, b.n AS b FROM {t} a, {t}_view b", frames={t: frame})
    assert both.to_pylist() == [{"a": 2, "b": 1}]
    client.sql(f"MERGE INTO {t} USING f ON {t}.n = f.n WHEN NOT MATCHED THEN INSERT *", frames={"f": frame})
    assert sql(f"FROM {t} ORDER BY n") == [(1,), (2,)]


def test_a_frame_does_not_answer_for_a_quoted_name_in_another_case(client, sql, t):
    sql(f"CREATE TABLE {t} AS SELECT 'table' AS origin")
    frame = t.upper()

    def origins(script):
        return client.sql(script, frames={frame: pa.table({"origin": ["frame"], t: ["own"]})})[0].to_pylist()

    assert origins(f'FROM "{t}"') == ["table"]
    assert origins(f'FROM "{frame}"') == origins(f"FROM {frame}") == origins(f"FROM {t}") == ["frame"]
    assert origins(f'SELECT a.origin || b.origin FROM "{t}" a, "{frame}" b') == ["tableframe"]
    assert origins(f'SELECT "{t}" FROM {frame}') == ["own"]
    for script in f'FROM {frame} a, public."{t}" b', f'CREATE VIEW v AS FROM "{t}"; SELECT origin AS {t} FROM v':
        with refused("would hide the table"):
            origins(script)


@pytest.mark.parametrize("mode", ["create", "create_append"])
def test_an_id_uploads_once_and_not_other_rows(client, sql, t, mode):
    for _ in range(2):
        client.upload(t, pa.table({"n": [1]}), mode=mode, job_id=t)
    with refused("other data frames"):
        client.upload(t, pa.table({"n": [2]}), mode=mode, job_id=t)
    assert sql(f"FROM {t}") == [(1,)]


def test_the_tables_remember_the_ids_that_created_and_appended(tmp_path):
    for n in (1, 2, 1, 2):
        reweave.upload("t", pa.table({"n": [n]}), mode="create_append", job_id=f"j{n}", warehouse=tmp_path, workers=1)
    assert reweave.sql("FROM t ORDER BY n", warehouse=tmp_path, workers=1)["n"].to_pylist() == [1, 2]


def test_many_parts_with_changing_dictionaries(upload, sql, t):
    """They are more than a user may have in unanswered requests."""

    def batch(number):
        ids = np.arange(number * 50_000, (number + 1) * 50_000)
        names = pa.DictionaryArray.from_arrays(ids % 7, [f"name {number // 10} {it}" for it in range(7)])
        return pa.record_batch({"id": ids, "name": names, "x": ids / 2})

    frame = pa.Table.from_batches(map(batch, range(60)))
    upload(t, frame)
    query = "SELECT name, count(*), sum(id), sum(x) FROM {} GROUP BY 1 ORDER BY 1"
    assert sql(query.format(t)) == duckdb.sql(query.format("frame")).fetchall()


def test_adbc_takes_names_as_they_are_and_serves_the_libraries(sql, t):
    sql(f'CREATE SCHEMA "S{t}"')
    with sql.connection.cursor() as cursor:
        cursor.adbc_ingest('An "odd" one', pa.table({"n": [1]}), db_schema_name=f"S{t}")
    assert sql(f'FROM "S{t}"."An ""odd"" one"') == [(1,)]
    with sql.connection.cursor() as cursor, refused("temporary"):
        cursor.adbc_ingest(t, pa.table({"n": [1]}), temporary=True)
    with sql.connection.cursor() as cursor, refused("give it one empty batch"):
        cursor.adbc_ingest(t, pa.Table.from_batches([], pa.schema({"n": pa.int64()})))
    pd.DataFrame({"n": [1]}).to_sql(t, sql.connection, index=False)
    pd.DataFrame({"n": [2]}).to_sql(t, sql.connection, index=False, if_exists="append")
    assert sql(f"FROM {t} ORDER BY n") == [(1,), (2,)]


def test_a_frames_column_without_values_fits_a_column_of_text(client: reweave.Connection, t: str) -> None:
    for note in ["fragile", ""]:
        client.upload(t, pd.read_csv(io.StringIO(f"id,note\n1,{note}\n")), mode="create_append")
    assert client.sql(f"SELECT note FROM {t} ORDER BY note")[0].to_pylist() == ["fragile", None]
