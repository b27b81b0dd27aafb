# An export whose upload was ended is never published

**Showed.** A coordinator died before it completed an export to one file in a bucket, and the unfinished upload was then ended, as by a lifecycle rule. The job stayed `unknown`,
although its draft was whole.

**Cause.** A commit has one ticket for ever. None is offered after that one is spent.

**Fix.** None was tried.

**Tests.** Expected to fail: `test_an_export_is_published_although_its_unfinished_upload_was_ended`.

**Found by** independent testing of the core, at 5706267c.
