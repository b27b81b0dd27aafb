# Five everyday forms were refused, or failed the job

| Showed | Cause | Fix |
|---|---|---|
| `string_agg(DISTINCT n, ',' ORDER BY n)` of numbers or dates | Coercion made text of the value, and not of the key | The values are gathered into a sorted list first (`dialect/distinct_texts.rs`) |
| `CASE WHEN open THEN '9999-12-31' ELSE due END - day` | Until coercion a CASE has the type of its first branch | In a sum or a difference, it gets a first branch of its time's type, which no row takes (`dialect/typing.rs`) |
| `substr(name, 1, strpos(name, ' ') - 1)` failed for a name without a space | DataFusion refuses a negative length, as PostgreSQL does | Our own function takes the letters before the start, as DuckDB's does |
| `INTERVAL 1 QUARTER` | Arrow knows no quarters | They are spelled as months |
| `len` of a list of structs | The call was planned as that of a text, which such a list cannot become | It is planned for any list (`fixes/lists_as_text.rs`) |

The first fix missed a value with a cast, such as `shipped_at::DATE`, since an argument is marked so that its name shows the cast, and a key is not.
They are now compared without that mark.

**Cost.** `substr` with a length that is no literal now walks the text letter by letter.

**Open.** Such a `string_agg` is still refused for floats and in a `ROLLUP`, and such a CASE if it comes from a subquery. `%Z` in
`strftime` fails. Those are a known issue.

**Tests.** The last four of `test_values`, and those of `string_agg(DISTINCT` in `test_queries`, in `tests/sql/test_dialect.py`.

**Found by** the testing of everyday SQL and of clients, at 87c7c20.
