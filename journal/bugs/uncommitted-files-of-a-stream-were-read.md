# Files that a stream of Spark's had not committed were read as rows

**Showed.** A folder that Structured Streaming writes gave a batch's rows twice, if that batch had failed once and been run again.

**Cause.** The files of the failed attempt stay in the folder. Only the log in `_spark_metadata` says which count, and it was passed over as hidden.

**Fix.** [That log is read](../../crates/tables/src/stream_log.rs) when a listing meets it. Other files in its folder are left out, with a note.
The job fails instead if the log has a gap, or if it also names a file that is gone, as after another program has merged the files.

At first a log without a batch was overlooked if it was an empty folder, and left out every file if it held a stray checksum. It is a new stream's, or
one that somebody has emptied, and the right answers differ. So it fails the job too. On a disk an empty log is looked for only directly in the location.

**Cost.** Planning reads the log from its last compact file on. Files that another writer has put in such a folder are left out too, as in Spark.

**Tests.** `test_files_that_a_stream_has_not_committed_are_left_out` and the two after it, and `test_the_marker_of_a_streams_log_counts_as_a_log`, in
`tests/input/test_listings.py`.

**Found by** reviewing and testing the engine after 63ed452.
