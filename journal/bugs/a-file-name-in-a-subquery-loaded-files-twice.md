# A file name in a subquery loaded files twice

**Showed.** A load with `WHERE NOT EXISTS (SELECT 1 FROM loaded WHERE source = input_file_name())` stored every file again each night.

**Cause.** The call meant the nearest table, and so gave the name of a Parquet file of `loaded`.

**Fix.** In a subquery's condition, it is refused as ambiguous where it meets one of that subquery's columns. That was first looked for in the plan, where a view or a `WITH` query that a
subquery reads is a part of it, so those were refused too. It is now looked for as names are bound, and only where an outer table is in sight.

**Cost.** A subquery that does mean its own file there must first select it as a column.

**Tests.** `test_a_load_of_only_the_new_files_loads_none_twice`, `test_a_with_query_that_checks_its_file_names_may_be_read_in_a_subquery`.

**Later.** Independent testing of that fix found that it refused a `QUALIFY` whose window is ordered by the file's name. Windows are now left out of the search
(`test_a_subquery_may_rank_its_rows_by_their_files`).

**Found by** independent testing of SQL, at 5706267c.
