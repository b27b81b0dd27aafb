# An id from another folder gave 0, though its relative input was another file

**Cause.** Only the output's path was compared.

**Fix.** A job's folder is logged. A repeat from another is refused if one of its inputs then leads elsewhere, with links resolved.

**What is left.** Only a cluster that remembers the job can tell. The folder cannot go into the hash that tables keep, or a project that is moved
would lose its ids.

**Tests.** `test_an_id_with_a_relative_input_from_another_folder_is_refused`, `test_a_relative_input_must_lead_to_the_same_file_from_another_folder`.

**Found by** independent testing of the clients, at 31fb1c37.
