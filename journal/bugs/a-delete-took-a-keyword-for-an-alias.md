# A `DELETE` took a keyword for an alias

**Showed.** `DELETE FROM t RETURNING` deleted every row.

**Cause.** Any word after the table but `USING`, `SET` and `WHERE` was its alias.

**Fix.** An alias that ends the statement, where nothing could use it, must be no keyword.

**Tests.** `test_an_edit_that_could_mean_something_else_is_refused`, in `tests/warehouse/test_edit_meaning.py`.

**Found by** independent testing of public reports, at 31fb1c37.
