# A struck user's open ingest went on

**Found** by independent testing of the clients, at 50d8d599.

**Showed** when a user who had been struck sent more rows, and a new job replaced the table. An admin had no job to cancel.

**Cause.** A token was checked only with a request's headers, and an ingest's body may take any time.

**Fix.** Every user's request checks its token again with each piece of its body, and at the end. A check in the ingest alone would have left a slow submission over HTTP.

**Cost.** An upload also fails if its token is replaced or loses a right meanwhile. Each piece is compared with all tokens, which was not timed.

**Tests.** `test_a_user_who_is_struck_during_an_ingest_submits_no_job`.
