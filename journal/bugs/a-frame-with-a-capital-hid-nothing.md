# A frame with a capital did not hide its table

**Found** by independent testing of the clients, at 31fb1c37.

**Showed** as the rows of the table `"Sales"`, with a frame `Sales`.

**Cause.** The frame's name was put in lower case.

**Fix.** It is declared both as it is spelled and in lower case.

**Cost.** None.

**Tests.** `test_a_frame_with_a_capital_hides_the_table_of_its_name`.
