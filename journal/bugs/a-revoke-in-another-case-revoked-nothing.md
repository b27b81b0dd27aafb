# A `REVOKE` that spelled its user in another case revoked nothing

**Showed.** `REVOKE ALL ON T FROM Bo` committed, and `bo` kept his rights.

**Cause.** A user's name minds its case, unlike the other names in that statement, and to revoke what is not held is no error.

**Fix.** It is refused if the name has no grant on the table, and one that differs only in case has. To match that one instead could take the rights of another user.

**Left as it was.** `GRANT` and `OWNER TO` take any name, since it may be that of another cluster's user. An admin can take such a table back.

**Test.** `test_a_revoke_that_spells_its_user_in_another_case_does_not_pass_for_done`.

**Found by** independent testing of the operator's tools, at 27b68234.
