# Two views that were replaced at once made a circle

**Showed** with `a AS FROM b` beside `b AS FROM a`. Both committed, although either order refuses the second.

**Cause.** A definition was tried only as its job was prepared.

**Fix.** The edit keeps a hash of each view and function that it was tried with, and fails if one has changed. It does so only if another
entry's SQL holds its name, since there can be no circle otherwise.

**Cost.** Such a statement may fail beside a change that would have done it no harm.

**Tests.** `test_two_views_that_are_replaced_at_once_end_as_in_some_order` and
`test_a_view_that_nothing_reads_is_made_although_what_it_reads_is_replaced`.

**Found by** independent testing of the core, at 31fb1c37.
