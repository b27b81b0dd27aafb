# A driver's view before a new table was not stored

**Showed.** `CREATE VIEW v ...; CREATE TABLE t (n INT)` succeeded without storing `v`.

**Cause.** The refusal knew four kinds of last statement.

**Fix.** It also knows a `CREATE` without `AS`, `TRUNCATE`, `OPTIMIZE`, `VACUUM` and `RESTORE`.

**Test.** `test_a_drivers_view_before_another_definition_is_stored_or_refused`.

**Found by** independent testing of the fixes to the clients, at 29ae177f.
