"""Writes Parquet files byte by byte, so that they can claim what no library would let them."""

import itertools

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
    fields = [(number - last, *thrift(value[number])) for last, number in itertools.pairwise([0, *numbers])]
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
