# One heavy view failed everybody's listing of columns

**Showed** when a user replaced a function, so that a stored view grew to 100 million calls. `information_schema.columns` then failed for
all, and named no view.

**Cause.** The listing plans each view in the asker's process, which a breach of its limits ends.

**Fix.** That process tells the coordinator which view it is about to try. If it ends there, the question is asked again without that view,
which is listed without columns, as a broken one is. The view is remembered by a hash of all the definitions that it reaches, so it is tried
again once any of them changes.

A check as the view is stored would not do, since it was sound then. A bound on macros would have left views of views, and a process for
each view would have cost a start for each.

**Cost.** One message for each view. The first listing on a coordinator waits until the heavy view has met the limit.

**Tests.** `test_one_users_view_does_not_keep_others_from_listing_columns` and `test_a_view_that_was_too_heavy_is_listed_once_it_is_mended`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
