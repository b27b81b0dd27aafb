# `sync_all_columns` rounded the stored rows

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** on a day whose file had only whole numbers.

**Cause.** The table was rewritten with a plain `CAST`.

**Fix.** A column changes its type only if every value survives a cast there and back. The rewrite checks that again. Otherwise the type stays, so that such a
day needs no repair.

**Cost.** One more scan of the column, in each run whose type differs.

**Tests.** `test_sync_all_columns_rounds_no_stored_value`.
