# A secret could be read once its link was pointed at another name

**Showed.** `--users` was a link, was pointed from `users.1` to `users.2` in a readable prefix, and a user read the admin's token.
Later, a user exported a file to where the link led while nothing was there, and so made himself an admin.

**Cause.** Links were resolved only for a path with the name of the link, or of its target at the start. A link without a target was
not resolved at all.

**Fix.** Every secret file is followed anew for each check, to its end, whether or not that exists. A thread does it, which is waited
for only once, so a hung mount stops no script for over 3 s. The first fix followed only files that were links at the start, for fear
of such a mount. Remembering every former target was tried too, but each planner would remember different ones. So a file that the link
has left is an ordinary copy, unless it was the one at the start.

**Cost.** One resolution of each secret, at most every 10 ms, while local files are listed or opened.

**Tests.** `test_a_users_file_stays_secret_when_its_link_is_pointed_at_a_new_one`,
`test_no_export_fills_the_place_of_a_linked_users_file_that_is_missing`.
`test_a_users_file_stays_secret_after_its_link_has_moved_on_twice` is expected to fail.

**Found by** independent testing of the fixes to rights, at 81c1925e, and of the operator's tools, at 50d8d599.
