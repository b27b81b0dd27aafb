# What libraries and a search for repetition saved

**Problem.** The engine is meant to be small, and had 55,018 lines at 31a55ce, while ARCHITECTURE.md said 46,000. Three
libraries had been refused, mostly for the Cargo features that they turn on.

**Counting.** [`tools/count_lines.py`](../tools/count_lines.py) counts any commit, and a test holds ARCHITECTURE.md to it. An
earlier count of 31a55ce gave 55,611. Most of the difference is `#[test]` functions that stand outside a test module: with
them the script gives 55,480.

| Change | Lines |
|---|---|
| `arrow-flight` for the messages and the catalog's answers, with the list of types added | -117 |
| One expression for `or_else` and `first_known` | -40 |
| `backon` for the retries of a conditional write and of a job's driver | -31 |
| `rustyline` for `redox_liner` and `termion` | -17 |
| [One mechanism for fixed budgets](rationing.md) | +5 |

That is far less than we had hoped. Code that fits a library to our needs is nearly as long as code that did only what we need.

**`arrow-flight`.** Two parts stay ours. Both verdicts come from reading the library's source, at 59.3.

- Its `FlightSqlService` answers `GetSchema` with "unimplemented", and ADBC calls that. The plain `FlightService` has ten methods
  and seven stream types, against our one `match` on the coordinator's port.
- Its encoder cuts a batch into equal numbers of rows, so a run of long rows could pass the 4 MiB that clients accept. Ours halves
  a batch until each message fits.

Its builders make an array for each item of a request's list. So the limit of 1,024 bytes on a pattern became one of 4,096
bytes on all of a request's filters.

**`rustyline`.** It blocks, so it reads on its own thread and asks the session for names through a channel. That took back most of
what its handling of keys and pasted text saved. Two defaults had to go. Without the feature `buffer-redux` it drops what it has
read beyond an Enter, which may be the start of the next statement. And Up moved through a statement's lines before it recalled
the one before, which a test caught.

**`backon`.** It fits where a whole loop is a retry. The worker's pause comes from a count of failures that all readers of a source
share, and the client's from the time that has passed. Each is one or two lines, which a builder would lengthen, so they stay. The
scheduler's must be seeded.

**Repetition.** We searched for runs of equal lines, for functions with mostly the same pairs of words, and for public names that
nothing uses. That found one real copy, in the table, and two unused dependencies. The other matches were signatures that a trait
dictates, or a few lines that differ on purpose. A search of comments and serde attributes found no code that only serves older programs.

## The target is missed

Apart from the warehouse, the engine was to grow no larger than at 31a55ce. At 47c4b64:

| | Lines |
|---|---|
| All of `crates/` | 69,286 |
| Named tables and owners | 1,797 |
| `MERGE`, `UPDATE` and `DELETE` | 833 |
| Upkeep | 492 |
| Exports, uploads and `input_file_name()` | 1,110 |
| **Without those four** | **65,054** |
| 31a55ce | 55,018 |

That is 10,000 lines too many, or 18%. The four count only files that serve nothing else. The warehouse also has lines in shared files, which we did not count, so the true excess is
somewhat less. Without its files, `sql` grew by 2,000, `scheduler` by 1,600 and `functions` by 1,200.

The script had counted the commit's model checker, of 440 lines, which only tests compile. To leave it out corrects the count, and saves nothing.

A second search, for runs of equal tokens too, found no dead code and saved 7 lines: reading or deleting a file that may be absent. The code that serves older releases, such as
`format_9`, opens their stored jobs and tables, and so stays. So the excess is not repetition that such a search can see. To lose it would take fewer features or fewer rules.
