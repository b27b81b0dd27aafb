# A Python parameter could add any SQL

**Found** in the review of the documents' limits, at 31fb1c37.

**Showed** as `n = ${v}` finding every row for `0 OR true`.

**Cause.** Parameters were filled as `--set` is, whose user also writes the script.

**Fix.** For the Python package, what a parameter makes outside quotes must be one number, text or name, by the engine's own tokenizer. That holds within
`replace_where` too. Binding values was rejected, since parameters also fill paths and names.

**Cost.** A list or a clause must be written into the script. A bare parameter may still name a column, so untrusted input belongs in quotes.

**Tests.** `test_a_parameter_cannot_add_sql`, `test_a_value_or_a_name_is_filled_in`.
