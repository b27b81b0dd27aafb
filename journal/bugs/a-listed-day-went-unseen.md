# A missing day that a filter listed erased its rows

**Showed.** `day IN (...)` with one day missing replaced an output without partitions, with exit 0, if text folders were listed as dates, if the column was cast, or if the filter stood above a `QUALIFY` or a `DISTINCT ON`.

**Cause.** The lists were DataFusion's guarantees about bare columns, among the filters that the optimizer had pushed into the scan. So a guard depended on an optimization.

**Fix.** Each filter of the plan is restated in the columns of the scans below it, whether or not it could be applied there. Any comparison by `=` or `IN` of a folders' column, perhaps cast, is a list.
That value is computed for each folder, and each constant must turn up. This also covers a list beside an `OR` or inside a `CASE`, `= ANY`, a row such as `(day, id)`, and the key of a full join.

| Other option | Against |
|---|---|
| Cast each constant back to the column's type | `1` does not give the folder `month=01`, and most functions have no way back |
| Refuse each filter on a folder that is no plain list | It refuses every range |

Only a plain list at the scan still shows that *no* folder can be missing, which lifts the third rule.

**Cost.** An overwrite that lists 2,000 folders of one row took 0.45 to 0.47 s, for 0.38 to 0.43 s before (three alternating runs, on a loaded machine).

**What the fix caused.** Its first form took any value that folders make for a list, whatever the comparison's sign. The tester of that fix found three faults.

| Showed | Cause | Mend |
|---|---|---|
| A plain `day IN (4, 5, 6)` erased a missing day beside `NOT list_contains(['test'], hub)` | The exclusion counted as a list of hubs. Days were checked only in combination with it, where the filter never holds | Only a comparison that helps a row to pass is a list. Those that bind every row are checked together, and each other one alone. Checking the former alone too refused sound work in random filters |
| `day = '2027-01-04' AND dayofweek(day) IN (1, 2, 3, 4, 5)` was refused, as were `coalesce(hub, 'ALL') = 'ALL'` and `lag(hub, 1, 'start') = 'start'` | A function's constant need not stand for a folder | Functions, `lag` and `lead` list nothing. A cast's constant is cast back to a date or an integer, so that other filters can rule it out |
| Planning over 9,000 folders took 5.4 s for 0.6 s with 40 computed comparisons | Each list went through all folders | Lists go through the folders that the scan reads |

**What is left.** A function's list, such as `strftime(day, '%d') IN ('01', '02')`, is not checked (`test_a_day_that_is_listed_by_a_function_is_waited_for`). Nothing tells it from a list of weekdays, which asks for no folder.
If text folders are listed by a cast, a range on the text itself does not excuse a listed folder that is missing.
A day that is missing from a range is [not noticed](../blank-and-missing-input.md#deciding-at-the-commit).

**Tests.** `tests/input/test_listed_folders.py`.

**Found by** the tester of the latest fixes.
