# Times of day were united with text as times

**Showed.** `SELECT written EXCEPT SELECT cutoff` took the text '9:30' for the time 09:30:00, where DuckDB keeps them apart. A row 'Total' below times failed the job.

**Cause.** [The rule](set-operations-met-in-other-types.md) that text wins in a set operation knew numbers, dates, timestamps and booleans, but not `TIME`.

**Fix.** Text wins over times of day too, unless each text is a time in quotes.

**Cost.** A text column that is united with times is now text, and so sorts by the alphabet. Cast it to `TIME` to have the old answer. Intervals beside text
are still refused, since their text would not be DuckDB's.

**Tests.** `test_times_of_day_are_united_with_text_as_text` and the one after it, in `tests/sql/test_implied_casts.py`.

**Found by** the testing of the fixes to SQL.
