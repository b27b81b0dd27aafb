"""Hands data frames to the program, each as an Arrow stream in a file without a name."""

import datetime
import numbers
import sys
import weakref
from collections.abc import Iterable, Iterator
from typing import IO, Any

import pyarrow

MOST_BYTES = 4 << 30
# Streams that can be read only once, and that a call has begun to read, by their `id`.
_SPENT: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()


def write(frame: Any, file: IO[bytes]) -> None:
    """Raises whatever the frame's library does, if the frame cannot be had as Arrow."""
    pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")
    # Polars would give the objects' addresses.
    if polars is not None and isinstance(frame, polars.DataFrame) and polars.Object in frame.dtypes:
        raise TypeError("it has a column of Python objects: convert that first")
    if pandas is not None and isinstance(frame, pandas.DataFrame):
        frame = _from_pandas(_with_named_index(frame))
    if not hasattr(frame, "__arrow_c_stream__"):
        raise TypeError(f"a {type(frame).__name__} is no data frame, since it lacks __arrow_c_stream__")
    batches = _open(frame)
    schema = batches.schema
    if pyarrow.binary(8) in schema.types:
        raise TypeError("a fixed_size_binary(8) may hold the addresses of Polars' objects: convert that column first")
    # A frame that has a length is in memory, and is measured before any of it is written. A stream may be endless.
    if hasattr(frame, "__len__"):
        batches = list(batches)
        _check_size(sum(map(pyarrow.ipc.get_record_batch_size, batches)))
    else:
        batches = _at_least_one(batches)
    with pyarrow.ipc.new_stream(file, schema) as stream:
        for batch in batches:
            stream.write_batch(batch)
            _check_size(file.tell())
    file.flush()


def _open(frame: Any) -> Any:
    if not isinstance(frame, pyarrow.RecordBatchReader):
        return pyarrow.RecordBatchReader.from_stream(frame)
    if id(frame) in _SPENT:
        raise ValueError("an earlier call has read this stream, so open it anew")
    _SPENT[id(frame)] = frame
    # It is read as it is. Through Arrow's C interface, a batch of other types would be taken for one of the stream's.
    return frame


def _at_least_one(batches: Iterable[pyarrow.RecordBatch]) -> Iterator[pyarrow.RecordBatch]:
    """A stream that has been read to its end looks like one without rows."""
    batches = iter(batches)
    if (first := next(batches, None)) is None:
        raise ValueError("the stream gives no batch, as if it had been read already. For no rows, give an empty table")
    yield first
    yield from batches


def _from_pandas(frame: Any) -> pyarrow.Table:
    table = pyarrow.Table.from_pandas(frame, preserve_index=False)
    for name, column in frame.items():
        values = getattr(column.dtype, "categories", column)
        if values.dtype == object:
            _check_alike(name, values.dropna().tolist())
    return table


def _check_alike(name: object, values: list[Any]) -> None:
    """Arrow takes a type from the first object and forces the others into it, so that a time may become its day."""
    pandas = sys.modules["pandas"]
    if {*map(type, values)} <= {str, type(None)}:
        return
    values = [it for it in values if pandas.api.types.is_list_like(it) or not pandas.isna(it)]
    kinds = {*map(_kind, values)}
    if len(kinds) > 1:
        raise TypeError(f"the column {name!r} has mixed objects ({', '.join(sorted(kinds))}): convert it first")
    if kinds == {"time with a zone"} or any(getattr(it, "nanosecond", 0) for it in values):
        raise TypeError(f"the objects in the column {name!r} would lose their zones or nanoseconds: convert it first")
    if kinds == {"list"}:
        _check_alike(name, [item for items in values for item in items])
    elif kinds == {"dict"}:
        for key in {key for fields in values for key in fields}:
            _check_alike(f"{name}.{key}", [fields.get(key) for fields in values])


def _kind(value: Any) -> str:
    """Objects of one kind go into one type exactly, or else Arrow refuses them."""
    types = sys.modules["pandas"].api.types
    if types.is_bool(value):
        return "bool"
    for kind in (datetime.datetime, datetime.date, datetime.time, datetime.timedelta, numbers.Number, str, dict):
        if isinstance(value, kind):
            return kind.__name__.lower() + (" with a zone" if getattr(value, "tzinfo", None) else "")
    if isinstance(value, bytes | bytearray | memoryview):
        return "bytes"
    return "list" if types.is_list_like(value) else type(value).__name__


def _check_size(size: int) -> None:
    if size > MOST_BYTES:
        raise ValueError("it takes over 4 GiB as Arrow: send it in pieces, or as Parquet files")


def _with_named_index(frame: Any) -> Any:
    """Makes columns of the levels of the index that have names, unless they only repeat a column."""

    def is_repeat(name: Any) -> bool:
        return name in frame.columns and frame[name].array.equals(frame.index.get_level_values(name).array)

    levels = [name for name in frame.index.names if name is not None and not is_repeat(name)]
    return frame.reset_index(level=levels) if levels else frame
