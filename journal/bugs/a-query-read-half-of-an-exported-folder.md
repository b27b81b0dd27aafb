# A query read some of the parts of an exported folder

**Cause.** The parts appear one by one, and Reweave's own reader did not ask for `_SUCCESS`.

**Fix.** A listing that shows a part and a draft, but no `_SUCCESS`, is waited out like an outage.

**What is left.** Other programs must still wait for `_SUCCESS`. One rename on a disk fell on paper. The verdicts are inside the folder, so that
deleting it frees its name, and they would be away while it is renamed. A site beside the folder needs the right to write its parent, which a prefix
or a mount may withhold.

**What failed.** We then tried, in a script and not in the engine, to fill a hidden neighbour and swap the two with `RENAME_EXCHANGE`, which keeps the verdicts in place.
The parts appear at once. But an export may go to an empty folder of the user's, and the swap replaces that. A reader that waited inside it never saw `_SUCCESS`,
and nor would a container that has it mounted. NFS has no such call either. What is left to try is to swap only a folder that the job is on record as having made.

**Test.** `test_a_query_waits_for_the_rest_of_an_exported_folder`.

**Found by** reading the guide, which described it.
