# Mixed Python objects were forced into one type

**Found** by independent testing of the clients, at 31fb1c37.

**Showed** as times that lost their hours after a date in the same column.

**Cause.** PyArrow takes the type from the first object.

**Fix.** The objects of a column must be of one kind, also within lists and dicts. Nanoseconds and zones that would be dropped are refused too.

**Cost.** One pass in Python over each column of objects.

**Tests.** `test_mixed_python_objects_are_refused_or_kept`, `test_objects_that_arrow_would_change_are_refused`, `test_objects_of_one_kind_are_kept`.
