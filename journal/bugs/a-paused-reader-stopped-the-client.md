# A reader that paused stopped the whole client

**Showed** in two ways, under a pager or a slow loader. The client ignored SIGTERM and Ctrl-C. And after a pause of 36 s, 5 of 20 clients gave up in the
middle of their rows with 75, "no coordinator answers".

**Cause.** Rows were written by the one task that also listened for signals and fetched the next parts. A request that was left half done was closed by the
coordinator, and by then its patience had run out.

**Fix.** Each batch is written on another thread. Parts are fetched four at a time, and those requests run to their end while the four before them are printed.

**What failed.** At first a client that could start no further thread panicked. It now prints in place (`test_a_client_that_gets_no_further_thread_prints_its_rows`).

**Still open.** If its messages go into the same full pipe, the one that says "interrupted" holds it too.

**Cost.** The client holds up to eight parts, of about 4 MiB each, where it held four. The first rows wait for the first four parts.

**Tests.** `test_a_signal_stops_a_client_whose_reader_has_paused` and the test after it, in `tests/commit/test_exit_codes.py`.

**Found by** the testing of the clients.
