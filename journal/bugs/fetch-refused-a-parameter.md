# `FETCH FIRST ? ROWS` was refused

**Showed.** The standard's way to page, `OFFSET ? ROWS FETCH FIRST ? ROWS ONLY`, gave "Expected: a value, found: (" over ADBC and JDBC.

**Cause.** A bound number is written into the script in brackets, and the parser takes only a bare one there.

**Fix.** An integer after `FETCH FIRST` or `FETCH NEXT` is written bare, as the offset of a frame is.

**Cost.** None.

**Tests.** `test_a_parameter_may_count_the_rows_to_fetch` in `tests/clients/test_flight.py`, and `test_a_page_of_rows_can_be_bound` in `tests/clients/test_jdbc.py`.

**Found by** the testing of SQL.
