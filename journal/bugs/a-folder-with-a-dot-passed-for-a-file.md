# A registered folder with a dot passed for a file

**Showed.** She had `east.v2/`. He could register `*/2027.csv`, and so stopped her export to `east.v2/2027.csv`.

**Cause.** The [check for crossing patterns](crossing-patterns-share-a-file.md) went by the last name alone, after its slash had been cut off.

**Fix.** A slash makes a folder. For a name with an ending and no slash, the store is asked whether it has files below it, but only if the new pattern would cross such a folder. To take every
name for a folder would have let one `rates.csv` keep out `*/2027.csv`.

**Left as it was.** A last name with a star, a dot and no slash, such as `*.v2`, is a file's. The check at the commit asks no store.
Independent testing of this fix showed that, in `test_a_pattern_does_not_reach_into_anothers_dotted_folders_that_a_star_names`. To mend it, each
registration would have to list what others' stars match. That was not tried.

**Test.** `test_a_pattern_does_not_reach_into_anothers_folder_that_has_a_dot`.

**Found by** independent testing of the fixes to the warehouse, after 9bc3cfa1.
