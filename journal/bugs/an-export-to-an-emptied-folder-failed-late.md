# An export to an emptied folder failed after all its work

**Showed.** After `rm -rf out/*`, an export to `out/` ran every stage, and was then told that another job had exported there. The folder looked empty.

**Cause.** The shell leaves the hidden `.reweave-export`, whose verdict lets only one job commit. Only the commit read it.

**Fix.** It is read as the job is prepared too, and the error names it. The export is still refused: the old verdict is what keeps the first id from committing again.

**Test.** `test_an_export_to_a_folder_that_keeps_an_earlier_record_is_refused_before_any_work`.

**Found by** independent testing of the core, at 27b68234.
