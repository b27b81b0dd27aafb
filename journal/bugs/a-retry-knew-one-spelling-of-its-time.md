# A retry knew only one spelling of its time

**Showed.** A model stamped its rows with `run_started_at.strftime(...)`, and its post-hook deleted older stamps. The retry deleted
every row. A table with such a stamp counted as edited, so its hooks ran twice.

**Cause.** The adapter looked for ISO times in the rendered text.

**Fix.** A retry's `run_started_at` notes each text that is made of it, and what the first try's would have been. The first fix
searched the templates and their macros for the name instead. That missed a `var`, took hooks in `config()` and columns of that name
for stamps, and hid edits. Giving a retry the first try's id and time was not built, since `on-run-start` and `run_query` run in every
try, and rows that they tag would be found twice.

**Cost.** A stamp of under eight characters is not seen. One that is put together from `.year` and the like took [another fix](a-retry-misses-what-jinja-computes.md).

**Tests.** `tests/dbt_adapter/test_retried_like_calm.py` and `test_changes_between_tries.py`.

**Found by** independent testing of the clients, at 50d8d599, and of the first fix, at 37252cbb.
