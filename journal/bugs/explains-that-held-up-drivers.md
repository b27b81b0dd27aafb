# One user's EXPLAINs held up everybody's drivers

**Showed.** With 64 slow EXPLAINs under way, no query ran through ADBC, which has each one described first.

**Cause.** All users shared 64 turns for both, in one queue.

**Fix.** Each user has a queue for EXPLAINs and another for the rest, with 8 turns each (`turns.rs`).

**Cost.** A user's ninth request waits. Eight users together can still take all turns, for `--planning-time`.

**Tests.** `test_one_users_explains_hold_up_nobody_else` in `tests/test_containment.py`.
