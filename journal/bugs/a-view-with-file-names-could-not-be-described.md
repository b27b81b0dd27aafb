# A view that asks for file names could not be described

**Showed.** `DESCRIBE` of a query or a view with `input_file_name()` failed with "cannot take (Binary)", and `information_schema.columns` left out such a view of the script.

**Cause.** Only a plan that runs has the call replaced by a column. In one that is described it stayed, and was given the label that tells one `random()` from another.

**Fix.** It gets no label.

**Tests.** `test_a_view_that_asks_for_file_names_can_be_described`.

**Found by** independent testing of SQL, at 5706267c.
