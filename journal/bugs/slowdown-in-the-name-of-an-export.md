# A large export never succeeded with `SlowDown` in its name

**Showed** on SeaweedFS, for a file of over 8 MiB.

**Cause.** The answer that completes an upload repeats the key, and the library searches all of it for two words.

**Fix.** Our HTTP client decides by the `<Error>` element, and takes those words out of an answer that has none.

**Test.** `test_a_large_export_may_have_slowdown_in_its_name`.

**Found by** independent testing of public reports, at 31fb1c37.
