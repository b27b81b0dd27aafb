# One version of each table

**The problem.** A statement may use a table as its target, by its name, through a view and by a path. Each use loaded the log by itself, and
[a `DELETE` lost appended rows](bugs/a-delete-took-rows-that-were-appended-as-it-started.md) between two loads.

| Option | Why not, or why |
|---|---|
| Fail the commit if the pins differ | It breaks the promise that an append fails no `DELETE`, and does nothing for a `SELECT` |
| Prepare again until they agree | A table with steady appends may never stand still |
| Load each location once | A link, a second mount or a gateway gives one table two locations |
| Go by the table's id | A copy has that id too, and versions of its own |
| **The first look settles the version** | Chosen, and the only one built. A later look that finds another version loads the first one's |

Two locations are one table if they have one id, and the later of the two versions is the same commit at both. That is asked only when the versions differ,
and needs no right to write. Tables of plain files share the listing of a folder. At first they did so only if their locations and format were the same, and
[a pattern saw other files](bugs/a-pattern-saw-other-files-than-its-folder.md).

The target is pinned before the other tables. An edit counts as made before the appends that it has not seen, so it must not see a new row of its own table
and miss what was written before that. `DELETE FROM lines WHERE bill NOT IN (SELECT id FROM bills)` would take a line whose bill was committed first.
The catalog has to be read before the target, so [it is read again afterwards](bugs/a-delete-went-by-a-name-of-before.md). There is still no snapshot across tables.
