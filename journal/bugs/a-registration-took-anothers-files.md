# A registration took another's files

**Showed.** A user registered one part of another's exported folder. And two users' queued registrations of one file both committed.

**Cause.** Nobody looked for an export's verdict in the folder above a file, nor at the catalog again after the job was prepared.

**Fix.** Both are done now. The second check is part of the edit, so it holds for the very version that is committed, but it follows no links.

**Test.** `tests/sharing/test_claims.py`.

**Found by** independent testing of the operator's tools, at 50d8d599.
