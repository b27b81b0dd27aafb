# Two slips in its settings opened a cluster

**Showed.** `REWEAVE_INSECURE='"false"'`, as `docker --env-file` passes it, turned the switch on. A line of `--users` whose token a template had left
out, such as `ada  admin`, let anybody in with the token `admin`.

**Cause.** Both were read leniently: any unknown text was true, and any second word a token.

**Fix.** Both are refused at the start.

**Cost.** Such a process no longer starts, and says why.

**Tests.** `test_only_a_true_value_makes_a_port_insecure` and `test_a_user_without_a_token_does_not_get_the_next_word_for_one`.

**Found by** the testing of operations.
