"""A small file that asks for more memory than there is fails its own job, and harms nobody else."""

import gzip

import pyarrow as pa
import pytest
from harness import Cluster
from harness.parquet import (
    BROTLI,
    BYTE_ARRAY,
    DELTA_LENGTH_BYTE_ARRAY,
    FIXED,
    GZIP,
    INT64,
    LZ4,
    OPTIONAL,
    REPEATED,
    RLE_DICTIONARY,
    column,
    dictionary,
    group,
    levels,
    page,
    parquet,
    runs,
    unsigned,
)

MIB = 1 << 20


def understated(codec, name, size=300 * MIB):
    return parquet([column(INT64)], page(pa.compress(bytes(size), name, asbytes=True), 1, claimed=8), codec)


def long_list(items=1000 * MIB):
    body = levels((0, 1), (1, items - 1)) + levels((1, items)) + b"\1" + runs((0, items))
    return parquet([column(INT64, REPEATED)], dictionary(bytes(8), 1) + page(body, items, RLE_DICTIONARY))


def many_lengths(count=1024 * MIB):
    body = unsigned(count) + unsigned(1) + unsigned(count) + bytes(3)
    return parquet([column(BYTE_ARRAY)], page(body, 1, DELTA_LENGTH_BYTE_ARRAY))


def wide_items():
    fields = ",".join(f'"f{number}":1' for number in range(250))
    return ('{"x":[{%s}]}\n' % fields + '{"x":[%s{}]}\n' % ("{}," * 35_000)).encode()


TOO_LARGE, INVALID = "ran out of memory", "not a whole, valid Parquet file"
# A planner process reads these footers. It is killed before it can name the file.
IN_PLANNING = ["crashed its planner", "too much memory"]
FILES = {
    "gzip.parquet": (lambda: understated(GZIP, "gzip"), TOO_LARGE),
    "brotli.parquet": (lambda: understated(BROTLI, "brotli"), TOO_LARGE),
    "lz4.parquet": (lambda: understated(LZ4, "lz4"), TOO_LARGE),
    "small-gzip.parquet": (lambda: understated(GZIP, "gzip", MIB), INVALID),
    "small-brotli.parquet": (lambda: understated(BROTLI, "brotli", MIB), INVALID),
    "small-lz4.parquet": (lambda: understated(LZ4, "lz4", MIB), INVALID),
    "list.parquet": (long_list, TOO_LARGE),
    "lengths.parquet": (many_lengths, TOO_LARGE),
    "dictionary.parquet": (
        lambda: parquet([column(INT64)], dictionary(bytes(8), 2000 * MIB) + page(b"\1\2\0", 1, RLE_DICTIONARY)),
        TOO_LARGE,
    ),
    "null.parquet": (lambda: parquet([column(FIXED, OPTIONAL) | {2: 200 * MIB}], page(levels((0, 1)), 1)), TOO_LARGE),
    "deep.parquet": (lambda: parquet([group(1)] * 200_000 + [column(INT64)]), IN_PLANNING[0]),
    "paths.parquet": (
        lambda: parquet([group(4000, b"g" * MIB), *(column(INT64, name=b"%d" % n) for n in range(4000))]),
        IN_PLANNING[1],
    ),
    "keys.json": (lambda: b"{%s}" % b",".join(b'"%d":1' % n for n in range(17_000)), "declare those that you need"),
    "items.json": (wide_items, "its lists hold more than"),
    "commas.csv.gz": (lambda: gzip.compress(b"x\n" + b"," * MIB), "more than 16384 fields"),
}


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    limit = ["--planning-memory", "64MiB"]
    with Cluster(tmp_path_factory.mktemp("forged"), workers=1, memory="256MiB", coordinator_arguments=limit) as cluster:
        yield cluster


@pytest.mark.parametrize("name", FILES)
def test_it_is_refused(small_cluster, tmp_path, name):
    make, reason = FILES[name]
    (tmp_path / name).write_bytes(make())
    error = small_cluster.run(f"SELECT * FROM '{tmp_path / name}'", code=2 if reason in IN_PLANNING else 1).stderr
    assert reason in error and (name in error or reason in IN_PLANNING)
    assert small_cluster.query("SELECT 1 AS one").rows.to_pylist() == [{"one": 1}]


def test_rows_are_read_though_the_footers_total_is_zero(small_cluster, tmp_path):
    """Parquet's own collection of test files has one like it."""
    (tmp_path / "a.parquet").write_bytes(parquet([column(INT64)], page((7).to_bytes(8, "little"), 1), total_rows=0))
    assert small_cluster.query(f"SELECT x FROM '{tmp_path}/a.parquet'").rows.to_pylist() == [{"x": 7}]


def test_a_page_with_more_lengths_than_values_gives_only_its_values(small_cluster, tmp_path):
    """The library ignores the surplus, as long as that fits in memory."""
    (tmp_path / "a.parquet").write_bytes(many_lengths(MIB))
    assert small_cluster.query(f"SELECT x FROM '{tmp_path}/a.parquet'").rows.to_pylist() == [{"x": b""}]
