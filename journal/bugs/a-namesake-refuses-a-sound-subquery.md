# A namesake refuses a sound subquery

**Showed.** `orders.id` in a subquery of `sales.orders` is called ambiguous inside a query of `raw.orders`. Give it an alias.

**Cause.** The check that keeps a namesake from emptying a table also strikes a subquery that compares nothing.

**Fix.** The name means the subquery's own table in a clause that cannot link rows (`desugar/links.rs`): each column there is written as `table.column`,
and no two meet in one condition.

**Cost.** It stays ambiguous in any other clause, such as a join's `ON`, and whenever the outer table is of the default schema. There a wrong guess can empty a table.

**Tests.** `test_a_subquery_may_name_its_own_table_under_a_namesake`.

**Found by** independent testing of the second fixes, at 65ace717.
