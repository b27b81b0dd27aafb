# A comment was run as SQL, or hid the lines after it

**Showed.** `SELECT 100 /*! - 5 */` gave 95. In a script whose lines end in a carriage return alone, a `--` comment took in the rest, such as the
`WHERE`. The shell also cut the `${` off a statement that began with a parameter.

**Cause.** The tokenizer's dialect expands such comments as MySQL does, and ends a line only at a line feed. The shell blanked `${` before it looked
for a statement's start.

**Fix.** Scripts are split by [a dialect](../../crates/sql/src/fixes/comments.rs) without that. A `--` comment with text after a carriage return is refused.

**Cost.** After an upgrade of the parser, that dialect must still answer the tokenizer as the generic one does.

**Tests.** `test_no_comment_is_run_and_none_hides_a_line` in `tests/sql/test_names.py`, and the test in `crates/sql/src/statements.rs`.

**Found by** the testing of SQL and of the clients.
