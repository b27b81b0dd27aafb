# A secret could be read once its link was pointed at another name

**Showed.** `--users` was a link, was pointed from `users.1` to `users.2` in a readable prefix, and a user read the admin's token.
Later, a user exported a file to where the link led while nothing was there, and so made himself an admin.

**Cause.** Links were resolved only for a path with the name of the link, or of its target at the start. A link without a target was
not resolved at all.

**Fix.** Every secret file is followed anew for each check, to its end, whether or not that exists. A thread does it, which is waited
for only once, so a hung mount stops no script for over 3 s. The first fix followed only files that were links at the start, for fear
of such a mount.

A file that the link has left stays closed too. Each planner was first made to remember those, but they remembered different ones. Now the coordinator notes the last 256 targets, and
uses no planner that was started with fewer.

**Still open** after a restart, which forgets them. Delete a secret that has been replaced.

**Cost.** One resolution of each secret each second, and at most every 10 ms while scripts are planned. A new target replaces the idle planners.

**Tests.** `test_a_users_file_stays_secret_when_its_link_is_pointed_at_a_new_one`,
`test_no_export_fills_the_place_of_a_linked_users_file_that_is_missing`, `test_a_users_file_stays_secret_after_its_link_has_moved_on_twice`.
`test_a_former_users_file_stays_secret_after_a_restart` is expected to fail.

**Found by** independent testing of the fixes to rights, at 81c1925e, and of the operator's tools, at 50d8d599.
