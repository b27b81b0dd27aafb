"""Hands data frames to the program, each as an Arrow stream in a file without a name."""

import sys
from typing import IO, Any

import pyarrow

MOST_BYTES = 4 << 30


def write(frame: Any, file: IO[bytes]) -> None:
    """Raises whatever the frame's library does, if the frame cannot be had as Arrow."""
    pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")
    # Polars would give the objects' addresses.
    if polars is not None and isinstance(frame, polars.DataFrame) and polars.Object in frame.dtypes:
        raise TypeError("it has a column of Python objects: convert that first")
    if pandas is not None and isinstance(frame, pandas.DataFrame):
        frame = pyarrow.Table.from_pandas(_with_named_index(frame), preserve_index=False)
    if not hasattr(frame, "__arrow_c_stream__"):
        raise TypeError(f"a {type(frame).__name__} is no data frame, since it lacks __arrow_c_stream__")
    batches = pyarrow.RecordBatchReader.from_stream(frame)
    schema = batches.schema
    # A frame that has a length is in memory, and is measured before any of it is written. A stream may be endless.
    if hasattr(frame, "__len__"):
        batches = list(batches)
        _check_size(sum(map(pyarrow.ipc.get_record_batch_size, batches)))
    with pyarrow.ipc.new_stream(file, schema) as stream:
        for batch in batches:
            stream.write_batch(batch)
            _check_size(file.tell())
    file.flush()


def _check_size(size: int) -> None:
    if size > MOST_BYTES:
        raise ValueError("it takes over 4 GiB as Arrow: send it in pieces, or as Parquet files")


def _with_named_index(frame: Any) -> Any:
    """Makes columns of the levels of the index that have names, unless they only repeat a column."""

    def is_repeat(name: Any) -> bool:
        return name in frame.columns and frame[name].array.equals(frame.index.get_level_values(name).array)

    levels = [name for name in frame.index.names if name is not None and not is_repeat(name)]
    return frame.reset_index(level=levels) if levels else frame
