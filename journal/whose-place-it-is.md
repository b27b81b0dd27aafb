# Whose place it is

**The problem.** Only Delta tables had owners, so [an export could replace](bugs/an-export-replaced-a-registered-file.md) the files of a registered
table. But any user may register files. If that gave them the place, an analyst who names the nightly job's folder would stop that job.

Only the last was built. The others fell on paper.

| Option | Against |
|---|---|
| Every registration takes its place | Anybody can stop another's exports, even by mistake |
| Only an admin's does | A user's own table is anybody's to change |
| Only an admin may register where scripts write, as for Delta | Users could no longer name their own exports, and a view takes no options |
| The catalog records who exports where | A write to the warehouse for each export, and no record of earlier ones |
| **Every registration takes its place, but one that would take another's is refused** | A place where nobody has exported yet goes to whoever comes first |

A place is another's if their table has it, or if the verdict of an export there names them. It is everybody's if the pattern would match any file
of a kind in a prefix of `--allow-write`, or one folder below. Where scripts cannot write, nothing is taken, so nothing is refused.

Two exceptions came of testing it: [a Delta table that exists](bugs/a-registered-pattern-closed-others-delta-tables.md), and
[what a plain user registered in 31fb1c37](bugs/an-old-registration-stopped-others-exports.md).

One function, `Write::check`, judges each write: as its job is prepared, and [again before its commit](bugs/rights-were-judged-only-at-the-start.md).
It compares locations both as they are spelled and with their links resolved.

**A wrong guess:** to expand each registered pattern's braces and resolve each name. One entry can stand for 100,000 names, which every other user's
write would have paid for. Links are resolved in the part that exists, and braces only where the fixed start matches.

## Marks

A cluster without the warehouse [knew no owner of a registered table](bugs/a-registered-table-had-no-owner-elsewhere.md). Only the last of these was built.

| The table's folder holds | Against |
|---|---|
| Its owner and grants, as properties in its log | Each `GRANT` commits to two logs, and fails other writers. A `RESTORE` brings old grants back |
| The same in a file | A `REVOKE` whose second write fails leaves a right. A copy of the table is closed to whoever made it |
| **A file that names the warehouse and the registered location** | The other cluster must be able to read the catalog |

So a mark that outlives its registration does no harm where the catalog can be read, and one in a copy names another folder. Each warehouse has its own, so a `DROP` in a copy of the warehouse leaves the original's.
A warehouse that cannot be read may be unmounted as well as deleted, and the table is then left to admins.

A mark is written after the commit, before the client is told, and again after each write by name. That covers the tables that 31fb1c37 registered, and a warehouse that has moved.
