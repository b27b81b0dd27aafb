# `--retry` committed an id again after its table was rebuilt, moved or unmounted

**Cause.** [An earlier fix](a-success-was-repeated-from-memory.md) took any absence of the commit for a restore from a backup.

**Fix.** Such an id is refused, with `--retry` too. So a load that a restore took away needs a new id. Comparing table ids was not chosen, since an export has none.

**Tests.** `tests/commit/test_moved_outputs.py`.

**Found by** independent testing of the fixes to outcomes, at ae065515.
