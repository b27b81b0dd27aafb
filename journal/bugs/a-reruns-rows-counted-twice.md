# A rerun's rows counted twice

**Showed.** The loss of a worker failed a query whose 130 MiB of rows fit where 175 MiB were allowed.

**Cause.** Each attempt stored its parts under names of its own, and all counted until the job ended.

**Fix.** A part is named by its task, its place and a hash of its bytes. Tasks repeat byte for byte, so a rerun writes the same names,
and each counts once. Deleting a lost attempt's parts would need a verdict on a worker that may return.

**Cost.** One hash of each part. A rerun whose bytes differ still takes room twice.

**Tests.** `test_a_large_result_still_fits_after_its_worker_was_lost`.

**Found by** independent testing of recovery, at 31fb1c37.
