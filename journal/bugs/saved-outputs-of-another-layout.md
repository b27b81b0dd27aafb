# Outputs that 31fb1c37 had saved read as empty

**Showed.** A job's outputs were in `--overflow` when its cluster was upgraded without a drain. It committed 2,000 of 96,000 rows, with
exit 0.

**Cause.** [Tying blocks to their outputs](a-block-of-another-output-passed.md) widened the index's entries, on the wrong assumption
that no shuffle file outlives its version. Saved ones do. The old index still parsed and had the right hash, and the job log's format
had not been raised, so the job was not begun again.

**Fix.** The job log has format 11, so a job of format 10 starts from its first stage. The layout's number also seeds the index's hash.

**Cost.** 31fb1c37 no longer opens a `--state` with live jobs of this version.

**Tests.** `test_an_unfinished_job_goes_on_with_the_files_that_it_had_listed` in `tests/upgrade/test_upgrade.py` asks that the job has
begun again. The case itself needs both programs, and is not in the suite.

**Found by** independent testing of the fixes to recovery, at 81c1925e. No release had it.
