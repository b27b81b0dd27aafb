# An escape of JDBC had our function's meaning

**Showed.** `{fn DAYOFWEEK(d)}` was 0 for a Sunday, and `{fn LOG(100)}` was 2. JDBC says 1 and 4.6.

**Cause.** The parser notes the braces, and nothing read that note.

**Fix.** The functions that mean the same in both are listed, and any other is refused in braces.

**Tests.** `tests/sql/test_function_escapes.py`.

**Found by** independent testing of the clients and connectors, at 31fb1c37.
