# Any user could replace the files of another's registered table

**Showed** when a user without a grant exported to the CSV file that an admin had registered. A new file in a registered folder added rows
too.

**Cause.** The check of a write knew only the locations of Delta tables.

**Fix.** It also matches each write against the patterns of registered files, by the code that lists them. That alone would have let anybody
stop a nightly export by registering its folder. So a user who is no admin cannot register what is another's, or everybody's. [Whose place
it is](../whose-place-it-is.md) has the options.

**Cost.** Whoever exports to a registered location now needs a grant. Each write of a user who is no admin resolves the links of every
registered location.

**Tests.** `test_a_user_does_not_replace_the_file_of_anothers_registered_table`, and `tests/sharing/test_registered_files.py`.

**Found by** independent testing of the known bugs, at 31fb1c37.
