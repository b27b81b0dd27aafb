# A retry missed some changes to its stage

**Showed.** A model was built from another's stage if that was made by `COPY` or was a function, from an empty one if its schema had
been dropped, and from another's view once 200 jobs lay between.

**Cause.** What leaves no history was looked for in the cluster's list of jobs, and seeing nothing there counted as no change.

**Fix.** Those statements now have targets, a dropped schema and a rename count as changes, and a job that has left the list counts as
undone. Running `CREATE OR REPLACE VIEW` in every try looked simpler, but would bring back a view that a later hook had dropped.

**Cost.** In a large project, a retry is refused if a hook had made a view, a function or a file, and work is left.

**Tests.** In `tests/dbt_adapter/test_retried_like_calm.py`: the first two, and
`test_a_retry_in_a_large_project_does_not_build_a_model_from_the_view_of_another`.

**Found by** independent testing of the clients, at 50d8d599.
