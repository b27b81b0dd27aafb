# The offset of a RANGE frame was bent to its key's type

**Showed.** 40000 over a SMALLINT was UNBOUNDED, 500 ms over whole seconds was one second, and a bare 7 over timestamps
was seven months.

**Cause.** DataFusion casts the offset to the key's type, and we checked only dates and decimals.

**Fix.** A key that is too narrow is widened. Any other offset that the cast would change is refused.

**Cost.** Those refusals.

**Tests.** The tests of offsets in `tests/sql/test_window_frames.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
