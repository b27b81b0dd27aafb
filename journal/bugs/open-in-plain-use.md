# Open in plain use

These were seen on cffc6036 or while its bugs were mended, and had no test. Each was tried again on 26ced24c, and still showed. No fix was tried.
The causes come from reading the code. [The known issues](../../docs/known-issues.md) say what to do about each.

| Found by | How it showed | Likely cause | Test |
|---|---|---|---|
| [The fix of a `DROP`'s fence](a-drop-left-no-fence.md) | An `INSERT` gave 0 for a row that no table had, after a `DROP` for which the table was read-only | A `DROP` turns a failed fence into a note | `test_no_insert_is_confirmed_into_a_table_whose_drop_could_not_write_its_fence` |
| The tester of the operator's tools | A path outside the prefixes was stored in `--state`, and an output's was shown to another user | `Driver::failure` keeps an error out of the record only for a bad request, and the output is recorded before it is checked | `test_a_path_outside_the_prefixes_is_neither_stored_nor_shown_to_others` |
| The tester of queries | `(i + 0.50)::VARCHAR` was `7.5` | `dialect/typing.rs` takes the places from the constant as a double, which has lost its zeros | `test_a_sum_keeps_the_zeros_at_the_end_of_its_constant` |
| The tester of queries, and trials of structs | Five queries were refused for a name's case, and four for their numbers | Several | `test_a_sound_query_is_answered` |
| The tester of queries | Twelve nested `BETWEEN`s took 10 s to plan | `pairs::write_out` writes the operand twice | `test_nested_choices_by_between_are_quick_to_plan` |
| Trials of dbt with maps | `sync_all_columns` could not add a map, or a field beside one | Neither a `CAST` nor `ADD COLUMN` can name a map | `test_sync_all_columns_follows_a_model_with_a_map` |
| The tester of clients | ADBC's driver for PostgreSQL could not connect, and asyncpg's `reset()` failed | There is no `typreceive`, and no `pg_advisory_unlock_all` | `test_a_drivers_own_statement_is_answered` |

Three more still show, and were not taken for bugs:

- `"Kg" // 10 AS kg ... GROUP BY kg` groups by the alias, but by the column after `WHERE kg > 0`. That is [the rule for names](../names-in-any-case.md).
- A check in a subquery does not run under `LIMIT 0`, or beside a condition that is folded to false. DuckDB skips it too.
- A count makes all pairs if its join is in a subquery, or has three tables. The guide promises the shortcut only directly over a join.
