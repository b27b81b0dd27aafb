# An export whose upload was ended is never published

**Showed.** A coordinator died before it completed an export to one file in a bucket, and the unfinished upload was then ended, as by a lifecycle rule. The job stayed `unknown`,
although its draft was whole.

**Cause.** A commit has one ticket for ever. None is offered after that one is spent.

**Still open.** No fix was built. A second ticket fell on paper: a store says the same of a completed upload as of an ended one. So if a reader collected the file
before the mark was written, the bucket looks exactly as here, and the id would export twice. Where an older file is being replaced, a ticket that recorded that
file's version could prove that it was never redeemed.

**Tests.** Expected to fail: `test_an_export_is_published_although_its_unfinished_upload_was_ended`.

**Found by** independent testing of the core, at 5706267c.
