# A namesake refuses a sound subquery

**Showed.** `orders.id` in a subquery of `sales.orders` is called ambiguous inside a query of `raw.orders`. Give it an alias.

**Cause.** The check that keeps a namesake from emptying a table also strikes a subquery that compares nothing.

**Fix.** None was tried.

**Tests.** Expected to fail: `test_a_subquery_may_name_its_own_table_under_a_namesake`.

**Found by** independent testing of the second fixes, at 65ace717.
