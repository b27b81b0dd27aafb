"""What other programs write is read as they meant it, or refused. No value is changed to make it fit."""

import random
import uuid
from datetime import date, datetime, timedelta
from decimal import Decimal

import polars
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from harness import assert_same_rows, connect

FAILED = 1


def rows(cluster, query, **options):
    return cluster.query(query, options=options).rows.to_pylist()


def declared(columns, format, location):
    return f"CREATE EXTERNAL TABLE t ({columns}) STORED AS {format} LOCATION '{location}'; SELECT * FROM t"


def write_files(folder, columns):
    for number, column in enumerate(columns):
        pq.write_table(pa.table({"x": column}), folder / f"{number:03}.parquet")


def mixed_rows(count=3000):
    draw = random.Random(1)

    def sometimes(value):
        return None if draw.random() < 0.1 else value

    def row(n):
        words = [sometimes(f"word {draw.randrange(50)}") for _ in range(draw.randrange(4))]
        return {"n": n, "s": sometimes(f"shared prefix {n // 7:05}"), "words": sometimes(words), "nothing": None}

    return pa.Table.from_pylist([row(n) for n in range(count)])


@pytest.mark.parametrize("compression", ["none", "snappy", "gzip", "brotli", "zstd", "lz4"])
def test_every_codec_page_format_and_encoding(cluster, tmp_path, compression):
    table, files = mixed_rows(), 0
    for version in ("1.0", "2.0"):
        for encoding in (None, "PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"):
            how = {"use_dictionary": False, "column_encoding": {"s": encoding, "words.list.element": encoding}}
            how = (how if encoding else {}) | {"data_page_version": version, "write_page_index": files % 3 == 0}
            pq.write_table(table, tmp_path / f"{files}.parquet", compression=compression, data_page_size=2000, **how)
            files += 1
    polars.from_arrow(table).write_parquet(
        tmp_path / "p.parquet", compression=compression.replace("none", "uncompressed")
    )
    how = f"COMPRESSION {compression.replace('none', 'uncompressed')}, PARQUET_VERSION V2"
    connect().from_arrow(table).query("t", f"COPY (SELECT n, s, words FROM t) TO '{tmp_path}/d.parquet' ({how})")
    found = rows(cluster, f"SELECT n, s, words FROM '{tmp_path}/' ORDER BY n", task_bytes="50KB")
    assert found == [row for row in table.drop_columns("nothing").to_pylist() for _ in range(files + 2)]


def test_sparks_timestamps_inside_lists_structs_and_maps(cluster, tmp_path):
    far = datetime(9999, 12, 31, 1, 2, 3)
    pairs = pa.array([[("a", far)]], pa.map_(pa.string(), pa.timestamp("us")))
    table = pa.table({"t": [far], "s": [{"n": 1, "t": far}], "l": [[far]], "m": pairs})
    pq.write_table(table, tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
    assert rows(cluster, f"SELECT * FROM '{tmp_path}/a.parquet'") == table.to_pylist()


def test_an_interval_keeps_its_months(cluster, tmp_path):
    query = "SELECT i, [i, NULL] AS l FROM (VALUES (INTERVAL '14 months 3 days 4 seconds'), (NULL)) t(i)"
    connect().execute(f"COPY ({query}) TO '{tmp_path}/a.parquet'")
    assert rows(cluster, f"SELECT * FROM '{tmp_path}/a.parquet'") == pa.table(connect().sql(query)).to_pylist()


@pytest.mark.parametrize(
    "first, second", [([Decimal("1.5")], [1e-20]), ([16777217], pa.array([0.5], pa.float32()))], ids=["decimal", "long"]
)
def test_floats_beside_other_numbers_are_doubles(cluster, tmp_path, first, second):
    write_files(tmp_path, [first, second])
    expected = sorted([float(first[0]), pa.array(second)[0].as_py()])
    assert [row["x"] for row in rows(cluster, f"SELECT x FROM '{tmp_path}/' ORDER BY x")] == expected


@pytest.mark.parametrize(
    "usual, odd", [(Decimal("1.5"), Decimal("1.26")), (date(2027, 1, 4), datetime(2027, 1, 4, 10)), (True, 7)], ids=str
)
def test_a_file_outside_the_sample_is_not_cut_to_fit(cluster, tmp_path, usual, odd):
    write_files(tmp_path, [[odd if number == 1 else usual] for number in range(130)])
    error = cluster.run(f"SELECT DISTINCT x FROM '{tmp_path}/'", code=FAILED).stderr
    assert "001.parquet" in error and "declare the columns" in error


def test_a_time_after_the_sample_is_not_cut_to_a_date(cluster, tmp_path):
    (tmp_path / "a.csv").write_text("d\n" + "2027-01-04\n" * 20_000 + "2027-01-04 00:00:00\n2027-01-04 10:00:00\n")
    assert "line 20003" in cluster.run(f"SELECT DISTINCT d FROM '{tmp_path}/a.csv'", code=FAILED).stderr
    assert rows(cluster, declared("d DATE", "CSV", tmp_path / "a.csv") + " GROUP BY d") == [{"d": date(2027, 1, 4)}]


def test_names_match_whatever_their_case(cluster, tmp_path):
    columns, expected = "userId INT, s STRUCT<a INT, zipCode INT>", {"userid": 1, "s": {"a": 2, "zipcode": 3}}
    pq.write_table(pa.table({"userId": [1], "s": [{"a": 2, "zipCode": 3}]}), tmp_path / "a.parquet")
    assert rows(cluster, declared(columns, "PARQUET", tmp_path / "a.parquet")) == [expected]

    keys = ['"userId": 1', '"userId": 9, "x": [], "userid": 1', '"userid": 1, "USERID": 9'] * 5
    (tmp_path / "a.json").write_text("".join('{%s, "s": {"a": 2, "zipCode": 3}}\n' % key for key in keys))
    assert rows(cluster, declared(columns, "JSON", tmp_path / "a.json")) == [expected] * len(keys)


def test_a_declared_column_that_no_file_has_is_pointed_out(cluster, tmp_path):
    write_files(tmp_path, [[1]])
    assert "no file that was sampled has day" in cluster.run(declared("x INT, day DATE", "PARQUET", tmp_path)).stderr


@pytest.mark.parametrize("stored", ["userId", "user id", "user_idd"])
def test_a_declared_column_is_not_null_for_a_file_that_spells_it_otherwise(cluster, tmp_path, stored):
    for number in range(9):
        pq.write_table(pa.table({"x": [1], stored if number == 3 else "user_id": [2]}), tmp_path / f"{number}.parquet")

    def script(columns, value):
        return declared(columns, "PARQUET", tmp_path).split(";")[0] + f"; SELECT sum({value}) AS n FROM t"

    message = cluster.run(script("x INT, user_id INT", "user_id"), code=FAILED).stderr
    assert f"3.parquet: it has no user_id, but it has {stored}" in message
    assert rows(cluster, script("x INT, user_id INT", "x")) == [{"n": 9}]
    assert rows(cluster, script(f'"{stored}" INT, user_id INT', "user_id")) == [{"n": 16}]


@pytest.mark.parametrize("columns", ["s STRUCT<user_id INT>", "l STRUCT<user_id INT>[]"])
def test_no_nested_field_is_null_because_of_its_spelling(cluster, tmp_path, columns):
    def write(key):
        pq.write_table(pa.table({"s": [key], "l": [[key]]}), tmp_path / "a")

    script = declared(columns, "PARQUET", tmp_path / "a")
    write({"userId": 2})
    assert "it has no user_id, but it has userId" in cluster.run(script, code=FAILED).stderr
    write({"userId": 2, "user_id": 3})
    assert "'user_id': 3" in str(rows(cluster, script))


@pytest.mark.parametrize("key", ["userId", "User ID", "user-id"])
@pytest.mark.parametrize("line", ['{"%s": 2}', '{"s": {"%s": 2}}', '{"l": [{"%s": 2}]}'])
def test_no_json_value_is_null_because_of_its_keys_spelling(cluster, tmp_path, line, key):
    sound = (line % "user_id" + "\n") * 500
    (tmp_path / "a").write_text(sound + line % key + "\n" + sound)
    script = declared("user_id INT, s STRUCT<user_id INT>, l STRUCT<user_id INT>[]", "JSON", tmp_path / "a")
    assert f"line 501: it has no user_id, but it has {key}" in cluster.run(script, code=FAILED).stderr
    assert len(rows(cluster, script, on_malformed="skip")) == 1000


def test_a_json_key_that_is_only_like_a_missing_one_is_left_out(cluster, tmp_path):
    (tmp_path / "a").write_text('{"userId": 1, "user_id": 2, "_id": 3, "created_by": 4}\n{"hubId": 5}\n')
    script = declared("user_id INT, id INT, created_at INT, hub_id INT, hubId INT", "JSON", tmp_path / "a")
    values = [list(row.values()) for row in rows(cluster, script + " ORDER BY user_id")]
    assert values == [[2, None, None, None, None], [None, None, None, None, 5]]


def test_a_new_column_is_null_in_older_files(cluster, tmp_path):
    old, query = pa.table({"x": [1], "address1": ["a"]}), declared("x INT, address2 VARCHAR", "PARQUET", tmp_path)
    pq.write_table(old, tmp_path / "a.parquet")
    assert "declare both" in cluster.run(query, code=1).stderr, "no file shows that they are two columns"
    pq.write_table(old.append_column("address2", [["b"]]), tmp_path / "b.parquet")
    assert rows(cluster, query + " ORDER BY address2") == [{"x": 1, "address2": "b"}, {"x": 1, "address2": None}]


def test_files_that_have_none_of_the_declared_columns_are_refused(cluster, tmp_path):
    pq.write_table(pa.table({}), tmp_path / "a.parquet")
    assert rows(cluster, declared("day DATE", "PARQUET", tmp_path)) == []
    pq.write_table(pa.table({"x": [1]}), tmp_path / "a.parquet")
    assert (
        "no file that was sampled has day" in cluster.run(declared("day DATE", "PARQUET", tmp_path), code=FAILED).stderr
    )


def test_a_folder_for_empty_text_is_not_null(cluster, tmp_path):
    table = pa.table({"n": [1, 2, 3], "k": ["", None, "a b/c"]})
    pyarrow.dataset.write_dataset(table, tmp_path, format="parquet", partitioning=["k"], partitioning_flavor="hive")
    assert_same_rows(table, cluster.query(f"SELECT n, k FROM '{tmp_path}/'").rows)


def test_a_header_after_blank_lines_is_not_a_row(cluster, tmp_path):
    (tmp_path / "a.csv").write_text("\n\r\na,b\nx,y\n")
    query = declared("a VARCHAR, b VARCHAR", "CSV", tmp_path / "a.csv")
    assert rows(cluster, query) == [{"a": "x", "b": "y"}]


@pytest.mark.parametrize("number", ["1e65537", "1" + "0" * 45 + "e-45"], ids=["exponent", "digits"])
def test_a_decimal_does_not_wrap_around(cluster, tmp_path, number):
    (tmp_path / "a.csv").write_text(f"a\n{number}\n")
    assert "line 2" in cluster.run(declared("a DECIMAL(10, 2)", "CSV", tmp_path / "a.csv"), code=FAILED).stderr


@pytest.mark.parametrize(
    "name, usual, odd",
    [
        ("a.csv", "7", "00501"),
        ("a.csv", "7", "+4420"),
        ("a.csv", "7.5", "007"),
        ("a.csv", "true", "1"),
        ("a.csv", "9" * 25, "1.5"),
        ("a.json", "7", '"007"'),
        ("a.json", "7.5", '"7.5"'),
        ("a.json", "true", '"true"'),
        ("a.json", "[7]", '["007"]'),
    ],
)
def test_text_after_the_sample_does_not_become_a_number(cluster, tmp_path, name, usual, odd):
    header, line = ("x\n", "%s\n") if name == "a.csv" else ("\n", '{"x": %s}\n')
    (tmp_path / name).write_text(header + line % usual * 20_000 + line % odd)
    assert "line 20002" in cluster.run(f"SELECT x FROM '{tmp_path / name}'", code=FAILED).stderr


def test_a_declared_number_may_have_zeros_and_quotes(cluster, tmp_path):
    (tmp_path / "a.json").write_text('{"x": "007"}\n')
    assert rows(cluster, declared("x INT", "JSON", tmp_path / "a.json")) == [{"x": 7}]


@pytest.mark.parametrize(
    "value", ["'infinity'::DATE", "'-infinity'::DATE", "'infinity'::TIMESTAMP", "{'at': ['-infinity'::TIMESTAMPTZ]}"]
)
def test_an_infinite_date_is_refused(cluster, tmp_path, value):
    connect().execute(f"COPY (SELECT 1 AS n, {value} AS x) TO '{tmp_path}/a.parquet'")
    assert "column x holds infinity" in cluster.run(f"SELECT x FROM '{tmp_path}/a.parquet'", code=FAILED).stderr
    assert rows(cluster, f"SELECT n FROM '{tmp_path}/a.parquet'") == [{"n": 1}]


@pytest.mark.parametrize(
    "condition, count",
    [
        ("CAST(ts AS TIME) >= TIME '22:00:00'", 1),
        ("TRY_CAST(ts AS TIME) IN (TIME '23:00:00', TIME '01:00:00') OR n > 1000", 1),
        ("NOT CAST(n AS BOOLEAN)", 1),
        ("CAST(n AS BOOLEAN) IS NOT DISTINCT FROM false", 1),
        ("CAST(n AS BOOLEAN) <> true", 1),
        ("TRY_CAST(n AS TINYINT) IS NOT DISTINCT FROM NULL", 1),
        ("CAST(ts AS DATE) = DATE '2027-01-04'", 2),
    ],
)
def test_statistics_prune_only_through_casts_that_keep_order(cluster, tmp_path, condition, count):
    times = [datetime(2027, 1, 4, 8), datetime(2027, 1, 4, 23), datetime(2027, 1, 5, 9)]
    pq.write_table(pa.table({"ts": times, "n": [-1, 0, 300]}), tmp_path / "a.parquet")
    assert rows(cluster, f"SELECT count(*) AS n FROM '{tmp_path}/a.parquet' WHERE {condition}") == [{"n": count}]


def test_a_parquet_uuid_is_text(cluster, tmp_path):
    keys = [uuid.UUID(int=5), uuid.UUID(int=2**127 + 10), None]
    ids = pa.array([key and key.bytes for key in keys], pa.uuid())
    table = pa.table({"id": ids, "n": [7, 8, 9], "ids": pa.ListArray.from_arrays(range(4), ids)})
    pq.write_table(table, path := tmp_path / "t.parquet", row_group_size=1)
    for key, n in zip(keys, (7, 8), strict=False):
        assert rows(cluster, f"SELECT n, ids FROM '{path}' WHERE id = '{key}'") == [{"n": n, "ids": [str(key)]}]
    (tmp_path / "t.csv").write_text(f"id\n{keys[1]}\n")
    assert rows(cluster, f"SELECT n FROM '{path}' JOIN '{tmp_path}/t.csv' USING (id)") == [{"n": 8}]
    assert rows(cluster, declared("id VARCHAR", "PARQUET", path)) == [{"id": key and str(key)} for key in keys]
    assert rows(cluster, declared("id BYTEA", "PARQUET", path)) == [{"id": key and key.bytes} for key in keys]


def test_uuids_may_be_written_in_several_ways_in_one_folder(cluster, tmp_path):
    key = uuid.UUID(int=5)
    write_files(tmp_path, [pa.array([key.bytes], kind) for kind in (pa.binary(16), pa.uuid())] + [[str(key)]])
    assert rows(cluster, f"SELECT count(*) AS n FROM '{tmp_path}/' WHERE x = '{key}'") == [{"n": 3}]


@pytest.mark.parametrize("kind", [pa.timestamp("us"), pa.timestamp("ms"), pa.date32()], ids=str)
@pytest.mark.parametrize("value", ["x", "x[1]"])
def test_a_file_of_nanoseconds_can_lie_beside_one_with_the_year_9999(cluster, tmp_path, kind, value):
    def write_times(year, nanoseconds):
        columns = [pa.array([datetime(year, 12, 31)]).cast(kind), pa.array([nanoseconds], pa.timestamp("ns"))]
        write_files(tmp_path, columns if value == "x" else [pa.ListArray.from_arrays([0, 1], it) for it in columns])

    query = f"SELECT year(max({value})) AS year FROM '{tmp_path}/'"
    for year, nanoseconds in (9999, 1000), (2027, 1001):
        write_times(year, nanoseconds)
        assert rows(cluster, query) == [{"year": year}]
    # No unit holds both of these.
    write_times(9999, 1001)
    assert "declare the columns" in cluster.run(query, code=FAILED).stderr


@pytest.mark.parametrize("others", [[], [[0.5]]], ids=["alone", "beside doubles"])
@pytest.mark.parametrize("bits, width", [(0x7E00, 16), (0x7C01, 16), (0x7F800001, 32)])
def test_any_nan_of_a_narrow_float_is_read(cluster, tmp_path, bits, width, others):
    write_files(tmp_path, [pa.array([0x3C00, bits], f"uint{width}").view(f"float{width}"), *others])
    assert rows(cluster, f"SELECT count(*) AS n FROM '{tmp_path}/' WHERE isnan(x)") == [{"n": 1}]


@pytest.mark.parametrize("spec", ["seconds", "milliseconds", "microseconds"])
def test_times_of_one_spelling_are_exact_and_checked_in_every_line(cluster, tmp_path, spec):
    texts = [(datetime(1969, 1, 1) + timedelta(seconds=n * 40_009.123_457)).isoformat("T", spec) for n in range(5000)]
    wrong = ["2027-02-29T10:00:00", "2027-01-01T24:00:01", "2027-01-01T10:60:00", "2027-01-01T10:00:61"]
    lines = texts[:4000] + [text + texts[1][19:] for text in wrong] + texts[4000:]
    (tmp_path / "a.json").write_text("".join(f'{{"seen":"{text}Z"}}\n' for text in lines))
    found = rows(cluster, declared("seen TIMESTAMP", "JSON", tmp_path / "a.json"), on_malformed="skip")
    assert sorted(row["seen"] for row in found) == [datetime.fromisoformat(text) for text in texts]
