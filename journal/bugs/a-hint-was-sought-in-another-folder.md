# A Delta table in a bucket could not be used if its name had a space

**Showed** once every request to a bucket was confined to the allowed prefixes: `s3://lake/a table` failed with
"`a%2520table/_delta_log/_last_checkpoint` is outside the locations".

**Cause.** The library escapes the path of that one file twice. Before, the hint was merely never found, or was another table's.

**Fix.** `delta/log_cache.rs` undoes both escapes where that turns a path outside the table into one inside it.

**Cost.** None.

**Tests.** `test_a_table_whose_name_needs_escapes_keeps_to_its_own_folder` in `tests/output/test_delta_output.py`, and `tests/stores/test_clouds.py`.

**Found by** reviewing and testing the engine after 63ed452.
