# A small round looked for the users of a subquery in the wrong rows

**Showed.** A recursion with a subquery under a `CASE` failed with "r is used outside its query". Inside another recursion of the same name it lost
rows instead.

**Cause.** A subquery that may fail runs only once a stage has found a row that needs it. One task for many rounds has no rows to show beforehand, so
the stage read the outer recursion's, or none.

**Fix.** Such a recursion runs in stages.

**Cost.** A stage or more for each of its rounds.

**Tests.** `test_a_recursive_view_gives_its_rows_inside_a_recursion_of_the_same_name` and
`test_a_recursion_may_have_a_subquery_with_arithmetic_under_a_case`, in `tests/sql/test_planned_meaning.py`.

**Found by** independent testing of the queries, at 31fb1c37.
