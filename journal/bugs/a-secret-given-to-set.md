# A secret given to SET was shown to other users

**Showed.** `SET s3_secret_access_key = '...'` is refused, and the error, which everybody can see in the list of jobs,
quoted the line.

**Cause.** Only the secrets of `OPTIONS` and of URLs were hidden.

**Fix.** A SET is refused before it is parsed, and its value is hidden in any line that an error shows, whatever the
setting's name.

Thirteen other spellings still showed a key, such as `PRAGMA`, `password = '...'`, an option without quotes, and DuckDB's
`s3://b/f?s3_secret_access_key=...`. Those are now hidden or refused, and the parser's debug log, which has every word, is off.

**Cost.** Keys are found by the names beside them, and [other names](a-secret-under-another-name.md) needed another cure. A long text that is
compared with a column such as `password` is hidden in errors too. A name in a bucket cannot end in a query that holds a key.

**Tests.** `test_secrets_appear_nowhere` in `tests/sharing/test_security.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
