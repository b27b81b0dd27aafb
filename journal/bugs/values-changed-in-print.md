# CSV and JSON output changed values

**Showed.** In CSV, empty text and NULL were each read back as the other. In JSON, NaN and the infinities were null, and
a time out of range was the text of an error.

**Cause.** Arrow's writers do so by default.

**Fix.** We write CSV ourselves: NULL is nothing, and empty text is `""`. JSON has `"NaN"`, `"Infinity"` and
`"-Infinity"` as text. A value that cannot be written is an error, in every format.

A later attack found two more. `SELECT *` of a join gave JSON with one key twice, of which readers keep one value: the second is now
`id_3`. In CSV, `['a, b']` and `['a', 'b']` were the same text: texts inside lists, structs and maps now have quotes.

**Cost.** A NULL that is alone in its row is now an empty line, which some other readers skip.

**Tests.** `tests/clients/test_results.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
