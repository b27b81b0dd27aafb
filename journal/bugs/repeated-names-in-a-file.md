# A name that a file repeats is numbered otherwise than in DuckDB

**Showed.** Under the CSV header `id,n,n,n,n`, `n_3` is the third column, and in DuckDB the fifth. An inferred Parquet file with two columns `a` is refused, with
the false reason that the sampled files lack `a`.

**Cause.** A repeated name in a header gets its position, where DuckDB counts the repeats. Parquet columns are matched by name, so the second has no place.

**Still open.** We tried DuckDB's numbers for CSV, and undid it. The test passed, but under `n,n,n` the name `n_2` silently went from the second column to the third.
A table that declares `n, n_2, n_3` for that header was refused as out of order, and so was a `COPY` of `SELECT *` to the table that the same script had made.
The guide lists the difference. Parquet's refusal is no wrong answer, and was left: every match by name would have to know of the new names.

**Cost.** None.

**Tests.** `test_repeated_names_in_a_file_are_numbered_as_in_duckdb` in `tests/input/test_exact_reading.py`, which is expected to fail.

**Found by** comparing inferred tables with DuckDB's, at 441de95.
