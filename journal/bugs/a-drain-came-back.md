# A drain came back after `undrain`

**Showed.** A cluster refused every job although `undrain` had exited with 0. Either a `drain` command was still waiting, or a standby
that had once been drained took over.

**Cause.** The waiting command polled by asking for the drain again. And the flag lived in the process, where it outlasted the term,
while `undrain` reaches only the active coordinator.

**Fix.** A poll says that it is one, and is refused by a coordinator whose drain was called off. The command then exits with 1. A
coordinator forgets its drain when the log shows that another has held it since its own last term. Ending the drain with each term
would have been less code, but a lone coordinator's hiccup would then open a cluster that is about to be stopped.

**Cost.** None. An older coordinator ignores the poll's mark, so a new client still drains it.

**Tests.** Both in `tests/upgrade/test_undrain.py`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
