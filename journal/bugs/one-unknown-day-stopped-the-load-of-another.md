# One unknown day stopped the load of another

**Showed.** A partition `unknown` among inferred days failed `INSERT OVERWRITE ... PARTITION (day = '2027-01-05')`, and a `MERGE` with that condition.

**Cause.** The condition was planned as a value, so the check of inferred text told false from NULL. That of `replace_where` was new since 31fb1c37.

**Fix.** It is planned under `IS TRUE`.

**Tests.** `test_one_unknown_day_does_not_stop_the_load_of_another` in `tests/warehouse/test_edit_names.py`.

**Found by** independent testing of answers in plain use, at 50d8d599.
