# A load that was sent again after a restore gave 0, and wrote nothing

**Showed** when the tables were restored from a backup, and `--state` was kept.

**Cause.** A repeat asked the table only about a failure.

**Fix.** It asks about a success too. If the table lacks the commit, the call gives 2, [with `--retry` too](a-retry-committed-a-committed-id.md). A table that is missing or
does not answer gives 75.

**Not chosen:** to run it anew unasked, as an empty `--state` does. A table that was dropped, or an exported folder that its reader has taken away,
looks the same, and that id would take effect twice. Records of 31a55ce and before name no table and are still trusted, since the tables of 63ed452
know no ids.

**Cost.** A repeat reads its table, and gives 75 during an outage.

**Tests.** `test_a_load_that_is_sent_again_after_a_restore_is_not_confirmed_without_its_rows`, `tests/commit/test_repeats.py`.

**Found by** independent testing of operations, at 31fb1c37.
