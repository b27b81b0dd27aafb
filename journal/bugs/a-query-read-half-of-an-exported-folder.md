# A query read some of the parts of an exported folder

**Cause.** The parts appear one by one, and Reweave's own reader did not ask for `_SUCCESS`.

**Fix.** A listing that shows a part and a draft, but no `_SUCCESS`, is waited out like an outage.

**What is left.** Other programs must still wait for `_SUCCESS`. One rename on a disk fell on paper. The verdicts are inside the folder, so that
deleting it frees its name, and they would be away while it is renamed. A site beside the folder needs the right to write its parent, which a prefix
or a mount may withhold.

**Test.** `test_a_query_waits_for_the_rest_of_an_exported_folder`.

**Found by** reading the guide, which described it.
