# A struct could not gain a field under `sync_all_columns`

**Found** by independent testing of the fixes to the clients, at 634d028c.

**Showed** as "Unsupported TRY_CAST from Struct". A list could not become text either.

**Cause.** The check that no stored value changes casts there and back, which could not be planned.

**Fix.** Only the fields that both types have are checked. A list becomes text unchecked. A plain `CAST` there and back was tried first: it kept a dropped field, and the new rows then did not fit.

**Cost.** None. A field that the model drops goes with its values, as a column does.

**Tests.** `test_sync_all_columns_lets_a_struct_gain_a_field`, `test_sync_all_columns_takes_a_struct_with_fewer_fields_and_text_for_a_list`.
