# A new certificate locked the workers out

**Showed.** After the files were replaced and the coordinators restarted, as the guide said, the running workers could
not join.

**Cause.** Workers read the certificate that they trust only at their start.

**Fix.** Every process reads the files again, at most once a second, when it makes or accepts a connection. Faulty files
leave the last sound ones in force.

**Cost.** Three small files are read once a second.

**Tests.** `test_a_certificate_is_changed_by_replacing_its_files` in `tests/sharing/test_strangers.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
