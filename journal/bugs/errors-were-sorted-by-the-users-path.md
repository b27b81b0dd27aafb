# Words in a path changed an exit code

**Showed** in two ways. A committed id gave 1 in place of 75 while its table under `/metadata/identity/` denied access. A plain failure under a folder
named `403 Forbidden` gave 75.

**Cause.** An error's kind was read from its message, after that had been reworded for the user. A disk's errors were also sorted in two places, with
opposite defaults.

**Fix.** `Kind::of` sorts an error where it leaves the store, and the kind travels with it. A disk's error goes by its number. The library keeps the
type of a bucket's answer private, so that goes by the innermost cause alone, which holds the status and the code, and no path.

**Tests.** `test_a_committed_id_is_not_called_failed_because_of_its_tables_path`, `test_a_folders_name_does_not_make_a_plain_failure_unknown`.

**Found by** independent testing of the known bugs, at 31fb1c37.
