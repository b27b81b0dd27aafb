# Nested casts miss two rules

**Showed.** A quotient of integers passes for a fraction if a cast changes the case of its field's name. `1.005` rounds down in a list
with a NULL or an integer, or of structs.

**Cause.** One rule finds fields by their exact names, and the other wants every item to be a fraction.

**Fix.** The check of quotients finds a field as the cast does. Constants go through their text if all their neighbours are constants, NULLs and integers
included. Otherwise each is rounded beforehand, and stays a double.

**Cost.** `[2.5, NULL]::INT[]` starts with 3, as `[2.5]::INT[]` does, where it had 2.

**Tests.** `test_a_quotient_in_a_field_with_a_capital_does_not_pass_for_a_fraction`,
`test_a_nested_constant_rounds_as_written`.

**Found by** independent testing of the second fixes, at 65ace717.
