"""A small file that asks for more memory than there is fails its own job, and harms nobody else."""

import gzip

import pyarrow as pa
import pytest
from harness import Cluster

MIB = 1 << 20
INT64, BYTE_ARRAY, FIXED = 2, 6, 7
REQUIRED, OPTIONAL, REPEATED = range(3)
PLAIN, RLE, DELTA_LENGTH_BYTE_ARRAY, RLE_DICTIONARY = 0, 3, 6, 8
GZIP, BROTLI, LZ4 = 2, 4, 5


def unsigned(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + unsigned(number >> 7)


class Long(int):
    pass


def thrift(value):
    """A value's type and its bytes, in Thrift's compact form. A struct is a dict, by the numbers of its fields."""
    match value:
        case int():
            return 6 if isinstance(value, Long) else 5, unsigned(value << 1)
        case bytes():
            return 8, unsigned(len(value)) + value
        case list():
            kind = thrift(value[0])[0] if value else 12
            return 9, bytes([0xF0 | kind]) + unsigned(len(value)) + b"".join(thrift(item)[1] for item in value)
    numbers = sorted(value)
    fields = [(number - last, *thrift(value[number])) for last, number in zip([0, *numbers], numbers)]
    return 12, b"".join(bytes([step << 4 | kind]) + body for step, kind, body in fields) + b"\0"


def page(body, values, encoding=PLAIN, claimed=None):
    return thrift({1: 0, 2: claimed or len(body), 3: len(body), 5: {1: values, 2: encoding, 3: RLE, 4: RLE}})[1] + body


def dictionary(body, values):
    return thrift({1: 2, 2: len(body), 3: len(body), 7: {1: values, 2: PLAIN}})[1] + body


def runs(*pairs):
    return b"".join(unsigned(count << 1) + bytes([value]) for value, count in pairs)


def levels(*pairs):
    return len(runs(*pairs)).to_bytes(4, "little") + runs(*pairs)


def column(kind, repetition=REQUIRED, name=b"x"):
    return {1: kind, 3: repetition, 4: name}


def group(children, name=b"g"):
    return {3: REQUIRED, 4: name, 5: children}


def parquet(schema, pages=b"", codec=0, total_rows=None):
    size, rows = Long(len(pages)), Long(1 if pages else 0)
    chunk = {1: schema[-1][1], 2: [PLAIN], 3: [b"x"], 4: codec, 5: rows, 6: size, 7: size, 9: Long(4)}
    groups = [{1: [{2: Long(4), 3: chunk}], 2: size, 3: rows}] if pages else []
    total_rows = rows if total_rows is None else Long(total_rows)
    _, footer = thrift({1: 1, 2: [{4: b"root", 5: 1}, *schema], 3: total_rows, 4: groups})
    return b"PAR1" + pages + footer + len(footer).to_bytes(4, "little") + b"PAR1"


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
