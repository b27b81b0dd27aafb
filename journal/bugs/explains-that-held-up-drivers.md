# One user's EXPLAINs held up everybody's drivers

**Showed.** With 64 slow EXPLAINs under way, no query ran through ADBC, which has each one described first.

**Cause.** All users shared 64 turns for both, in one queue.

**Fix.** Each user has a queue for EXPLAINs and another for the rest, with 8 turns each (`turns.rs`).

Four users together could still take all turns. So could two with the 64 in which jobs are prepared, for as long as their storage hung. Each queue
now has one turn of its own besides.

**Cost.** A user's ninth request waits. Users who share one name share that turn.

**Tests.** `test_one_users_explains_hold_up_nobody_else` and `test_scripts_whose_storage_hangs_keep_no_other_users_script_from_being_prepared` in
`tests/sharing/test_containment.py`, and the one in `turns.rs`.

**Found by** the outside review of 63ed452, which gave the first cases.
