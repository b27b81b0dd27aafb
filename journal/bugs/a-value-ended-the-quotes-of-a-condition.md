# A parameter could still end its quotes in text that is parsed twice

**Showed.** With `'replace_where' "hub = '${hub}'"`, the value `x' OR hub <> '` emptied the whole table with exit 0, and `L'Aquila` failed
the job. `E'...'` and backticks did the same, and so did some spellings of the option's name. `COPY './${file}' TO` read `a'b.csv` for `a''b.csv`.

**Cause.** [The first fix](parameters-that-change-the-script.md) knew the option and its value by how they are usually written, but the parser
takes more kinds of quotes. The table of a `COPY` or a `DESCRIBE` is printed and parsed again, and the library's printer leaves some quotes single.

**Fix.** The parser says what text a token gives as an option. That text is filled as SQL, and put back in the quotes that it had. A table's name
is printed with every quote doubled.

**Cost.** None. A script that doubled its values' quotes by hand to get round this must stop.

**Tests.** `test_a_parameter_cannot_end_its_quotes_however_replace_where_is_spelled` and
`test_a_parameter_cannot_end_the_quotes_of_a_table_that_is_copied`, in `tests/clients/test_results.py`.

**Found by** the testing of an analyst's work, at 87c7c20. The table's name was found by looking for other text that is parsed twice.
