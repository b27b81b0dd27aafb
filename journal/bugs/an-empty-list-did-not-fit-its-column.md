# An empty list did not fit its column

**Showed.** A JSON file whose lists were all `[]`, or in which a struct's field was always null, could not be added to a table that has numbers there.

**Cause.** Such a part is inferred as text, and only a whole column without values was offered to the table as NULL, which fits any type.

**Fix.** The items of lists and the fields of structs are offered so too. A struct that lacks some of the table's fields, as `{}` does, is still refused.

**Tests.** `test_an_empty_list_or_a_null_field_of_a_json_file_fits_its_column`.

**Found by** independent testing of SQL and files, at 27b68234.
