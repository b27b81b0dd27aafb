# A location gave files that were not its own

**Showed.** One partition of a stream had a failed batch's rows. A folder with a link into a Delta table had replaced rows. `in/*/` also read `in/all.csv`.

**Cause.** A stream's log was sought only below the location. Only the location's own links were resolved. The last slash was dropped.

**Fix.** A part of a stream is taken from a listing of the whole stream, and is refused if the log names none of its files. Every link that a listing follows is
checked for a table or a stream above its target. `*/` means `*/*`.

**Still open.** A log above the location is not noticed while it is still an empty folder.

**Cost.** A folder takes one more listing request for each folder above it. A part of a stream needs the right to read the whole, and the time to list it.
On a disk each file takes one more system call. None of that was timed.

**Tests.** All of `tests/input/test_chosen_files.py`.

**Found by** independent testing, at 31fb1c37.
