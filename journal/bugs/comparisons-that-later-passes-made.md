# Our fixes for NaN and nested NULLs missed comparisons that later passes made

**Showed.** A recursive UNION held NaN twice. DISTINCT ON, and `array_agg(DISTINCT list ORDER BY list NULLS FIRST)`, put
the NULLs inside a value elsewhere than a sort does.

**Cause.** The recursion's keys are made by the stage planner, and DISTINCT ON becomes an aggregate in the optimizer,
after those fixes had run.

**Fix.** A recursive UNION's doubles are made canonical, and aggregates' keys are encoded again after the optimizer. The
last form is refused.

**Cost.** That refusal.

**Tests.** The last three tests of `tests/sql/test_window_frames.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
