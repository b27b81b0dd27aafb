# A user could abort another's statement from a second cluster

**Showed** when he sent any statement on the catalog with her job's id, and pressed Ctrl-C.

**Cause.** An abort names only an id and a run. The venue knew the user, but was not asked if both runs had one log, and many statements
have none.

**Fix.** The venue's user is always compared, and a run on the catalog also holds a file that goes by its id alone. An admin may still join
any run. Putting the user into the abort would have let an id that was cancelled on a cluster commit in a `run` without one, whose user has
another name.

**Cost.** One more small file for each statement that changes the catalog.

**Tests.** `test_a_user_cannot_cancel_anothers_job_from_a_second_cluster`.

**Found by** independent testing of the core, at 31fb1c37.
