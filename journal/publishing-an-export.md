# Publishing an export

**The problem.** [An export](exports.md) gave its draft its name by a copy, which anybody who read the verdict would make. That was a second commit, outside the model.
Testers showed five ways for it to lose a confirmed file: a lost answer, a late copy, a lost draft, an error inside a 200, and a pending copy on Azure.

## Options

Only the last was built. The others fell on paper.

| Option | Against |
|---|---|
| Check the file after the copy, and then delete the draft | A copy that is on its way lands all the same, and a policy may forbid the deletion |
| Copy on condition of the file's ETag | An ETag is a hash of the bytes. If Tuesday's file equals Sunday's, Monday's late copy passes. The library cannot send it, and many stores ignore it |
| Overwrite the draft, and copy on condition of the draft's ETag | The condition is judged as a copy begins, which may be minutes before it ends. Three dialects would have to be signed by us |
| The task uploads to the file's own name, and the verdict completes that, as Hadoop's magic committer does | On Azure, each export that ends would void the blocks of all that are running |
| **After the verdict, upload the draft in parts to the file's name, and record that upload in a file that is created only if absent. Everybody completes that one** | The bytes pass through the coordinator |

A store completes an upload once. So it is to a bucket what a rename is to a disk, and needs no condition and no deletion. We call both a *ticket*.

## The order of two ids

Tickets alone would let Monday's job, killed after its verdict, publish after Tuesday's. And a job whose answer was lost could not tell "replaced since" from "never
arrived". So a commit first takes a numbered *turn*, which holds its whole record. Whoever wants the next turn creates the last one's verdict, publishes it, and marks it.

The verdicts stay where 31fb1c37 put them, one series for each id. So old ones count, an id is looked up without reading other ids' files, and an abort needs no turn.
A first thought was to take the turn after the verdict. A job that dies between the two is then invisible to the next.

## The model

`crates/delta/src/publication/model.rs` runs the real functions for two exports and two who ask about them, with an abort, a lost draft, and any request lost or late.
It breaks for each of four weakenings. Three are what 31fb1c37 did: a copy in place of a ticket, any file taken for the draft, and no order among ids.

## Costs and limits

- One file in a bucket is downloaded and uploaded once more, in parts of 8 MiB.
- An export leaves up to four small files beside its file, and lists the turns. Only a run without a cluster and without a chosen id, on a disk, leaves none.
- If an upload is spent and the file has other bytes, as after a lifecycle rule or another program's write, nobody can tell whether it appeared. The job is `unknown`.
- Azure takes no empty block, so there a late request can empty a file a second time. That needs an export of JSON without rows.

## A folder's parts

We had guessed that a late copy of a part is harmless, since it writes the same bytes. But a reader takes the parts away once it sees `_SUCCESS`, and the copy then delivers one again.
Only the draft's deletion stopped that, which came after `_SUCCESS`, and which a policy may forbid. None of these was timed.

| Option | Against |
|---|---|
| Empty the draft, where it cannot be deleted | The late copy would then empty the part |
| A ticket for each part, always | Every byte of a large export would pass through the coordinator |
| A ticket whose bytes the store copies | The library cannot send that request, and Google's store lacks it |
| **Copy, and delete the drafts before `_SUCCESS`. Where a probe cannot be deleted, use tickets** | Three more requests for each export, and one for each part |

What is left: a copy that the store began before the draft's deletion and ends after it, and a right to delete that is taken away between a lost copy and its repeat.

**A folder that appears at once** was considered for disks, and not built. Its verdict is inside it, and no rename puts a folder in its own parent's place. One beside it may be outside the allowed prefixes, and the folder may be a mount point, or have
an owner and a mode that a new one would lack. All drafts are now looked for before the first is moved, so at least a lost one leaves no part to be seen.

**Independent testing found** that one slow answer to the probe's deletion passed for a store that forbids deletion. The drafts then stayed for good, and a dead coordinator's late copy
delivered a part twice. The probe is now repeated after the uploads. A store that fails both probes still keeps its drafts. A `_SUCCESS` that somebody else writes
into the folder meanwhile [was taken for the export's own](bugs/anothers-success-vouched-for-an-export.md), even if a part then could not be placed.
