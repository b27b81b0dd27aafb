# Functions differed from their namesakes in other systems

**Showed.** `regexp_replace(s, '\<[^>]*\>', '', 'g')` removed the wrong letters. `'İSTANBUL' ILIKE 'istanbul'` was false. The milliseconds of
an interval lost their fraction from its third second on, and the `epoch` of a year had 360 days. `base64` had no padding. `map_extract`
gave `[NULL]` for a missing key. `length` of bytes counted letters. `to_time` read `.5` as 5 nanoseconds, and `%y` read 69 as 2069.
`sqrt` of a `FLOAT` had seven digits. A JSON array kept its spaces. A slice with a negative step lost items. `max` of 16-bit floats missed a NaN.
`count(x ORDER BY y)`, `avg` and their like panicked.

**Cause.** Each is a corner of DataFusion, Arrow or the `regex` crate. They were found by comparing each function with DuckDB's on edge values.

**Fix.** The arguments are respelled, or the function is our own. Floats of 16 bits are read as `FLOAT`. `ILIKE` still takes `ς` for `σ`:
otherwise `'ΟΔΟΣ' ILIKE 'οδος'` would be false, as it is in DuckDB.

**Cost.** `ILIKE` looks through its texts once more. `\<` is no longer the start of a word; write `\b`. A negative step, a backslash in a JSON path's
quoted key, and `to_time` with several formats are refused.

**Tests.** `tests/sql/test_corners.py`.

**Found by attacking the fix.** `INTERVAL '49 months' / 49` was 30 days. Valid JSON over 200 levels deep, or with a
number of over 4,300 digits, gave NULL for all its values. The year of `from_unixtime` of microseconds was NULL, and is now an error. `strftime`, `date_diff` and a cast to `TIMESTAMP` took
`from_unixtime(n, 'Asia/Tokyo')` in UTC, and all else by the clocks of Tokyo, as they now do too.

**Found by** reviewing and testing the engine after 63ed452.
