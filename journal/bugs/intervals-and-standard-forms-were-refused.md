# Some uses of intervals, and some standard forms, were refused

**Showed.** `avg` of an `INTERVAL`. A difference of times `BETWEEN` texts, `IN` them, as the step of a series, or with days as the default of its `lag`.
`trim(BOTH FROM s)`, a `ROLLUP` among `GROUPING SETS`, and `DESCRIBE FROM t WHERE ...`. `avg(NULL)` failed the job.

**Cause.** DataFusion has no implied cast between text, intervals and differences of times, and its parser lacks those forms.

**Fix.** Those values meet as intervals. The average is an exact sum divided by a count, to the nearest microsecond. The forms are respelled.

The `median` of a difference of times stays refused. DuckDB gives the lower of the middle two, where a median of numbers lies between them, so
either answer would surprise somebody.

**Cost.** None.

**Tests.** `test_intervals_and_differences_of_times_meet_what_duckdb_lets_them` in `tests/sql/test_corners.py`, and
`test_standard_forms_that_the_parser_lacks_are_answered` and the one after it in `tests/sql/test_names.py`.

**Found by** going through the refusals that the README listed and their relatives.
