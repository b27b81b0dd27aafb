# A retry spared a half built sample, and succeeded

**Found by** the tester of that fix: [a sample spares stored rows](dbt-sample-replaced-rows.md).

**Showed.** A batch or a post-hook of a first build under `--sample` failed. `dbt retry` exited with 0, and ran neither.

**Cause.** It took the table that the first try had made for an earlier run's, and so spared it.

**Fix.** Under `--empty` or `--sample`, a retry fails wherever it would spare a table. Its error says to drop the table if the failed run has made it, and to repeat the first command.

**Not chosen:** to pass on which tables a try has made. A retry that is killed passes nothing on, and another command may make the table between two tries.

**Cost.** Such a retry also fails at a model that an earlier run has built, where it would have done no harm.

**Tests.** `test_a_retry_does_not_pass_a_half_made_first_build_for_a_spared_one`.
