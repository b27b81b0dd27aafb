# A secret given to SET was shown to other users

**Showed.** `SET s3_secret_access_key = '...'` is refused, and the error, which everybody can see in the list of jobs,
quoted the line.

**Cause.** Only the secrets of `OPTIONS` and of URLs were hidden.

**Fix.** A SET is refused before it is parsed, and its value is hidden in any line that an error shows, whatever the
setting's name.

**Cost.** None.

**Tests.** `test_secrets_appear_nowhere` in `tests/test_security.py`.
