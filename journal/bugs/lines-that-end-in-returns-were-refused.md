# Lines that end in a carriage return were refused

**Showed.** Excel's "CSV (Macintosh)" was refused, although it has one reading. So was such JSON.

**Cause.** Lines were cut only at line feeds.

**Fix.** If the first 64 KiB have returns and no line feed outside quotes, the two bytes are exchanged as they are read, so no parser knows of it. CSV exchanges
them back in quoted values. Turning returns into feeds would have changed those values.

**Still open.** JSON lines with the other end than their file began with are one malformed line, so `on_malformed=skip` counts them as one.

**Cost.** A later piece fetches 8 KiB of its file's start in place of 8 bytes, and makes another request if no line ends there.

**Tests.** `test_lines_that_end_in_a_carriage_return_are_read` and the three after it, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
