# A missing day that a filter listed erased its rows

**Showed.** `day IN (...)` with one day missing replaced an output without partitions, with exit 0, if text folders were listed as dates, if the column was cast, or if the filter stood above a `QUALIFY` or a `DISTINCT ON`.

**Cause.** The lists were DataFusion's guarantees about bare columns, among the filters that the optimizer had pushed into the scan. So a guard depended on an optimization.

**Fix.** Each filter of the plan is restated in the columns of the scans below it, whether or not it could be applied there. Any comparison by `=` or `IN` of a value that only folders make is a list.
That value is computed for each folder, and each constant must turn up. This also covers a list beside an `OR` or inside a `CASE`, `= ANY`, a row such as `(day, id)`, and the key of a full join.

| Other option | Against |
|---|---|
| Cast each constant back to the column's type | `1` does not give the folder `month=01`, and most functions have no way back |
| Refuse each filter on a folder that is no plain list | It refuses every range |

Only a plain list at the scan still shows that *no* folder can be missing, which lifts the third rule.

**Cost.** A list of computed values, such as `month(day) IN (1, 2, 3)`, needs a folder for each, or `may_be_empty`.
An overwrite that lists 2,000 folders of one row took 0.45 to 0.47 s, for 0.38 to 0.43 s before (three alternating runs, on a loaded machine).

**What is left.** The optimizer makes a range of `year(day) = 2027`. A day that is missing from a range is [not noticed](../blank-and-missing-input.md#deciding-at-the-commit).

**Tests.** `tests/input/test_listed_folders.py`.

**Found by** the tester of the latest fixes.
