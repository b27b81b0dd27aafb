# `cancel` wrote its abort inside another table, and even inside `_delta_log`

**Cause.** A destination was judged only as its job was prepared, and a cancel may come before that.

**Fix.** The cancel makes the same checks of the place.

**Tests.** `test_a_cancel_writes_nothing_where_its_job_would_be_refused`.

**Found by** independent testing of the fixes to outcomes, at ae065515.
