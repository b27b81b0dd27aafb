# Setting jobs aside, and planning again

Nothing here was chosen by timing. Each argument has a test in `tests/recovery/test_set_aside.py` or
`tests/recovery/test_differing_reruns.py`.

## A damaged job log

This is how it first was. Since then the log is [stored twice](bugs/one-lost-file-of-the-job-log.md), and a job that is set aside
[ends by itself](bugs/commits-that-hung-or-starved.md).

**Problem.** One damaged or missing slot kept every coordinator from serving, for good. Slots had no checksum, so a flipped
bit in a header could also go unseen.

**Chosen.** Each slot has a checksum, and one that fails it is a gap. Every job that was live at a gap is set aside, and
only its table can settle it. The job succeeded if a commit has its tag. It failed once the version that was free at
recovery belongs to somebody else, because no intent can name a later one. Until then it is `unknown`.

| Other option | Why not |
|---|---|
| Fail the jobs at once | A lost record may be an intent, and a paused coordinator may still make that commit |
| Carry on from the records that are left | A lost record may be a cancellation, and the scheduler's facts have holes |
| Name in each slot the jobs of the one before | It would spare idle jobs, but a running job has records in most slots |
| A second copy of each intent, outside the log | It would turn `unknown` into success, at the price of a second protocol to fence |

Three cases were found only by asking what each single slot's loss would do, which is now the test:

- **The slot with the job's name is lost**, and the job has committed. The client's retry would run it again. So the job's
  name, table and tag are repeated beside each intent.
- **The last slot is missing.** The log then looks whole, without the intent. So a successor asks the table about every
  resumed job that has none.
- **The list of the job's files is lost.** Tidying would then delete committed files, so a job that was set aside is never
  tidied.

**A panic of the scheduler** ends the term, and the next one replays the log. If it repeats, one running job is failed each
time: the one that the event was about, or one whose records panic when replayed alone, or else the newest.

## Values that the planner copies into later stages

**Problem.** A scalar subquery's value becomes a constant in later stages. When a rerun differed, the scheduler redid the
subquery's task, but those stages kept the old constant. The end of a recursion had the same fault, since it was read from
the first run's statistics, and so had one test of a size in `carry.rs`.

| Option | For | Against |
|---|---|---|
| Join to the value, and copy nothing | No new mechanism | Constants prune files and row groups. It does nothing for recursion |
| Fail the job | Three lines | A smaller worker can change a sum of floats, so a loss could fail a job |
| **Plan again** | It is what a successor does anyway | Stages of the old plan still run to their end, unread |

The rule is now that only the rows of a `Sink::Value` may decide an answer. Voiding such a stage logs `Replan`, and the job's
result is taken only from a plan that began after the latest one. A recursion pays one more tiny stage, which confirms that
its last round is empty.
