# A retry pruned rows with an inherited stamp

**Found** by independent testing of the clients and of [the fix before](a-retry-misses-what-jinja-computes.md), at be84561b and de20af75. Reading the code at 27b68234 gave the other ways.

**Showed** as an empty table after a retry with exit 0. A post-hook deleted the rows whose stamp was not this try's `invocation_id` or time. They had the earlier try's, from another
model, an ephemeral one, a hook, a strategy, its stored rows or an earlier batch. Or the stamp was short, or the model asked for a missing table and so could not be rendered again.
Likewise, a model that selected its parent's rows by the stamp found none.

**Cause.** The retry failed only where it had *seen* the stamp in the text that wrote the rows. Each fix taught it one more spelling, and whatever it missed was a loss.

**Fix.** The burden is reversed. A hook may change the model's table if it is spelled as in the first try, or if no template that the rows stem from can reach either name
(`lineage.py`). A model that this try has computed does not count. A hook that cannot be rendered again counts as spelled otherwise.

| Not built | Against |
|---|---|
| Checking the model's text again after each hook | Mends only the two ways in which that text has the hook's spelling |
| Refusing every stamped post-hook that deletes | Refuses those that keep the last 30 days, in projects that stamp nothing |
| Searching the table for the first try's value | A scan, and it misses other spellings and a second try's value |

Searching templates [did harm before](a-retry-knew-one-spelling-of-its-time.md), where it also decided whether a model was edited. Here it can only refuse, and it reads Jinja's tokens, so a column of that name does not count.

A table that a hook fills from one whose old stamp the retry has seen now counts as stamped too.

**Cost.** A post-hook that expires rows by `run_started_at` is refused in a retry if, say, an audit hook records the `invocation_id`.

**Open.** A hook that prunes another table than its model's, or takes the stamp from a table, is judged only by what the retry has seen
(`test_a_retrys_post_hook_keeps_stamped_rows_that_it_reaches_indirectly`). Extending the rule to all tables would refuse each hook that updates or expires an audit log, and the second form shows no stamp at all.

Independent testing of the fix showed seven more such losses, each with a stamp from a parent (`test_a_retry_keeps_rows_with_a_parents_earlier_stamp`): `on-run-end` prunes the parent, a post-hook prunes
the parent or a copy, or archives this run's rows, or the model seeks the stamp by `>=`, from the left of `=`, or through a `WITH`. Guarding every table was tried. It refuses the pruning of the parent and the copy,
but also the everyday hook that closes its own row of an audit log, so it was dropped. Guarding only the model's ancestors and copies is untried.

**Tests.** `tests/dbt_adapter/test_inherited_stamps.py`, `test_a_retrys_post_hook_keeps_rows_that_another_model_has_stamped`, `test_a_retrys_post_hook_keeps_rows_whose_model_cannot_be_replayed`.
