# A key that may fail either failed for excluded rows, or was no key

**Showed.** `a JOIN b ON a.g = b.g WHERE a.t::INT = b.n` paired all rows of each `g`, and did not end on 300,000 rows. With the
equality in the ON it was quick, but failed on a text such as "n/a" in a row that had no partner by `g`. So did a correlated subquery.

**Cause.** A key is computed for all rows of its side, before any are paired. A condition waits for the pairs.

**Fix.** `planner/src/join/risky_keys.rs` takes such a key as NULL where it fails, and runs one more stage that looks for those rows.
If there are any, they alone are joined on the other keys, with the equality as a condition. So a row fails the job exactly if it
has a partner. An equality in a WHERE goes to its join as a lenient copy, whose failing pairs are passed on, since a later join may
yet drop them. Among tables with commas, an only key comes after the joins of its table by other keys.
 Merely making the key NULL would have been cheaper, but drops in silence a row that should fail.

**Cost.** The last steps of that side, usually a scan, run twice. A join's only key is still computed for all rows, since each
failing row would otherwise be paired with the whole other side. Plans differ, so let running jobs end before an upgrade.

**Tests.** In `tests/sql/test_excluded_rows.py`: `test_a_key_does_not_fail_on_rows_that_need_no_partner`, and the cases named `second_key`
and `cast_of_text`.

**Found by** reviewing and testing the engine after 63ed452.
