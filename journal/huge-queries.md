# One huge query

**Problem.** Operators count their memory, so we guessed that a huge query could only fail. `tests/sharing/test_sharing.py`
tried 13 on workers of 512 MiB. Eight took a process past 2 GiB, and two more had not ended after 40 s:

| Query | Victim | Cause |
|---|---|---|
| `repeat` or `range` of a column (3 queries) | a worker | A function allocates its result before anything counts it |
| The same of constants (2) | the coordinator | It folds constants while planning |
| `1+1+...` and `UNION SELECT 1 ...`, of 6 and 7.5 MB | the coordinator | Parsing and planning |
| 40 WITH queries, each using the one before twice | the coordinator | Planning writes them all out |
| The same with views | a core of the coordinator | Likewise |
| `string_agg` of a billion numbers | none | Only slow |

**Options.** None but the last was built.

- An allocator that refuses a query's thread. Rust aborts when an allocation fails, and an allocator may not unwind.
  Parking the thread instead would leak what it holds, locks included.
- A process for each plan and each task, under a limit from the kernel. It is the only complete answer, but every
  small query would pay for starting them, and plans and staged input would have to cross to them.
- Limits on the causes: a script's length, its size with views written out (counted on the syntax, in linear time), the
  depth of an expression, and the foreseen result of the seven functions whose length is an argument.

**Choice.** The limits. All those queries now end, with every process under 1 GiB (the chains are cut to fit in a script,
and the aggregates to 150 million rows). They stop mistakes, and not
an attacker who has a token. A task that does kill workers is stopped by
the scheduler's count of deaths.

**Then a budget.** A limit for each call of seven functions left out all that multiplies without a count: nested
`replace`, `s || s` through a chain of views, and many calls that are each just under the limit. Now every function
that can grow draws on one budget for its thread (`budget.rs`). Weak references tell which earlier results are still
held, which needs no help from the allocator. The forecast for `replace` assumes a match at every byte, and would
refuse honest queries on long texts. At first a batch that it ruled out was computed in halves. That went
when projections learned to try again with fewer rows, which does the same. Nested `coalesce` doubles the plan at each level, and is now weighed so.

**Found alongside**, by `tests/sharing/test_security.py`: a table that the query did not use could carry a secret key into the
job log, and a coordinator with users but no prefixes would start, though any user could then read the file of tokens.
Both are now refused, and errors mask what looks like a secret.

**Later** these limits proved too few, and the first option came back in two forms: see [the fuse](the-fuse.md).
