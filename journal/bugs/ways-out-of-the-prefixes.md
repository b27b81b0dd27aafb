# A table's name or its log led out of the allowed prefixes

**Showed.** With SQL alone, a table at `s3://data/open/%2e%2e/closed` gave the columns and statistics of a forbidden
table. A checkpoint could name a sidecar anywhere in its bucket, or on any HTTP server. A table under `run=06%3A00`
could be written, but never read again.

**Cause.** Only the first path of a bucket was checked. Delta's library puts listed names into URLs without escaping
them, and so decodes them once too often. It also fetches by itself any sidecar whose URL looks signed.

**Fix.** `storage/confined.rs` checks every request to a bucket, as was already done for folders. The library is given
escaped names (`delta/log_cache.rs`), and its reader of Parquet refuses HTTP (`delta/no_http.rs`).
In a bucket it did not decode a deletion vector's URL at all, so it is now given that file as the root of a store.

**Cost.** One comparison of prefixes for each request.

**Tests.** `tests/sharing/test_prefixes.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
