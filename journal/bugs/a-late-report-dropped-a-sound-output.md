# A late report of a bad output dropped its sound replacement

**Showed.** Two readers found one copy bad. If the second was heard after the task had rerun on the same worker, it ran a third time.

**Cause.** A report names the task and the holder, and not the copy.

**Fix.** A report against a holder that has had a bad copy of that output counts only from a reader which is known to have given the earlier
copy up. Any other reader is told the location again, and is believed the next time.

**Cost.** One more fetch, when the replacement is bad too. The protocol is unchanged.

**Tests.** `a_late_report_of_a_bad_output_reruns_nothing`, and a transcript in `scenarios/bad-workers.txt`.

**Found by** reviewing and testing the engine after 63ed452.
