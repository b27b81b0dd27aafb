# A list with quoted amounts could not be unnested

**Showed.** `LEFT JOIN unnest(items)`, or an `unnest` in a subquery, was refused as going by the alphabet if a field of the items was like `"9.50"`.

**Cause.** The subquery's results are joined back by the whole list, and the check of inferred text took that for a comparison that the user had written.

**Fix.** That join is left alone for a nested column. It meets a copy of the same bytes.

**Cost.** None is known.

**Tests.** `test_a_list_with_amounts_in_quotes_can_be_unnested_in_a_subquery`.

**Found by** independent testing of SQL and files, at 5706267c.
