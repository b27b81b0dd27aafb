# Only an admin closes a place

**The problem.** Registering files closes them to other users. While any user could do that, whoever came first owned a shared place, and we tried to
tell a fair claim from a grab: by who had exported there, by whether two patterns could match one file, and by whether a Delta table was older than
a pattern. Each finer test left a case open, such as `east/` under `*/orders.csv`, or a place where nobody had exported yet. No test can close the last, since the
victim has done nothing so far.

| Option | Result |
|---|---|
| A finer test of crossing patterns | Tried three times. See [crossing patterns](bugs/crossing-patterns-share-a-file.md) and [dotted folders](bugs/a-folder-with-a-dot-passed-for-a-file.md) |
| A user's registration closes nothing | Not built. The user would believe the files guarded |
| **Only an admin registers where scripts write, and hands over** | Chosen. All three tests go, with the exemptions by age |

An owner may declare the same location again, or each new column would need an admin. Entries that users made earlier stay guarded: opening them
would be silent, where a refusal is loud and an admin can drop the entry.

## Three checks that failed open

**A hung mount.** A registered path whose mount hung was compared as it is spelled, so a link on that mount hid its target. We had chosen that, so that one
mount would not stop all exports. Now such a write waits. It is narrowed to users who lack a right on the hung table, and to places that are no named table. Remembering
where the link last led was not built, since a link can be changed while the mount hangs here.

**A `REVOKE`.** Rights are in the catalog and rows in the table, and no store writes on condition of another file. A lock in the coordinator would
not bind a second cluster. So `REVOKE` and `OWNER TO` add a version without rows to the table before they are reported. A writer judges its rights after it has
read the table, and reads again when it meets that version. Plain files have no log for this, which is a [limit](../docs/limits.md).

**A secret in a prefix.** The server hid the files that its links had led to, but forgot them at a restart. Storing that list would miss copies. So a
secret inside a prefix is refused from the start, and a link is not followed there. The file is still hidden until the restart.

## What an independent test found

- The `REVOKE` gave up on its version after a minute, and succeeded with a note. An outage is just when commits hang on their way, so it now waits, and gives up its place among the
  running jobs. It follows the table that it first found, also through a rename, and ends if that is dropped. A cluster that is refused the write still gives the note, since no wait would help it.
- A hung mount also held up writes to buckets, to which no link leads. It no longer does.
- Thirteen spellings of a location, such as links, `..`, braces and patterns of buckets, and nine placings of the users file, gave no user a writable place or a secret in a prefix.
