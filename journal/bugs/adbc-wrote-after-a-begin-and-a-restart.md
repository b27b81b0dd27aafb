# ADBC wrote after a refused `BEGIN` and a restart

**Showed.** A query, a refused `BEGIN`, a restart of the coordinator, and then a `DELETE` committed.

**Cause.** A cursor prepares its statement, and the `BEGIN` was refused there. That answer is a stream, whose header [the driver drops](adbc-dropped-the-word-of-its-begin.md). So it kept the word "autocommit", and only the old coordinator's memory knew better.

**Fix.** A `BEGIN` is refused as not supported. A cursor then tries it unprepared, and the second refusal is no stream, so the driver takes its word.

**What is left.** `executescript("BEGIN")` and `set_autocommit(False)` have only streamed answers. A record of each in `--state` would end that, and was not built. Believing no word after a restart would refuse every loader after each takeover.

**Tests.** `test_a_refused_begin_outlasts_a_restart`, whose case of `executescript` is expected to fail.

**Found by** the tester of the latest fixes.
