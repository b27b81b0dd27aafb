# A constraint saw a `CHAR(n)` without its padding

**Showed.** Under `CHECK (code <> 'ab')` on a `CHAR(3)`, `'ab '` was stored. Spark refuses it.

**Cause.** The column was taken for plain text.

**Fix.** In a constraint it is padded to its width. A comparison with constants or with another such column ignores the spaces at the end. Only the
first case was seen in Spark itself.

**Still open.** A `CHAR(n)` inside a struct is not padded. Nor is any in a query.

**Tests.** `test_a_constraint_on_a_char_column_ignores_padding_as_in_spark` and `test_a_constraint_sees_only_a_char_padded`, in
`tests/output/test_sparks_rules.py`.

**Found by** independent testing of the clients and connectors, at 31fb1c37.
