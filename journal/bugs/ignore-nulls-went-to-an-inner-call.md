# IGNORE NULLS went to an inner call

**Showed.** `last_value(max_by(v, at) IGNORE NULLS) OVER (ORDER BY day)` filled no gap, with exit 0. With `nullif(x, 0)` or `sum(v)` inside, the
query was refused.

**Cause.** The clause may also follow a call's bracket, so the parser gave it to the call that ended the argument.

**Fix.** [It is moved](../../crates/sql/src/fixes/null_treatment.rs) to the outer call, if that is one which can pass over NULLs.

**Cost.** None.

**Tests.** `test_ignore_nulls_after_an_inner_call_belongs_to_the_window` in `tests/sql/test_names.py`.

**Found by** the testing of SQL.
