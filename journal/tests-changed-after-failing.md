# Tests that were changed after they failed

A failing fault test calls for a fix to the system. Where the test was changed instead, somebody other than its author
asked two things: was the old test wrong, and is the new one as strict? Where it was not, it was tightened (8f07af9 and
the commit of this note).

## Faults

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| The full-disk test became two | Yes. It demanded a stopped attempt, but a heartbeat may report the disk first | Stricter: no start follows the report, the limit of 10 stops stays, and other failures are no longer excused |
| The crawling attempt's SQL | Yes. A hundred nested calls are refused as too deep | Yes: the fault and the assertion are the same |
| A stall is proved by the job outlasting it | Only if the coordinator is stalled or cut off meanwhile | **No.** It hid that a new coordinator waited for a stalled worker without a `worker_suspected` event. That is mended, and the weaker proof now counts only in those two cases |
| `disk_full` excuses a rerun | Yes. It forbade the right answer to a full disk | **No.** It excused any victim, and the ban on reruns for `failed` was gone. Now only a disk that the trial filled excuses, and the ban is back |
| Partial partitions | They excused every failed attempt | Stricter: they excuse none |
| Trap 17 | Yes. Nothing made sure that a lost attempt had written a file | Stricter: it names the files that must stay unseen. Its demand for a rerun is back |
| The worker's test of a successor | Yes. It could hang up before the Welcome was sent, so that the worker never learned the new term | Yes: it waits for one heartbeat, and asserts all that it did |
| The audit ignored a split's `share` | No. An event read twice must be the same | **No.** The planner now rounds the share to six places, which JSON gives back exactly, and whole events are compared again |
| The simulator's misread input | Yes, for the task that misread | **No.** Any failed attempt excused `input_changed`. Now only a misreading does |
| The simulator's deadline | Yes, for a lone worker that is ten times too slow | **No.** Every seed got more time. Now only those with a slow worker do, and all 10,000 pass |

## Answers

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| The fuzzer: smaller tables, one kill a case | Yes. It killed one of three workers every 0.3 s for ever, so a job of a few seconds need never end. Run again on a busy machine, two families were still within their first seven cases after nearly three minutes | **No.** The tables, offsets and task sizes are the first ones again, and a case has up to four kills, one fewer than may rightly fail a job |
| Skew traps: the mean piece, and a third of the hub for a task | In part. It counted the summaries of other pieces as a piece's rows | **No.** Every task is held to 100 rows again, unless it also reads summaries or matches. Then its planned piece is held to 800 bytes, and all that it reads to a quarter of the hub |
| Trap 7 without a bound | In part, for the same reason | **No.** It has those bounds again, but 400 rows with the matches: see below |
| Trap 9 at 400 rows | No: its largest task reads 79 | **No.** It is 100 again |
| What SQL leaves open is the same in a rerun | Yes. It compared separate jobs, which have separate seeds and may number ties differently. Only a rerun promises the same bytes | **No.** One kill need not redo the stage in question, and the hot key's float sum and `array_agg` were gone. Now all workers die after a part is written, every stage that is read must run again, and both are back |
| TPC-DS 58 to three places | Yes. A quotient with six places, times 100, has four | **No.** It is four |
| TPC-DS 2 in tiny tasks: any pilot was exempt | Yes. A pilot may be one task of a stage that is divided | **No.** A pilot may now be no larger than a task of a later stage |

## What the bounds leave open

Both cost time and memory, not answers.

- Where both sides of a join are hot and it has an extra condition, a row is noted as matched once by each cell that
  matches it. The planner does not count those notes in a task's size. In trap 7 a piece of 11 rows read 344 rows with
  them, more than the hub's 307.
- `lag` and `lead` read as many neighbouring rows as their offset. In trap 4, with an offset of 1,000, a task read all
  1,230 rows of the hub. That trap has never had a bound on a task.

**Not yet reviewed.** The huge query "a batch of long lists" used to be refused at once. Expressions are now fed a few
rows at a time, so it ran, and had not made its 95 billion values when the test gave up. It now has 500 rows, not
100,000. As one batch they would still take 4 GB, four times the limit that the test holds each process to.
