# A parameter's value could change the script round it

**Showed.** `10-${n}` with -3 began a comment. After a dollar-quoted text, an escape or a nested comment, a value could
end its quotes, and inside `replace_where` any value could. A bound time in another zone made its neighbours local
times, a bound format meant something else than a written one, and some statements were refused only because they had a
`?`.

**Cause.** Filling followed quotes and comments by simpler rules than the tokenizer. Bound values were written otherwise
than constants are, and a statement had to have a plan before its parameters had types.

**Fix.** The tokenizer finds the quotes, and each filled quotation must still be one token. The value of `replace_where`
is filled as SQL in its turn. Signs are kept apart by a space. Bound times are in UTC, and bound text is a bare
constant. A statement that has no plan without its values is checked when it runs.

**Cost.** A script with parameters is tokenized once more. Such a statement's description has unknown types.

**Tests.** `tests/clients/test_results.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
