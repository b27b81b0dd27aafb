# Stored views were refused for their aliases

**Showed.** A view that 31fb1c37 had stored with `'EU' 'region'` or `x desc` could not be read, and left `information_schema.columns`.

**Cause.** The new check of aliases spared stored views only one of its doubts.

**Fix.** A stored view is refused only where the word was most likely dropped from its meaning: a unit after an interval that has none, a short suffix
of a number, text that goes on in the next line, or a word such as `EXCEPTION` before `JOIN`. A new view is checked as a query is.

**Cost.** A stored view that uses a quotient of integers as a fraction stays refused as a whole, even for its other columns, since that one's answer
was wrong. A stored `day + n months` cannot be told from a sound alias without types, and at first still counted days. It is now refused once planning shows a date.

**Tests.** `test_a_view_that_was_stored_without_as_is_read_unless_its_answer_was_wrong` and `test_a_new_view_needs_as_where_a_query_does`, in
`tests/sql/test_silent_aliases.py`.

**Found by** independent testing of the fixes to SQL, at 81c1925e.
