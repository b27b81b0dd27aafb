# Pinning and dividing tables without reading them

**The problem.** The real job has 400,000 files, and the coordinator must plan it in seconds. So beyond the listing,
nothing at submit may cost a request for each file.

**Pieces are fractions.** A part is "piece 3 of 8". For text the worker turns that into the lines that start in its
share of the bytes. For Parquet it reads the footer, takes its share of the rows, and moves each end to the edge of a
row group if one is near. The alternative, cutting at row groups on the coordinator, needs every footer, and cannot
split a file that has one large row group.

**Schemas and sizes come from a sample**: up to 64 Parquet footers or 16 text files for a schema, and 4 files for
sizes. The cost is that a column which only unsampled files have is not found, and must be declared. A value that does
not fit the sampled type is an error, never a changed value.

**A wrong guess.** The ratio of compression was first taken from one block of text. zstd has by then consumed the
input of the next block too, and a test found the estimate off by more than a factor of two. It now comes from a
mebibyte of text.

**Ranges, not streams.** Files are fetched in ranges (then of 2 MiB, [now of 16](spreading-a-scan.md)), [well ahead](downloading-ahead.md), each with the pinned ETag. One
long response would sit idle while a slow query computes, and needs a timeout that cannot tell that from a dead server.
A range has a short timeout, is retried alone, and works the same on a folder. This was not timed against streaming.

**The test server builds apart.** In the workspace, `s3s` adds features to `digest`, `simdutf8` and `arrayvec`, and so
changes how the product is compiled. `tools/test-s3` has a lock file of its own.

**That "never a changed value" was not true.** We read files from pyarrow, DuckDB and Polars beside DuckDB, and found
these silent changes. Each has a test, most in [`test_foreign_files.py`](../tests/input/test_foreign_files.py).

| Input | Was read as | Now |
|---|---|---|
| An unsampled file with 1.26, where the others have one decimal place; a timestamp among dates, in CSV too | 1.3; a date | An error |
| Spark's timestamp of the year 9999, inside a list, struct or map | 1816 | Exact |
| An interval of 14 months and 3 days | 3 days | Exact |
| 1e-20 in one file and decimals in another | 0 | Doubles |
| The JSON key or struct field `userId`, declared without quotes | NULL | Matched |
| The folder `k=`, which all three writers give to empty text | NULL | Empty text |
| A CSV header after a blank line, with declared columns of text | A row | A header |
| A Parquet footer whose total of rows is 0, though its row groups have some | No rows | All rows |
| `1e65537` as a decimal | 10.00 | An error |

Pruning by statistics agreed with DuckDB on 116 of 117 conditions, over unsigned integers, cut strings, decimals and
casts. In the other, DuckDB left NaN out of `f >= -1.5` when it read an Arrow table, and we keep it, as the greatest value.
