# A name that a file repeats is numbered otherwise than in DuckDB

**Showed.** Under the CSV header `id,n,n,n,n`, `n_3` is the third column, and in DuckDB the fifth. An inferred Parquet file with two columns `a` is refused, with
the false reason that the sampled files lack `a`.

**Cause.** A repeated name in a header gets its position, where DuckDB counts the repeats. Parquet columns are matched by name, so the second has no place.

**Still open.** We did not try DuckDB's numbers. They would silently give another column to each script that is right today, and tables that were made of such
files would refuse appends. The guide now lists the difference. For Parquet, every match by name would have to know of the new names, which is no small change.

**Cost.** None.

**Tests.** `test_repeated_names_in_a_file_are_numbered_as_in_duckdb` in `tests/test_exact_reading.py`, which is expected to fail.

**Found by** a tester who compared inferred tables with DuckDB's, at 441de95.
