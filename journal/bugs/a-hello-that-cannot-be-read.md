# A worker of an older build was refused without a reason

**Showed.** The coordinator logged "Hit the end of buffer", and the worker guessed that another had its name.

**Cause.** The hello was decoded whole before its version was compared, and it has gained a field.

**Fix.** A hello that cannot be decoded is answered with a refusal that names the coordinator's version.

**Cost.** None.

**Tests.** `test_a_worker_whose_hello_has_other_fields_is_told_that_its_version_differs` in `tests/sharing/test_security.py`.

**Found by** reviewing and testing the engine after 63ed452.
