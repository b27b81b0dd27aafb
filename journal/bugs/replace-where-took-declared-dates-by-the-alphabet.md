# `replace_where` took declared dates by the alphabet, and so did an edit beside a word

**Showed.** In a column that was declared `TEXT`, `replace_where` of `day < '26/01/2027'` also removed 3 February. `DELETE ... WHERE day < 'today'` removed every row, and so did `< '7 days ago'` among ISO dates.

**Cause.** The check of declared text ran only in a plan that scans an edit's table. It left out each bound that had no value, and looked only at a comparison's first column.

**Fix.** `replace_where` is planned over an edit's table, and so gets the same check. Each column of a comparison is checked. A date, a time or an amount has no order beside a bound without a value.

| Option | Against |
|---|---|
| List the words that mean a time | The list never ends, and each language has its own |
| Refuse a word in the rows beside a bound that is a date | A column of ISO dates with some `open` could no longer be edited by a range. Between two columns it is refused |
| Refuse bare digits beside a word too | `sku < 'M'` would fail for any id of digits. So `20270125` is still less than `'today'` |

**Cost.** An edit by `name < 'm'` now reads every file of its partitions, as one by a date did. Names that look like amounts or dates fail it, until the column is cast to `VARCHAR`.

**Tests.** `tests/input/test_text_bounds.py`.

**Found by** the tester of the fixes to SQL.
