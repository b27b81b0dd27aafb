# Tests that were changed after they failed

A failing fault test calls for a fix to the system. Where the test was changed instead, an independent review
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

## Since 0ab7b69

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| Six transcripts launch a reader earlier | Yes. They recorded the rule that a reader waits for its redone input, and now it fetches meanwhile | Yes: they are still compared line by line, with the same reruns. In scenario 2 of `other-engines.txt` the early attempt is aborted before it starts, since its input changed, so the third finishes |
| Staged input: five tasks a slot, not four | Yes. Four was a guess that nothing promises, and the rules allow three that wait beside two that do not | Yes. Without the scheduler's limit, 102 of 2,000 seeds break it, and a transcript pins the three. With the deeper queue for short tasks, 60,000 new seeds keep it. The rules do not prove it: repeated losses could add more |
| When the host vanishes under 2,000 simulated reducers, and what they read | Yes. Its exact counts hold only while all the victim's reducers are fetching | Yes. Over 7 moments and 4 sizes, no run redid more than the victim's 10 outputs and 20 reducers, or had more than 99 reports. One run broke the bound on memory, with ten tasks of 60 MB in 4 GiB |
| The teardown of the abandoned Flight query | Only its clean-up changed | Yes. The awaited query must outlive one that was abandoned later, and end by the test's own cancel |
| JDBC cancels once the driver asks for rows | Yes. Before that the driver sends nothing | Stricter: a further wait of 2 s is gone |
| A frame too wide to split: 13,000 rows, not 20,000 | Yes. The planner now counts a window's working space, and the guide states the lower limit | **No.** Nothing tried the sizes that were given up. From 14,000 to 24,000 rows, each must now be right or be refused by name |
| Trap 3 in tasks of 200 bytes | In part. Its rows are half as wide, so at 400 bytes the largest task is close to the new bound of 100 rows: 88 to 96 in 40 runs | **No.** The first workload was gone. It is back beside the new one, with a bound of 200 rows where it had 250 |
| Two hops, with real processes | Yes. The planner's test did not reach two relays | **No.** Any two relays would do. Now one must feed the window and one the join |
| `greatest` and `least` of intervals, with the answers written out | Yes. DuckDB says that 35 days are more than a month, yet gives the month as the greatest | Yes |
| Lookups correlate on plain columns | No. A subquery that matches on an expression of its own columns is refused | Not a fault, but a gap: of 15 queries tried, 12 were refused and none was wrong. The guide now says so |
| "A batch of long lists" at 500 rows | No. It showed that a mistaken count ran for hours | **No.** The engine refuses such counts again (5000006), and the 100,000 rows are back |
| The audit's rule on takeovers | It missed a violation | Stricter |
| The audit does not count a fault that hit the standby | Yes. It tests nothing | **No.** Such a fault still excused reruns, and now does not. The three runs on real machines were judged before this |
| The audit of fairness grants priorities | Yes. A priority now needs a grant | Stricter: a user without one must be refused |

No other assertion was weakened. TPC-H and TPC-DS are now compared to nine places, and every task of a split trap is held
to 100 rows, summaries and matches included.

## Since 1bc1e21

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| The simulator's fair shares (d1f698d, f24fa8a) | No | Stricter: [see below](#the-simulators-test-of-fair-shares) |
| Each cut counts its own packets (3b654f3) | Yes | Yes: [see below](#one-cut-hid-another) |
| The merged column of a full join (d47d418) | It demanded the refusal of a query that is now answered | Yes. It checks that answer, and the refusal of the forms that are still refused |
| The fault runner parses only new events (839362e), and the log lingers (9d545b9) | No | **No.** Some faults struck late: [see below](#faults-struck-late) |
| The test of dividing without a pilot got slots of 1 GiB, not 64 MiB (72ebb70) | Yes. A pilot is spared only if one task could hold all the rows. With a window's working space that is 6.75 MB in such a slot, and the test has 7.2 MB | Yes, and it hides no bug. Real workers with 64 MiB a slot run the pilot for 300,000 rows and not for 260,000, and with 80 MiB for neither. Every answer was DuckDB's. No test pins that limit |
| The tests of operators and tables | No | Yes. No assertion was removed or changed: the old tests only follow new signatures |

## Since a61ef7f

Every change to a test up to 2234268 was read. The Python tests of the dialect were run; the Rust tests and the planted
bugs were only read.

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| The JSON fuzzer's oracle takes a key in any case (fde19dc) | Yes, now that the guide promises it. The damage can turn an `e` into an `E` | Yes. Seeds and comparisons are the same, and an exact key still wins. The fuzzer seldom reaches this, so `test_names_match_whatever_their_case` pins it |
| The dictionary's long word is 4 bytes shorter (fde19dc) | Yes. A value's offset now counts towards a batch, so a hundred of the old words no longer fit | Yes. It still demands batches of exactly 100, 100 and 50 |
| The table on S3 is read by a new process (2220bf8) | Yes: [see below](#a-reader-left-in-another-network) | Yes. An error in that process still fails the test |
| The planted bug that piles up waiting readers (66cb3bc) | Yes. Lifting only the limit on launches makes the scheduler launch and withdraw for ever, so the script gave no verdict | **Not quite.** It lifts that limit and the one on blocking together, so it does not show that the loss of either alone is caught. The simulator's own bound is still five a slot. The loss of the limit on blocking proved [not to be caught](simulator.md), and now has a transcript |
| Four more planted bugs follow the scheduler's new lines (0ff971a) | No | Yes. Each plants the same mistake, and all 15 have exactly one place |
| The worker's fake engine (2f8d312) | No | Stricter. No test's body changed, and the real code now decodes plans and tasks, decides what is durable and translates errors |
| `NATURAL` and `EXCLUDE` over outer joins are answered (cf6a675) | They demanded the refusal of queries that are now answered | **No.** `EXCLUDE` moved from a right join to a full one. The right join is back, and is compared with DuckDB |
| `%n` in `strftime` was dropped before its first commit | No | **No.** `%n` had no test. The engine agrees with DuckDB, and the case is back |
| `sum(a - (b - c))` beside `sum(a - b - c)` was dropped likewise | No. DataFusion gives both one name, and refuses the query | **No.** It left a gap unrecorded. Of 22 queries with such a pair, 10 were refused and none was wrong. A test now demands the refusal, and the guide says so |
| An `IN` list with a `CASE` got other values (06b7879) | No: it passes | The first case is back beside the new one |
| The race for slots counts the starts on one worker (364f989) | No | Yes. The old tests have no other worker, and their bounds are the same |
| The mistaken queries' files are written in Latin-1 (3faa248) | No | Yes. The old files are ASCII |
| The run at real size waits for its coordinator's port (66cb3bc) | Yes. A stand-in could be given that port | Yes. Only its start changed |
| The simulator's files were rearranged (0ff971a) | No | Yes. Lines moved and became public, and no check, limit or seed changed |

The other changes add cases or follow new signatures.

## Since df3c8dc

Every change to a test up to 1721c1c was read, and the tests of the dialect were run.

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| `sum(a - (b - c))` beside `sum(a - b - c)`, and `DISTINCT -k AS k ... ORDER BY k + 0` (1721c1c) | They demanded the refusal of queries that are now answered | Yes. The same queries are compared with DuckDB, the second in order. The two sums differ on these rows, and the order is the reverse of the alias's |
| The refused `SIMILAR TO` is `'1%'`, not `'2'` (1721c1c) | Yes. `'2'` means the same to DuckDB and the standard, and is now answered | Yes. `'7\|2'` is compared with DuckDB, and `12.0` would match it without the anchors. Of the six refused signs only `%` is tried |
| A new case of the dialect was rewritten after it failed on its own syntax (1721c1c) | That version was not kept, so it could not be judged | Each new case is compared with DuckDB's answer. On the build of df3c8dc, 24 cases of the new file fail, and none of the old |
| The worker of another version differs in its last character, not its first (14bc5d3) | No | Stricter: two builds of one release must be told apart, and the message is matched whole. A hash has no `x`, so the versions always differ |
| The fenced holder's error must be `Fenced` (14bc5d3) | No | Stricter: any error used to do |
| `a_large_commit_is_never_replayed` spoils the first commit, where it deleted it (c73ed6c) | Yes. It could not fail | Stricter. With no checkpoint after a large commit, it fails |

## Since 1721c1c

Only these changes were read. The Python tests were run once on 59f445d, where they pass, and the new ones on an older build.

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| An operator panics on a time that its zone moves out of range, not on too many centroids (6dc2db2) | Yes. Its query is now refused before anything panics, and the test itself said to find another way | Yes. Only the query changed. The worker's log shows a real panic, in `chrono`, on a slot's thread. The job must still fail with "panicked", the worker live, and the job beside it be exact with no rerun |
| "Groups of wide NULLs" (59f445d) | It is new | It can fail: on the build before, the query had not ended after 300 s. Like the other huge queries it may end in an error, so it pins no answer. In a run with 1 GiB, it gave the right one. The Rust test beside it was only read |
| `test_requests_to_the_job_log_outlast_an_outage` (14bc5d3) | It is new | Both cases can fail. On a build from before, two unanswered requests cost the term, and after six the client gave up. It does not bound the time to recover |

## The audit's spot checks

`audit/spot_checks.py` was changed twice after it failed at e3973e1, both times before its first commit (471df90).

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| Tables in a folder are named by absolute paths | Yes. The guide already said that a relative location starts at the client's folder, and the script's tables were under the cluster's. The engine rightly refused to read there. That version was not kept, so this is judged from its log | Yes. A folder gets the same 25 changes, faults and comparisons as S3. `test_a_relative_location_starts_at_the_clients_folder` covers relative paths |
| The sweep may take 660 s, not 90 | In part. No document promised 90 s for `--state`. But the guide said "once it is an hour old" and named no delay, so the failure showed a real gap. The guide was changed to say "every ten minutes", and the engine was not | **Not quite.** For `--state`, 660 s is that period and a tenth. But a table's log got the same time, though its file is promised to the next commit, and had met the 90 s. It has 90 s again. The checks on young files, rows and versions are the same |

At 172652a the script ran once as it stood, and its tightened sweep once. Both held. A third reader found that the tightening
only restores the first limit for a table's log, and removes no check.

### The audit of priorities

At 51d2487 three cases failed with "the jobs competed for under 3 s". During work on the engine, their store was then slowed from
150 to 400 ms an answer (5542552).

**The old test was wrong.** Nothing promises that a job lasts. The slots were full, the raised job held 90 to 91% of them, of
92 due, and so it ran out of files just too soon. Every other condition held.

**The new one was less strict.** Its limits were the same, and the kills still struck with most files unread. But it
averaged the shares over 10 s, not 3 to 5, which hid shares that follow late. On a copy of the script:

| Planted mistake | The old test | 5542552 | Now |
|---|---|---|---|
| The changes are left out, in each of the three cases | Not tried | Caught: both changes lost, and a share of 50 to 51% | The same checks |
| The raise comes 1.6 s late, with no fault | Caught: 87% | **Missed**: 89% | Caught: 80% in the first 3 s |

The review added a check that holds the first 3 s to the same limit of one slot. That addition then had a second reading:
it removes no check, and its window lies inside the 3 s that the jobs must compete for.
The test then ran once at 51d2487, on a busy machine, and all four cases of priority held.

## Faults struck late

The lockstep runner reads the events until they hold still. Once starts and finishes lingered for 20 ms, they held
still while they were behind, and the workers could get another turn. To measure it, the job was stopped where a test
strikes, and its events were read again 0.3 or 0.4 s later. The table gives what had really finished by then, as the
median of 7 to 10 runs on a busy machine:

| The moment | An engine before the linger, the old runner | The linger, the old runner | The linger, 839362e's runner | Now |
|---|---|---|---|---|
| 15%, 40% and 70% of the tasks | 19, 43, 72 | 18, 44, 73 | 19, 43, 73 | 16, 41, 72 |
| Looks at those that were behind, of 30 | 18 | 16 | 25 | 6 |
| The first of 147 readers, with `random()` | 3 | 6.5 | 7.5 | 4 |
| The same, with a tied `row_number` | 1.5 | 5.5 | 7 | 3 |
| The first of 24 readers of a `LIMIT`, and the most | 3, 7 | 8, 15 | 10, 12 | 8, 8 |
| The first of about 360 readers of a relay | 8 | 8 | 8 | 7 |
| The first of 2,000 reducers | 16 | 6 | 16 | 8 |

So the shares had not moved, but "the first reader" had, and mostly through the linger. In no run had a victim's needed
outputs stopped being needed. Each look now waits out the linger first. No limit, workload, seed or workers' turn changed.
The `LIMIT` still strikes later than it did: its first eight readers now often end within one turn of the workers, which
no observer can divide.

**A second review** found the runner as strict as at 1bc1e21, with no limit, seed or workload changed, and the `LIMIT`
still struck with 6 to 8 of 24 readers finished and 16 not started. But that test asserted only that something ran again,
and all three of its cases struck before anything had read the rows that SQL leaves open: the "147 readers" above are
the scans, which follow a pilot, and the 24 come before the `LIMIT`. It stays, and a new test beside it strikes once a
part is written and demands that a lost output of those rows was read both before the loss and after its rerun, which
held in 20 runs of 20 for each case.

## The simulator's test of fair shares

`busy_jobs_hold_the_slots_that_they_are_due` was made longer after it failed, until each job had 300 tasks for each slot
that it is due. That was before its first commit (e126239), so the first length is not known. The review tried
several, and planted 13 bugs in `shares.rs`.

**The short test was not wrong, and the long one was less strict.** An average over a long run hides an error that is
made only once:

| Tasks for each slot | 30 | 60 | 100 | 300 |
|---|---|---|---|---|
| Five jobs against one: the worst job's error in slots, of which 0.4 were allowed | 1.58 | 0.71 | 0.46 | 0.17 |
| The same, once [the scheduler was mended](sharing-slots.md#the-last-tasks-of-a-stage) | 0.15 | 0.11 | 0.05 | 0.02 |

The test now runs all four lengths. At 300 it allows 0.15 slots. Where tasks differ tenfold in length it allowed the
old 0.4, until [that error was mended too](sharing-slots.md#a-bias-against-short-tasks). It catches 11 of the planted bugs, where it caught 9: it had missed leads that grow 4 and 10 times too slowly.
Of the two that pass, steering by the clock was no less fair on these jobs. The other takes away the bound on a lead,
which only a job that cannot use its due would reach.

## One cut hid another

`test_three_faults_from_a_seed[10]` failed once with "the fault did not strike". It had cut off all that is sent to a
worker and, at the same moment, isolated the coordinator, which was all that spoke to that worker. The later cut dropped
the packets first, so the earlier one counted none. Striking those two in a row failed in three runs of three, on the
engine of 1bc1e21 too. Each cut now counts its packets before any cut drops them. The seeds, the faults and the demand
that every cut meets a packet are unchanged. An independent review found the change as strict: a cut counts exactly
the packets that its own rule would drop, so one that meets none still fails.

## A reader left in another network

`test_from_s3_with_the_job_log_there_too` failed with a refused connection, after its job had passed the check of the
files. The `deltalake` package starts its threads once, and had done so inside an earlier test's network namespace,
from which no server of ours can be reached. It failed again when run straight after one silent loss. The table is now
read from S3 by a new process. What is read, and what it is compared with, are unchanged.

## A previous table with other columns

Every trial starts from a table whose one column is `previous`, and relied on `COPY` redefining it in silence, which is
now refused. A trial's script therefore ends with `overwrite_schema`, which asks for the commit that it made before. The
table of `test_jobs_that_write_one_table_commit_one_after_another` starts with both of the jobs' columns in place of one.
The faults, seeds, limits and checks are unchanged. An independent review found the change as strict.

## A stall is now waited out for 25 s, not for the grace

[Guarantee 5 changed](going-round-a-sick-worker.md), and so did the tests that stated the old one. An independent review covered
each change.

| Change | Why | As strict as the new guarantee allows? |
|---|---|---|
| The test of a worker that wakes after it was given up runs with `--wait-out-silence` | It took the first rerun for a sign that the worker had been given up. Without the option, that now comes 20 s earlier | Yes: its steps and assertions are the same |
| The fault runner's judge lets an excluded worker's work be redone | `slow` and `stuck` are new reasons for that | **No.** It took the scheduler's word, from the first verdict on. Now only a victim, or the far end of a cut, may be excluded, and outputs count as lost only from the second verdict |
| The simulator's oracle excuses stalls of 25 s in all, or a third stall, where it excused 45 s in all | That is the new promise | **No.** Any three stalls counted, and any fault excused any exclusion. Now each stall must last over a second, and the excluded worker must be at fault or have waited for one that is |
| The oracle excuses the only peer with which a sick worker has trouble | Nobody can tell the two ends of one bad link apart. It always did so for a cut | Yes |
| Three transcripts wait longer for a cut to be acted on | A cut of 5 s must now have no consequences | **No.** They waited 12 s at once. Now they show nothing after 5 s, and the verdict after 11 |
| Three tests of the worker no longer expect a report to be taken back when the last reader leaves | That was the cause of the repeated reports | Yes, and one now checks that a later reader does not report again |

## A review of the fault tests since f2a942f

An independent review covered the fault tests that had changed, and found nine places where they were looser
than before, or than the guarantees allow. Each was tightened. No seed or limit changed, and the engine needed no mending.

| What was loose | Now |
|---|---|
| The simulator's nightly job fell from about 1,235 to 720 ns a scan while the faults kept their times, so late ones could miss it | The tests of a fifth killed, notice, a slow worker, memory, forty analysts and forty clients run `fixed_nightly`: f2a942f's stages and costs, with buckets. The first two assert that every kill and notice comes before the job's end |
| The fault runner accepted any verdict on any victim | A verdict on a victim whose only fault is one stall under 25 s is a false alarm |
| Every peer counted as the far end of a partial cut | Only those that are cut do |
| The oracle added 3 s of slack to each stall | It adds them once, to their sum |
| The oracle doubted all of a worker's work from the first verdict | It doubts outputs once a verdict says that they are redone, and attempts only if their worker is itself at fault |
| One attempt that transfers had slowed excused its worker for good | Only that attempt is excused |
| A sick worker's only troubled peer was excused for good | The excuse ends for good once a second peer has trouble |
| Three transcripts passed a verdict on a cut at any time from 5 to 11 s | They show nothing by 8 s, and the verdict by 10. In two of them the second verdict, that outputs are redone, comes in the eleventh second, and is held to that |
| The worker that wakes after it was given up ran only with `--wait-out-silence` | It runs with the defaults, and wakes once `worker_lost` is logged. The other workers are paused for the 20 s between the first rerun and that event, so that the job is still running |

With a planted bug that redoes a worker's outputs from the first verdict, 652 of the 3,000 seeds with a sick worker now
fail, where 6 did.

The tightened test of the waking worker and one of a 20 s stall failed once, when a healthy worker died of SIGHUP. They had
been started in the background, and their shell ended while the runner had workers paused. Run in the foreground, both passed.

These changes had not been recorded:

- **The costs of `nightly()` changed**, to those of runs on a cluster. Costs taken directly from Long broke the test of forty
  clients, where the slowest query took 2.2 s against a limit of 2 s. Those of the run on a fifth of Long were used instead.
- **`real_size` changed.** It has 32,000 pieces where it had 10,000, and slower cores. It keeps the new costs, and its losses
  are spread over the job's own length.
- **Transcripts changed.** 21b reruns at 25 s, not at the grace. "A second loss..." gains a launch. The large task's
  speculative attempt moves to w3. The step "cannot reach" also sends heartbeats that call the source overdue.

## What the bounds leave open

`lag` and `lead` read as many neighbouring rows as their offset. In trap 4, with an offset of 1,000, a task read all
1,230 rows of the hub. That costs time and memory, not answers, and `run` says so. Offsets of 15 are held to the bound.

## A second review, and a hung disk on a crowded machine

A second review covered the tightened tests, and asked for two more things, both done: the waking worker is tested with
`--wait-out-silence` as well as without, and the oracle excuses an attempt that shares its core only near the 5 s floor.

With the machine at a load of about 100, three of the four tests of a hung disk failed: the worker was called `slow`
after 4 s, where it should have been waited for. On a quiet machine the same build passed. A slot counted as stalled only
under a 500th of a core, and we take it that the waiting thread's brief wakings cost more than that under load. The
system's threshold is now a hundredth. The tests did not change.

## The audit's second submission

At its end the audit submitted every id again with another script, and expected the first outcome. Since an id with another
script became an error, every job's last call exited with 2, and the audit failed without any fault.

The test was wrong, since the [guarantees](../docs/guarantees.md) now promise that error. It now submits each id twice more.
The other script must exit with 2, and must not reach any table. The job's own script must give the first outcome, under
all the rules that the old call was held to. No limit, timing, workload or seed changed. A review found it stricter than the old one.

## The simulator's test of a storm of reports

`a_host_that_vanishes_under_2000_reducers_causes_no_storm` expected exactly one report from each of 99 survivors. Since
[a silent host is noticed sooner](noticing-a-loss-sooner.md), the lost outputs are redone before any reader has waited
the 2 s after which it reports, so there were none. No promise asks for a report. The test now plays the same workload,
fault and seed twice. With the default settings it allows at most 99 reports, and holds the reruns and the moves as before.
With `wait_out_silence` the readers do wait, and it asks for exactly 99. A review found it as strict as the old one.

The same review found two more checks that had become weaker, and both were tightened:

- The storm test with real processes could now pass with no report at all. It also runs with `--wait-out-silence`, where there
  must be reports.
- In `simulate`'s commands, any attempt that had started was allowed a speculative attempt. Now only one is that takes three
  times what its size predicts, and nearly the 5 s floor. The tests and the seeds never had that allowance.

## When tasks moved into child processes

No fault test's limits, timing, workload or seed changed, but their tools did. A pause now stops a node's whole process group, as a frozen machine
would, and CPU and memory are counted over that group. These tests of [deleted forecasts](tasks-in-child-processes.md) changed:

- The huge queries hold a worker and its child to `--memory` (512 MiB), where they held the worker to 1 GiB. They run with `--planning-time 10s`.
- The cancelled `levenshtein` must free the cluster's only slot, where the job had to go round it. The scenario of abandoned slots went with them.
- The unit test of the first of many wide rows has 33 times the rows and 16 times the memory, since its memory was below one batch.
- The forged files ask for gigabytes. The forged Delta checkpoint is no longer tested, since it is no longer refused.

A review found some of the changes weaker than they had to be, and these were undone:

- "A batch of long lists" had been cut from 100,000 rows to 200, and now runs at both sizes. The large one used to be refused, and is now 800 GB
  of honest work. So it must overrun, keep within the limit for 10 s of CPU, and end when it is cancelled. It no longer has to end by itself.
- The audit's watch on memory read only a node's own process, and now includes its children.
- The three small pages that understate their size must again fail their job with the file's name. The small page with too many lengths
  is **no longer refused**: the library ignores the surplus, and only our own parser objected. Its test now requires the page's one value.
- A footer that kills its planner process is refused without the file's name. The guide now says so.
- A type that doubles 14 times must again give the right answer or be refused.

## Still weaker than before

A second review of the tests of hostile queries found two that do not hold the engine to what they once did. Both gaps are now
stated in [the guarantees](../docs/guarantees.md), and neither is mended:

- The case of a forged Delta checkpoint is gone, because the coordinator has no defence against one in a table that it writes.
- "A batch of long lists" is cancelled by its test, where the engine used to refuse it.

## The tests of containment

An independent review covered these changes, and ran the doubtful ones against the unmended program.

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| `doubling` grows by macros, not by a filter | Yes. It demanded that an honest query run out of memory | Yes, but nothing ran the old query any more. Now it must give its answer |
| A hostile job must end and all nodes serve, where they had to outlive 50 s | No | In time, yes. **Not in memory:** the limits counted no child process, which is where plans and tasks now run. They count them again |
| The wide recursion is watched for 200 rounds or 85 s | No | Yes, and the job must still be running. But on a busy machine neither the old test nor the new one gets far enough to fail. The test that the rounds do not grow does fail |
| One disk of 100 MB for the rows that fill `--state` | No | **No.** The 110 s in which the query must end were gone, and are back. The rest is stricter: the log's room is watched, and a cancelled query's rows must be gone |
| Shorter tasks for the coordinator that lacks descriptors | No | Yes: the unmended program still stands by. The client's patience of 10 s was gone, and is back |
| 70 EXPLAINs as raw requests | No | Yes. It waits 60 s where it waited 30, but the EXPLAINs now never end, and their own user is asked too |

The test that a stranger is sent away "and a user is not" had no user, and now has one. The two tests of forged commits were expected
to fail, and now pass with the same commits and limits.

## Cleanup, Delta writes and readers

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| Replaced files no longer expire | Yes. It demanded the deletion that lost clones' and other jobs' files | Stricter: old versions must be readable under each spelling of the retention, until a `VACUUM`. It fails on the old program |
| The job that runs elsewhere is held by a crash, not by a proxy | No, but it needed two requests to be delayed | Stricter: any deletion of that job's files fails it. It fails on the old program |
| Nanoseconds in a new table | Yes. It demanded that a value is cut in silence | Yes: the refusal and the way out are both demanded |
| "Refused or right" in the cases of Delta writes | No | Stricter: each demands one of the two |
| A commit that cannot be looked at fails three times, not for ever | No. It only became slow | **No.** A reader that gave up after more tries and left the commit out would have passed. Now three errors must give all rows, and an error that stays must fail the query |
| A declared CSV name in another place of the header | No. The system was loosened, and the case was replaced by one with two files | **No.** That was a wrong answer. The case is back, and the header is refused. So `test_a_mistaken_query` no longer demands that a column declared as `name` is read from `delay`, beside the file's own `name`: it demands the refusal, and that a plain renaming still works |
| The reruns that differ read from a second store | Yes. A local file that is rewritten now rightly fails the job | Yes: the assertions are the same, and the one on `input_changed` proves that the rerun differed |

## When the table became the witness

These tests changed with [that fix](bugs/once-rested-on-the-job-log.md). An independent review covered each change.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| An id that the cluster has forgotten exits with 2 for another script, and with 0 for its own | Yes: it demanded a second commit | Yes, and it checks the first commit's version |
| A damaged file of the job log gives 0. With both copies damaged, it gives 0, or 1 with a commit that changes no row | Yes: it demanded a job that stays `unknown` | **Nearly.** Nothing showed any more that such a job cannot be cancelled. The test of a table that is deleted now does |
| Two more tests of damage strike both copies | Yes: one copy no longer sets a job aside | Yes: the assertions are the same, and the snapshot's test adds the case of one copy |
| Four tries race for a job's version, not for a given one | It called a function that is gone | Yes. It checks the rows after every round, where it did after the first. It has 20 rounds of two commits for 40 of one |
| The cases of outages are one test of seven stores, which demands exit 0 from the first client | No | **Nearly.** Every table was new, where one case had an old one, as two have now. Each outage also lasted until the last cluster had started, and is now timed by itself |
| The cases of a job that is set aside are one test, and so are those of a table that is deleted or made anew | No | Yes: each demands one outcome where two were allowed, in the same time |

The new tests were also run on the unmended program. The one of a query's rows passed there, since it chose the files to lose from the
folder of second copies, which did not exist. It now chooses them from the first. The one of twenty appends beside a writer that cleans
its log passed too, since it needs luck to meet the race, which `test_exit_0_means_the_rows_are_in_the_table_even_if_its_log_was_cleaned_meanwhile` forces.

## The tests of bad workers

An independent review covered every change to the fault tests and the simulator since c7543f7. `test_worker_faults.py`, the old
transcripts and the old seeds' workloads are unchanged, and `tests/faults` has only gained tools.

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| A newcomer with a live worker's address is refused | Yes. It demanded the eviction that was the bug | Yes. The replacement is still checked, once the old connection has closed |
| The oracle excuses a stall of a worker that was rightly excluded before | Yes. Guarantee 5 waits out no stall on probation | **No.** The excuse never ended. Now it ends once the worker has finished 10 s of new work, and the usual slack |
| The oracle lets input be redone for an attempt on a hung mount, or on a worker that keeps stalling | These faults are new | Yes for the old seeds, which never have them. In the new ones it does not check that 30 s have passed, which a transcript does |
| In the new seeds, workers that drop large packets excuse reruns on all | These faults are new | Those seeds show that the job ends with the right result, and nothing about precision. The seeds with one sick worker still do |
| The crashing worker is killed whenever a task starts on it, and a stall pauses the children too | Yes. Neither fault reached a task in a child process | Yes. The first also demands that a crash happened |
| The hung disk under fetched input, and two disks of three | No | **No.** Both would have passed if no disk had hung. Now each demands that every fault struck |
| Two planted bugs follow the scheduler's new lines | No | Yes. Each plants the same mistake |

## The oracles and ambiguous names

Once [an ambiguous name became an error](bugs/names-bound-to-the-wrong-table.md), seeds 225, 247, 350 and 390 of the
oracle that splits a condition in three failed. The grammar wrote an outer column without its table, inside a subquery
that had two columns of that name. So the test was wrong: PostgreSQL and DuckDB refuse that too.

The first change (46274a7) **was not as strict**. It added that error to the fair ones, so that any wrong refusal of a name
would have passed. An independent review took it out again, and changed the grammar instead: one of the subquery's own columns
takes the place of such a name. Nor does the grammar write a bare outer name that is also an alias of the subquery, which
is now refused, and had left four more cases without a reference. The seeds and their number are the same, and all 3,500
pass with the three fair errors that there were before.

A test of names demanded the refusal of an EXCEPT whose side has two columns of one name, which is now answered. That
query's rows are checked instead, and the refusal is demanded of `UNION BY NAME`, where it remains.

## When the optimizer's rules and the binding of names were replaced

An independent review covered them.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `GROUP BY ROLLUP (1)` over `-k AS k` is compared with DuckDB, where it had to be refused | Yes: it demanded a refusal of a query that is now answered | Stricter |
| The cases of names that allowed the right rows or a refusal demand one of the two | No, only lax | Stricter. No test in `test_names.py` leaves its exit code open |
| `every_rule_that_we_change_exists_and_no_rule_is_new` is gone | It guarded against a new rule running unread, and now only listed rules run | Yes. A listed rule that is missing fails every query |
| The queries of six deleted fixes, and the WHERE of `eager_evaluation`, moved | They tested code that is gone | Yes. Each has its like in `test_optimizer.py` or `tests/queries.rs`. They no longer show that DataFusion still has the bug, which nothing now depends on |
| The unit tests' `run` guards filters | Yes: it ran plans without a step that every task takes | Yes, but the guard there is the test's own call. So the remainder by zero now also runs on a cluster, in `test_excluded_rows.py` |
| The cases of identities demand the rows, and those of a macro's argument the refusal | No, only lax | Stricter. But two `sum(random())` could still be refused, and must now be answered |
| The oracles excused "Ambiguous reference to unqualified field" | Yes: four seeds demanded that an ambiguous name be read from the outer row | **No.** Any needless refusal with those words passed. The grammar now writes no such name, and the excuse is gone |

## The judge of the checks from outside

An independent review compared the judge in `audit/outside` with the one that first found the bugs. It was
read, not run. Nothing below has been tightened yet.

| Change | Was the old judge wrong? | Is the new one as strict? |
|---|---|---|
| A version that no job claims may be an abort | Only since guarantee 3 allows one for any job that must fail | Nearly. It must touch no file, and name one job of that table that did not succeed. Nothing checks that a try of the commit was under way |
| Damage to the job log excuses a failure only if both copies were struck. Jobs must outlive cuts of most workers, and of the coordinator from all | No, only lax | Stricter |
| A pause also stops a node's children | Yes. It no longer reached the tasks | Yes. Half of the plain stalls still stop only the parent |
| Reruns are not judged in a job where one differed | Yes, for input that is reordered on purpose: guarantee 4 redoes what came of it | **It was not.** The excuse held for any job with an `input_changed`, not only the `restless` ones. So a task that fails to repeat byte for byte turned off the checks for needless reruns in its job. Now only `restless` jobs are excused |
| Once `--state` is put back, a failed or cancelled job may run anew, and one that was live may fail | The fault is new, and the old guarantees excluded it | Yes without that fault. With it, **it was wider than guarantee 8:** a cancelled job could commit though workers remembered the log, any error with "state" in it would do, and a job could succeed beside its own abort. Now a `COPY` that the older state surely held may not run anew if a worker was unharmed, only the error for lost records counts, and a success beside an abort needs a rollback between the two. A planted lie of each kind is caught, and five campaigns on 719c9c6 pass. [Some excuses remain](../audit/README.md#where-the-judge-is-weak) |
| After that, "had already committed" may come with any count of skipped lines | The fault is new | **No guarantee says so.** Now only a missing count is excused |
| A job that reads its table may fail when the log is cleaned, and so may a read by `deltalake` | The fault is new | Yes. A cleaning of that table must overlap it. But guarantee 2 gained this cause of failure only with the fix |
| A source that keeps restarting may be reported again, a killed slot may stop its task, and times are taken modulo days | These faults are new | Yes. Guarantees 6 and 7 already allowed the first two, and no old fault has these excuses |

## The last changes since c7543f7

The same reader judged these. The simulator's seeds were run on builds from before and after, and the rest was read.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `test_a_mistaken_query` refuses `(who, name)` over the header `name,delay` | Yes. It demanded that `name` holds the delays | Yes. It demands the refusal with the header's order, and that a plain renaming succeeds |
| The oracles' grammar writes no ambiguous outer name, nor one that is also an alias | Yes for the first. The second used to be accepted, and is now refused | Yes. The three fair errors and the seeds are the old ones, though some seeds now give other queries. `test_names.py` demands both refusals |
| `two_columns_of_one_side` uses `UNION BY NAME` | It demanded the refusal of a query that is now answered | Stricter. The old query's rows are checked, and so is one that removes a row |
| The expected failure of a job among broken workers has another seed | Yes: its bug was mended | Stricter. The old seed failed before and must now pass. The new one fails in the same way on both builds, so the fix did not cause it |
| The expected failure of a late report is a script | Yes. Its seed now passes, though the bug remains | Yes. It forces the race, and must fail by dropping that very output |
| `test_a_view_never_calls_a_function_that_has_been_replaced` is gone (96ac100) | It contradicted older tests in `test_functions.py` and `test_shell.py`, which are unchanged | Those pin the old function's answer, also through another function. But **DuckDB calls the new function**, so such a script gets another answer here, without an error. The guide now lists that difference |

No other assertion in `tests`, `audit` or `tools/simulator` lost a line without a verdict above. The rest are imports, names, comments and layout.

## Promises that are weaker than at c7543f7

Most of [the guarantees](../docs/guarantees.md) became stronger. These did not:

- **7.** A single worker without a mount cost only retries. Now it fails the job if a new table's folder is the mount point. That
  is an open bug, and the exception does not mend it.
- **1, 2 and 7** list more ways to fail: a file gets other permissions or a hard link, the table's log is cleaned, other writers win
  every race, the listing keeps failing, or an output is corrupt 8 times. There are new limits on plans, tasks, a task's files and a
  `SELECT`'s rows. A job that must fail may take an hour to do so.
- **3.** A job with a logged intent could fail only if its version was taken or its files deleted, and waited out any outage. Now it is
  only promised that it cannot be cancelled, and its clients exit with 75 after 90 s of outage or 10 s of refusals. Any job that fails
  then may leave an empty commit, or an empty table.
- **4 and 5** allow more reruns. Stalls are added together towards the 25 s, an attempt that is held up for 30 s gets a twin and has
  its input redone, and several sources may make way at once.
- **1** admits that damage to a Parquet footer may go unnoticed.

Guarantee 1 also says too much: it dropped its caveat on changed files, but a Delta table's file in a bucket can still be
[overwritten unnoticed](../docs/known-issues.md).

## Since ea3462e

Each change was judged in an independent review.

### Commits and exit codes

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `test_a_vacuum_while_the_commit_is_on_its_way_does_not_break_the_table` lost its `xfail`, and has four cases | No. It showed an open bug | Stricter: it demands exit 1, the earlier rows, and that the id can run again. What is left of the bug has an `xfail` of its own |
| `test_a_job_whose_table_is_deleted_for_good_ends` (`xfail`, exit 1) became `…_is_forgotten_as_an_ended_one_is` (exit 75) | Yes. A crash just after the commit leaves the same evidence, so exit 1 could be false | It demands another outcome, for both crashes, and still that the job does not stay for ever and that no table is made |
| `test_an_older_state_does_not_run_a_job_that_was_cancelled_since[forgetful]` lost its `xfail` | No | Yes. Its body is unchanged |
| `test_a_copy_that_was_live_when_the_job_log_was_damaged_ends_without_another_…` reads no table where none is expected | Yes. It demanded an empty table from a failed job | Stricter: it also counts the table's versions |
| `test_whichever_slot_is_damaged_the_job_ends_rightly` expects no second version after a failure | Yes. It demanded a needless empty commit | Yes. It allows exactly one history for each exit code, as before |
| `test_the_job_log_forgets_jobs_that_have_ended` lists only names that begin with `0` | Yes. It could take a temporary file for the first slot | Yes, for every slot of the log |
| `test_a_constraint_that_spark_reads_otherwise_is_refused` has four more cases | No | Stricter |
| The outside judge no longer excuses a failure while the output's folder is full | It was too lenient | Stricter |
| `a_table_is_read_from_several_servers_through_faults` puts `_SUCCESS` in a bucket's empty folder | Its data relied on a missing folder being read as empty, which was a bug | Yes. Its faults and assertions are unchanged |
| `test_an_older_state_does_not_run_a_job_that_was_cancelled_while_its_table_was_down` (`xfail`) became `test_a_cancel_is_not_confirmed_while_an_older_state_could_run_the_job` | In part. Its demand that no confirmed cancel be undone was right. Its demand that the cancel be confirmed during the outage cannot be met as well | Nearly. It demands 75 from `cancel` and `run`, and exact rows with and without the rollback. But it read the list of jobs only after the first three seconds, in which the job was still listed as `cancelled`. That was a bug, and `test_a_cancel_that_is_not_final_is_never_listed_as_one` now shows it |
| `--crash-at after_commit` strikes right after the commit is written, and no longer after the reading that confirms it | No. The interface does not name this hook | Yes. The commit is in the table at the crash, as before, and no assertion changed. No hook now strikes between confirming a commit and logging the outcome. `test_a_commit_that_another_run_of_its_id_has_confirmed_is_not_undone` gives a successor much the same state: an intent, a commit and no marker |
| `HeldCommit` takes the version to hold | No | Yes. The default is as before |

### Workers and the simulator

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| A hung mount under a standby, and a new mount, are no longer expected to fail | Their bugs were mended | Stricter. The workloads and the 30 s are the same |
| Four tests of the simulator are no longer expected to panic | Their bugs were mended | Stricter. The seeds are the same, and the oracle is unchanged |
| `a_sound_source_is_not_blamed_for_a_sick_reader` passes, and another seed is expected to fail in its place | Only that seed's bug was mended | Yes. The new seed must fail with the same words. A few in 100,000 fresh seeds with a sick worker do so too |
| The seeds with broken workers draw their kinds into a list | No | Yes. Those below 3,000,000,000 draw the same two, in the same order |
| `nemesis.py` no longer excuses a job that fails on a full output folder | Yes | Stricter |
| The audit's machines are built from the fault tests' network, disks and processes | No. It was a second copy | Yes. Disks keep their 512 MiB, the store its delay and its rates of faults, and workers their memory. A cut still drops both what is forwarded and what the client sends, and its packets are counted. One that overlaps another is now counted twice, which only shows that it struck |
| Flipping a bit, filling a disk and damaging every file moved to `faults/disks.py` | No | Yes. They make the same random draws in the same order, so each seed does the same damage. A fill must still end in `ENOSPC` |
| The loss after two hops looks for "second hop" in a title, not "relay" | No. The stage was renamed | Yes. It still demands a rerun in that stage, and would time out without one |
| `REWEAVE_SNAPSHOT_SLOTS` became `REWEAVE_SNAPSHOT_ENTRIES` | No | Yes. The values are the same, and the test of the successor asserts that a snapshot exists |
| The spot checks pause a coordinator with its children | Yes. A pause no longer reached the planner | Yes, for the same 9 s |
| The audit of fairness starts its nodes with the harness | No | Yes. Commands, environment and limits are the same |
| Huge pages must be off in the worker and in its child | It looked at one process | Stricter |

### Containment

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `test_containment.py`: the nightly job runs again and again for 30 s among 23 hostile queries, not once among 8 | It was weak: the job could end before the scripts had done any harm | Stricter. Every run keeps the old checks, coordinators are confined to 1 GiB, and the hostile jobs' exit codes are checked |
| `test_a_copy_waits_for_room_in_its_output_folder` is no longer expected to fail, and waits for `task_stopped` in place of `task_failed` | No, its bug was mended. A full folder now stops an attempt and spends no retry | Yes. It still waits for a write to meet the full disk, holds the disk full for 5 s more, and needs exit code 0 |
| `test_the_job_log_forgets_jobs_that_have_ended` lists only the log's numbered files | Yes. It could catch a writer's temporary file, whose name sorts first, and then wait for that to stay | Yes. Every numbered file but the first must still go |
| `test_a_function_is_remembered_and_may_call_the_catalogs` expects `4,4` in place of `5,4` | It had become so. A view now follows a function that is replaced, as in DuckDB, and the guide says so | Yes. It is still one exact answer |
| `test_security.py`, `test_flight.py`, `test_results.py`, `test_memory.py`, `test_exit_codes.py` | | They only gained cases |

### Names

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| A view over a replaced table is answered, and no longer refused | No, but views now follow the replacement, as in DuckDB | Stricter: it asks for the new table's value, and that a loop is refused |
| `a_field_or_an_outer_column` looks for "unnested struct" in place of "Ambiguous" | No, the message changed | As strict: it must still be refused. Its query is now answered: see below |
| `test_columns_without_aliases_are_matched_as_in_duckdb` lost its `xfail`, and its `NATURAL JOIN` over an unnested struct became a refusal | No | It was weaker, since a refusal stood for DuckDB's answer. That query is again compared with DuckDB, in `test_the_fields_of_an_unnested_struct_are_columns` |
| `test_a_subquerys_column_does_not_hide_an_outer_table_of_its_name` lost its `xfail` | No | Stricter: its case is the first of four |
| The test of `EXCLUDE` over a join lost its `xfail`, and joins on `a.k = o.k + 1` | No | Stricter: the two keys now differ, so dropping the wrong one shows |
| The test of `ROLLUP (k, k)` lost its `xfail`, and has other keys | No | Stricter: it has five forms, and checks `grouping` |
| The test of sorting by a `USING` key lost its `xfail`, and no longer accepts a refusal | No | Stricter: nine forms must match DuckDB's order |
| `* EXCLUDE (u.k)` is no longer among the refusals in `queries.rs` | No, it is now answered | As strict: `u.x` must be refused, and the answer is compared with DuckDB's |
| Four refusals of an unnested struct left `test_a_name_that_would_miss_what_it_is_meant_for_is_refused` | They asked for the refusal of valid SQL | Stricter: the join with an alias, the natural join, the union and the view are each compared with DuckDB |
| `a_field_or_an_outer_column` unnests a struct that uses the outer row | The same | Stricter: the new form must be refused, and the old one must match DuckDB as `an_outer_namesake` |
| `test_a_position_never_counts_an_unnested_struct_as_one_column` compares rows in place of a refusal | The same | Stricter: three keys must give DuckDB's order, and `fields_before_a_position` keeps the refusal where fields cannot be counted |
| `datafusion_has_this_bug` in `unnested_structs.rs` expects `1` in place of an error | The same | Stricter: `1` is the field, the first column of that name, and DataFusion's wrong `2` is still asserted |

### Types

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `test_a_delta_log_skips_files_by_keys_and_subqueries`: its times were moved from 1970 to 2020 | Yes. It asked that a file be skipped by a bound from 1970 that lay one second from the key. Such a bound may be up to a minute off, even if it ends in `Z`, since Java writes an offset of under a minute so. The engine lost only that minute, and only before 1973 | For times since 1973, yes: the queries and the limits on files are the same. But nothing tested early times any more, so `test_early_times_keep_only_the_files_within_a_minute` now pins the minute from both sides |
| `percentiles_come_from_positions`: the median of -0.01 and -0.02 is -0.015, not -0.01 | Yes, it pinned a value that had been cut | Yes, it is exact |
| `test_a_median_of_decimals_is_not_cut_to_their_scale` is no longer expected to fail | No, the bug was mended | Stricter: the same assertion must now hold |
| `test_a_column_of_nanoseconds_can_share_a_result_with_the_year_9999` is no longer expected to fail | No, the bug was mended | Stricter: the same assertion must now hold |
| `test_messages.py`: the date that a cast cannot read is `31/01/2012`, not `2012/01/31` | It had become so. A cast now reads the old form, as DuckDB's does, and `test_corners.py` checks the value | Yes: the same queries, exit code and advice |
| `a_window_argument_that_is_read_once_must_be_constant` no longer has `lead(x, 1, k)` | It had become so, since a default may now be a column | Yes: the other four refusals stay, and `test_window_frames.py` compares such defaults with DuckDB's |

### Rewrites

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `test_a_correlated_subquery_sees_a_negative_zero_in_a_struct` lost its `xfail` | No. Its bug was mended | Stricter: the same assertion must now hold, and cases for lists were added |
| `test_a_key_does_not_fail_on_rows_that_need_no_partner` and `test_an_equality_with_a_cast_of_text_in_where_is_a_key_of_the_join` lost their `xfail` | No. Their bug was mended | Stricter: the assertions are unchanged. New cases check that a row which has a partner still fails |
| `test_deeply_nested_calls_of_coalesce_are_quick_to_plan` lost its `xfail` | No. Its bug was mended | Stricter: the depth and the limit of 2 s are unchanged |
| `test_a_row_that_is_not_excluded_still_fails_the_job` has a new list of ids | No | Yes: the three old cases stay, and five were added |
| The Delta table of `test_parquet_indexes.py` has times of the present, not of 1970 | Yes, once bounds from before 1973 were widened by a minute: it counted the files read for times that are now rightly skipped less sharply | Yes: no assertion or limit changed. `test_a_bound_whose_offset_lacks_its_seconds_hides_no_row` covers the old times |
| One `parametrize` in `test_join_plans.py` was wrapped | No | Yes: only its layout changed |
| `test_a_subquery_that_no_row_needs_does_not_fail_the_job` lost its `xfail` | No. Its bug was mended | Stricter: the query and the assertion are unchanged. New cases check that a row which needs the subquery gets its value, or its failure |
| `test_a_cross_join_below_an_outer_join_is_not_made_in_full` lost its `xfail` | No. Its bug was mended | Stricter: the query and the limit of 20,000 rows are unchanged |
| `test_a_subquery_that_would_draw_again_to_look_for_nulls_is_refused` was removed | No, but it demanded a refusal that is no longer needed | Yes. One new test answers the same form, within bounds more than eight standard deviations wide on each side. Another would fail for about a quarter of 300 rows if a side were drawn twice |
| `test_a_value_that_would_be_drawn_again_is_refused` and `test_a_row_that_is_not_excluded_still_fails_the_job` have new lists of ids | No | Yes: all old cases stay, and each gained two |

### Stages and readers

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `test_a_bucket_without_the_file_or_the_folder_is_named` expects a failure where it expected a note | Yes. It accepted a short answer when one bucket's folder was missing | Stricter. All three locations must fail, and a folder with `_SUCCESS` must give the exact rows |
| `a_table_is_read_from_several_servers_through_faults` puts `_SUCCESS` in the bucket that has no share | It relied on the same passing over of a missing folder | Yes. Its faults, sizes and assertions are unchanged |
| The `delta` fixture of `test_parquet_indexes.py` moves its times out of 1970 | No. The system changed: bounds before 1973 are now widened by a minute, so a key at a file's edge keeps the neighbour too | Yes for later times, with the same counts of files. Skipping before 1973 is no longer counted, and its answers are checked by `test_a_bound_whose_offset_lacks_its_seconds_hides_no_row` |
| `test_a_line_that_is_malformed_before_its_quote_opens_makes_no_rows` loses its `xfail` | No | Stricter, since it must now pass |
| `test_ids_are_not_merged_because_their_column_is_inferred_as_doubles` gains a case | No | Stricter |
| `a_window_repeats_a_wide_value_in_short_batches` wraps the default in `Some` | No | The same test |
| `test_an_outer_join_below_an_inner_one` is formatted anew | No | The same test |
| `test_a_value_that_ends_badly_makes_no_rows_of_its_lines`: the case `"!` loses its `xfail`, one more must pass, and `r,"!` is the new expected failure | No | Stricter. Two more cases must pass, and the new expected failure is a case that was not tested before |
| `inodes_tell_files_apart_only_on_one_disk` becomes `versions_may_differ_in_their_inodes_alone` | Yes. It required that inodes be ignored on every device with the major number 0, tmpfs among them, where a swapped file then passed | Not by itself, since it tests only the comparison. `test_a_folder_that_is_swapped_for_its_twin_is_noticed` tests the stricter rule from outside. Which mounts are excused (`has_own_inodes`) was checked only by reading, since no test has such a mount |

### The judges of the checks from outside

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `nemesis.py` no longer lets a job fail at once while its output's folder is full | Yes: it excused a breach of P66 | Stricter |
| A job may fail for errors of storage only if they spanned a minute, and were the store's own or left no worker well | Yes: any job of over a minute that met one such fault was excused | Stricter |
| A job may fail for deaths only if five different workers died while it ran, or all | Yes: it counted deaths from before the job, and one worker's several times | Stricter with the five workers of every campaign. With fewer it follows guarantee 7 |
| A job that reads its table may fail beside a log cleaner only if a compaction ran too, and with the error for a change | No, but the engine now compares files where it used to give up | Stricter: a cleaner alone excuses nothing |
| A worker's old harms excuse no exclusion after a takeover | Yes: a new coordinator cannot know of them | Stricter |
| A `COPY` that an older `--state` held must not run anew, even if every worker restarted, unless the store erred | No, but markers now promise more | Stricter |
| A version that aborts a job needs a fault of the store or of a coordinator; no marker outlives its job; a drain exits with 0 | They were not checked | New. A drain may also end by its SIGTERM, which is meant for a worker that has only just started, but is not limited to one |
| `--secure`, `bad_keys`, and eight cases in `calm.py` | They were not checked | New |

### The readers' own changes

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `nemesis.py` no longer takes a rerun to be running once it has been withdrawn because its output counts again | Yes. It called the next, needed rerun a twin | Yes. Only a task whose output is there is excused, and its next start must be needed |
| `scenarios.py`: a stall bars a speculative attempt only of a task that began within 5 s of its end | Yes. A stall that had ended 8 s before the task began still barred it | Yes for every task that the stall could have touched. `real.py` has always had such a bound |
| `spot_checks.py` asks for the swept job with its own script | Yes. Another script is refused, as guarantee 3 says | Yes. It demands the stored answer, and that the job did not run anew |
| `test_the_small_tables_of_a_star_are_read_at_once` watches the planning on a worker whose reads hang | Yes. It raced the first task against the planning of the second stage | Yes. The answer is still checked, and a plan that waits for a task now never passes |
| `test_what_would_be_answered_wrongly_is_refused` takes its date from a scalar subquery | It had become so, since the old query is now answered | Yes. The same refusal is demanded, and the old form is compared with DuckDB |
| The expected failure of summer time past 2099 became a test of a refusal | No. It showed a wrong hour | It accepts an error where the old one wanted the hour, which is fair for so obscure a form. It must pass, in eight forms |
| `one_sound_worker_among_hundreds_is_found`, and `IS DISTINCT FROM` of times of day, are no longer expected to fail | Their bugs were mended | Stricter |
| The simulator's oracle lets an attempt that has hung on its disk for 30 s, less two heartbeats, need its input again | Yes. Guarantee 4 has lost input redone for such an attempt | Yes. Only those attempts are excused, by their ids |
| `a_heavy_replay_waits_for_another_but_not_for_ever` reads through `Log::in_turn` | No, but a turn's length now depends on what was counted | Yes. Both old bounds on the wait stay, and it has more |

### Promises that are narrower than at ea3462e

These are costs of fixes.

- More forms of SQL are refused, and more differences from DuckDB are listed (P14).
- A job may also fail for listing files in over 1 GiB, or for its share of 384 MiB of plans (P58).
- Where workers have under a tenth of a core, it takes up to 27 s, and not 4, to be called `slow` (P52).

## Since ad0dabd

Each change was judged in an independent review. The old forms of the tests in Python that were expected to fail were run again
on 87c7c20. The simulator's changes were only read.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's oracle lets an attempt whose process was stalled for 30 s, less two heartbeats, need its input again | Yes. Guarantee 4 has lost input redone for any attempt that was held up so long, and the oracle knew that only of disks. Seed 1,184,136 broke no promise | **It excuses more**, but no more than the guarantee: only attempts that had started, by their ids, once the stall has passed, and never with `--wait-out-silence` |
| `the_sound_one_of_the_last_two_workers_is_not_blamed_for_their_slow_link` has **another seed** | No, but its seed no longer meets the bug, which is still open | Yes. It expects the same failure, and both earlier seeds must now pass in a test of their own |
| `test_a_coordinator_that_dies_before_it_has_logged_a_job_leaves_no_marker` lost its `xfail`, and **waits** for the marker to go | In its timing. The successor removes the marker beside its other work, so the end of the next job races with that. The old form passed the one time that it was run | Not in time. The wait was cut from 30 s to the 20 s that `calm.py p110` allows |
| `test_an_older_state_does_not_run_a_job_that_failed_while_its_table_was_out_of_reach` became `test_a_job_that_ends_while_its_table_is_out_of_reach_is_unknown_until_no_older_state_could_run_it` | Yes. It demanded exit 1 where nothing that survives could record the failure. It still fails, on exit 75 | **It asks for something else**: the older state may now commit the job, once. In return no failure may have been told, by an exit code, the list of jobs or an event. It must pass, in twelve cases |
| `test_a_cancelled_id_stays_cancelled_although_both_copies_of_its_first_record_are_lost` lost its `xfail`, and destroys only the first records, or else leaves the history | No | Yes, with `test_a_cancelled_id_stays_cancelled_although_every_file_that_names_it_is_lost`, whose case `jobs` has the old fault and destroys more of the log. The old form passes, but only through the history's new copy. Without room for that too, the cancel is still lost, which is expected to fail |
| `test_the_items_of_a_list_are_numbered_in_their_order_however_many_they_are` lost its `xfail`, and has tasks of 4,000 bytes, not 500 | No | It was not. The old case passes, and is back as `test_the_items_of_a_list_are_numbered_in_their_order_by_tiny_tasks` |
| `test_a_cross_join_in_a_subquery_is_not_made_in_full` lost its `xfail`, and lists rows where it counted them | No | It was not, since a count has another plan. Now each case does both, under the old limit |
| `test_a_left_join_for_its_unmatched_rows_does_not_pair_the_rows_of_a_hot_key`, `test_an_inequality_of_a_cross_join_does_not_fail_on_rows_that_a_later_join_excludes` and `test_a_job_that_was_aborted_just_before_a_crash_still_says_why` lost their `xfail` | No. Their bugs were mended | Stricter. The old cases and limits stay |
| Three cases of `test_rarer_mixes_of_types_are_answered` and two of `test_rarer_forms_that_duckdb_takes_are_answered` moved to tests that must pass | No. They are answered now | Stricter. The old forms pass too. The twelve cases that took their places were not tested before |
| `test_a_prepared_statement_runs_again_with_other_values` expects a parameter of 64 bits, not 32 | Yes. JDBC cut a larger value to the described type | Yes. The type is still exact, and the answers are compared as before |
| `test_jdbc.py` starts Java in UTC, not in the machine's zone | No, but it depended on the machine | Yes on a machine in UTC. The driver's shift in another zone has a test that is expected to fail |
| `test_one_error_of_a_folder_does_not_fail_a_job` and the test of clean-up in `crates/tables` know the new name of a half-written file | No. The name changed | Yes. The fault must still strike, and the clean-up must delete both names |
| `traffic.py` finds a shuffle in two hops by `second hop` | Yes. No stage had the title that it sought | Yes. The count is only reported |
| The simulator's workers obey `CheckDisk`, and its scenarios do not print that order | No. The order is new | Yes. No scenario's text changed, but none shows when the order is sent |
| `QUERIES` in `test_excluded_rows.py` and `Client.java` gained cases. The tests of `history.rs` and `scale.rs` follow new signatures | No | Yes |

No other limit, timing, workload or seed of an existing fault test changed, and no judge in `audit/` excuses more.

### Promises that are narrower than at ad0dabd

These are costs of fixes.

- A `COPY` that fails or is cancelled while its table is missing or denies access is `unknown`, and exits with 75, not 1. So is one that fails while
  its table is down. An older `--state` may still commit it, and it is forgotten after `--retention` (guarantee 3).
- A cancel ends a resumed `COPY` only when its table has answered, and that job may still succeed (guarantee 8).
- An append that a `VACUUM` broke is undone only if no later commit may have read it. Otherwise its job is `unknown` (P108).
- A filter on a partition column of floats no longer narrows a conflict. A table is known by another path only if that shows a new file at once (guarantee 2).
- An id that has committed is refused from a folder in which its script names another table (guarantee 3).
- With under 128 MiB free for `--state`, a cluster refuses every query, and with an eighth of that, every `COPY` (guarantee 7).
- While a third of the workers are excluded, a cut is waited out for 5 s, not 9 (guarantee 5).
- When connections run short, the oldest of the user who has most are closed, even if they are in use.
- An upgrade needs the old coordinator to have been idle for a minute.
- Java gets unsigned integers in wider types. A bound integer of 2^53 or more is refused in arithmetic, as is a number or a date in `day + ?` and `day - ?`.
- A series of dates in whole days is listed as a difference from DuckDB. A name that may be an alias or an outer column is refused, as is a lone carriage return in a comment (P14).

These limits were there before, and are now admitted. Most are [known issues](../docs/known-issues.md).

- **Data.** Two new tables can still be made one inside the other. A commit can be undone after somebody has read it. An ADBC cursor appends its last values again for an empty batch.
- **Exit 1 although the id has committed.** That can happen on a cluster whose prefixes exclude the table, while a table is half restored, and under a bare mount point without a time of birth (P28, P93).
- **Answers.** Damage to a Parquet file's types can change an answer, and not only cost rows. The JDBC driver cuts or converts some bound values, and shifts times outside UTC.
  Rows that no `ORDER BY` tells apart may come in another order than DuckDB's. An `INT96` time is read in microseconds unless it is declared otherwise.
- **Waits and reruns.** The waits for several hung mounts add up (P96). Jobs whose output mount hangs keep their places. One late heartbeat can cost a `slow` worker its outputs.
- **Failures.** Four quick kills of its planner fail a job. A long chain of `WITH` queries that each read the last twice is refused, as are more rare forms. A view's column may fail for rows that a join excludes.

## Since 87c7c20

The testing of each fix judged its changes. Where a verdict led to a further change, the last column says so.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The worker's test rig reports damaged input as an error, and no longer panics | Yes, in its rig: the backtrace could overrun the slot's memory, which failed one run in six | Yes. No assertion changed |
| Tests of commits, places, mounts, joins, deep expressions and the year 9999 are no longer expected to fail | No: they showed open bugs | Yes. The old cases and limits stay. Those of four fixes that were undone are expected to fail again |
| The test of a run that is killed as it commits holds the write of version 0, not the log's first write | Yes, once a marker came first: it no longer reached the commit | Yes. It is still expected to fail, and does |
| The expected failure for the last two workers' slow link has **another seed** | No: its seed now plays differently | Yes. The old seed must now pass, and the bug is still a known issue |
| The new test of the last inodes got **a wider margin** after it failed | No: it had found a real race | No. It leaves 3,300 inodes, and a `COPY` is accepted with about 1,000. So the race has an expected failure of its own, with 1,000, and is a known issue |
| The new test of small results at once accepts that some fail for room | There was no old test | It hid that they failed for each other's unused claims. That is mended, with a test in which none may fail |
| The test of a long chain of steps gets **10 s** to plan, where it had 2 s | No: it was expected to fail | Looser on time, and stricter on the answer. Its fix was undone since, and it has 2 s again |
| The expected failure of tied rows in DuckDB's order is **removed** | In two of its three cases: no promise gives an order to ties | Yes for what is promised. The third case stays, and passes |
| `id >= ?` with 2^53 + 1 left `test_a_bound_integer_stays_exact`, and another test requires it to fail | No. It checked a right answer | **No.** That clear error is the price of not cutting 1.5 in `n >= ?`. It is a known issue |
| A query that looks like a `COPY` must exit with 75 on a full `--state` | Yes. It accepted exit 1 and a used-up id | Stricter |
| A test's empty `.json.gz` became an empty `.json.zst` | Yes. A gzip file without bytes is truncated | Yes. The refusal has its own test |
| The JSON fuzzer's judge takes the timestamps that a cast takes | No. The reader was widened on purpose | A little weaker: for the new spellings it shares a function with the reader |
| Two new cases of inferred times of day became expected failures | No. DuckDB infers `TIME` | No, since their fix was undone. It is what 87c7c20 did, and a known issue |
| The tests of fixes that were undone (a view's failing column, the spelled-out equality of NULLs, three cross joins, timestamps in folders, a double beside a `FLOAT`) are expected failures | No. Each fix did more harm than its bug | The checks stay, but for twelve new cases of views. Each is a known issue, and new tests guard against the harm |
| The test of `..` after a link has other paths | No | Yes. It adds `file://` and a pattern |

### Promises that are narrower than at 87c7c20

- Bound values serve one run. JDBC cannot page by ids of 2^53 or more without a cast.
- A `COPY` with an id to a table outside all prefixes exits with 75, not 1. A client in a deleted folder exits with 2.
- More constraints are refused, and two differences from Spark are admitted (P100).
- A `SELECT` needs up to 24 MiB of `--state`, and may wait for it. A `COPY` that waits for its table lends its place (P70).
- A worker rests for 30 s once its wait for a store is overtaken.
- More shapes of CSV, and `..` after some links, are refused. More differences from DuckDB are listed (P14).
- The guarantee on a short `VACUUM` now says "after the last check", where it said "after the job has ended", which was untrue. P108 keeps its wording, and is marked as broken.

## Since 441de95

The testing of each fix judged its changes. No fault test had its limits, timing, workload or seed changed.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `test_one_odd_line_does_not_condemn_those_that_end_in_a_delimiter` expects **98** rows under skip, not 99 | Yes. It counted a line that lacks a field as a row | Yes. The count is exact, and a new test checks which rows stay |
| The tests of a table that may not be read, refused values, constraints, empty objects, Parquet without statistics, readmission, the list of jobs, and one case of CSV lines are no longer expected to fail | No: they showed open bugs | Stricter. Every old case is kept, and the list of jobs may now fail only with 75 |
| The test of a `FLOAT` beside a whole constant was **removed** with its fix | No | No. One of its five cases is an expected failure again, as before the fix |
| The new test of a long latency counts each entry once | Yes. It counted a resent entry twice | Nearly. An entry must have grown by the third, and it still fails without the fix |
| The undoing of stored steps **removed** two tests | No | No. The one that shows why it was undone is back, with 240 s to plan. The other tested only what was undone |

### Promises that are narrower than at 441de95

- Guarantee 8 excepts a marker that a late write or a backup brings back (P28, P107), and a `--state` that takes under about 100 kB/s (P18). That figure is computed, and not measured.
- A query also waits for room if an earlier one waits for it. Bound values do not outlast a refusal or a change of coordinator.
- An integer or a decimal in arithmetic with a `FLOAT` is rounded, as in DuckDB, where the guide had promised doubles. That is a known issue.
- Words for true, repeated CSV names, `trunc` of a decimal and a half in JSON are listed as differences from DuckDB (P14). Each has an expected failure.
- Arithmetic in a constraint overflows as in Spark, also where `deltalake` wrote it and takes it.
- A parameter of the Python package is limited to 128 KiB, as it always was.

## Since 31a55ce

Each of these changes had an independent review, beside the outside check.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| An expected failure of the simulator moved from **seed** 1,244,008 to 1,071,013 (19874da) | It had stopped showing its issue | Yes. The old seed must now pass, as must the second, which later stopped failing too. The test now builds its case directly |
| The expected failures on a sound worker among four, and on the only one that can be reached, have other seeds | Likewise | Yes. Both issues remain, and are still shown |
| Transcripts: a home keeps what it prefetched, and exclusion and redoing may come in one verdict | They recorded the old rules | Yes. Their inputs are the same, and they are compared line by line. Two now redo earlier: after 6 s, not 10, and by up to 1 s for a cut |
| The simulator excuses the rerun of an evicted output | No | Yes for every old seed, since only a setup with small disks has that excuse |
| The new test of small disks got a **workload** without a shared scan | No. It found a real rerun | Only with its first workload, which stays as an expected failure and a known issue |
| Commit tests that waited for a marker or the intent wait for a stake, a gate or an abort | Their mechanism is gone | Yes. The faults and outcomes are the same |
| A failed job must leave one abort, where it had to leave no version | By design | Yes. Rows or files are still compared. The helper for bad input accepts none or one |
| A failed id's second run takes `--retry` | By design | Yes. Two tests also require exit 1 without it |
| The tests of the undo require 75 until the file is back | The undo is gone | They keep the lost file, and require that no version is added |
| Five tests get **75** and later `failed`, where they got 1: an unknown writer feature, a writer that wins every race, a forged checkpoint and two forged commits | No | As strict on rows. The promise is narrower: a table that takes no abort gives no verdict |
| A job whose table is made anew stays **`unknown`**, where it committed or failed | No | As strict on rows, but the promise is narrower. One of the three tests now strikes during the second reading, and not after it. The later moment passes for a folder, and is an expected failure in a bucket |
| The half-restored table is no longer an expected failure, and its **timing** changed: no worker joins until the table is whole | No | Not by itself. Two new tests hold the earlier moment, and a new submission is still an expected failure |
| A signal that is too late is sent after the commit, and not during it | Yes. A cancel now works until the commit lands | Yes |
| A queued or running job of 31a55ce failed at an upgrade, and its retry committed. It had resumed | No | **No.** So it resumes again, and the test says so |
| The commit's model resumes only prepared runs | Yes. It resumed a submission that never had a job | Yes. No property was dropped, and one was added |
| The test of each damaged slot adds its worker only once the job is queued | Its job had come to fit in too few entries for a gap | Yes. The assertions are the same, and one more entry is damaged |
| The expected failure of a slow snapshot makes its entries by changing a priority | It passed only because its job now writes fewer entries | Yes. The issue is not mended, and is still shown |
| The test of many clean-ups sends its cancels side by side | Yes. A cancel now waits for its abort, so cancels in turn left no queue | Yes. The fault and the bound are the same, and all 30 must end as cancelled. It waits for two aborts first. It exposed a starvation, which was mended in the engine |
| A commit that would make the log too large gives **75**, not 1 | No | As strict on the table, which still gets no version. The promise is narrower: the abort has no room either |

### The outside check's own judge

| Change | Why |
|---|---|
| A version counts as present if the check has read it, though its file has since been cleaned away | Its own cleaner had deleted the files, which gave 224 false alarms in one campaign. Each of those versions had been read before the client's exit |
| After `--state` is put back, a failure is judged by the cause that was first told | An abort records no cause. The exit code must still be the same |
| The calm case of Spark's tables reads only Parquet answers | It took a new file of other answers for a table's |
| The calm case of a missing location requires an empty folder to be refused, until it has `_SUCCESS` | The guide now says so. It is a narrower promise |
| Five deaths no longer excuse a failed job | Stricter: no task of the check kills its worker |

The first four followed a failure. A later, independent review covered each:

| Change | Was the old check wrong? | Is the new one as strict? |
|---|---|---|
| A version that was read and cleaned | Yes. Only the check's own cleaner had removed it | Yes. The count grows only by reading the file, so the version was there when the old rule looked or before. The cleaner deletes only what was read |
| The cause that was first told | Yes. Guarantee 8 lets an older `--state` lose the cause | Yes for what is promised. Only the words of later answers go unread, and only if that state lacks the job's end. Their exit code and `status` are still judged |
| Only Parquet answers | Yes. The other file, `hints.json`, was no table's, and has since gone | Yes: all 11 versions are compared. It would have passed on no files, and now does not |
| An empty folder | No. The engine changed on purpose, and the changelog has the step | Stricter: it requires the refusal, and then the old answer |

### Promises that are narrower than at 31a55ce

- No commit is undone, and a failed job leaves an empty version (P108, P110).
- A job is `unknown` while its table takes no abort, and for `--retention` if its table was made anew (P94).
- `--retry` may change the script of a failed id (P30). It is the run that never commits, and no longer the id (P28).
- A cancel can win until the commit lands, where it was refused once the intent was logged (P33).

## Two tests that failed now and then

| Change | Why the test was wrong |
|---|---|
| The test that a slot ignores SIGTERM has one worker, where it had two | It took any new process for a death by that signal. But an idle worker takes over a task that waits on a busy one, and if that task has just started there, its process is killed. Without any signal it failed once in 40 runs, as often as with one |
| In the test of a loss that reaches back to evicted stages, the coordinator is paused while the workers run | On a fast machine the job's last four stages fitted into two steps of 20 ms, and the job had ended before the loss. The moment, the loss and the assertions are the same |

Both times the first suspect was that events trail the engine, since tasks run ahead of the job log. It was a part of the second cause only. That is mended in the engine: a
request for events now waits until the log has what was decided before it.

## After `status` began to ask the table

| Change | Why |
|---|---|
| Where another cluster's retry has committed, `cancel` must exit with 1 and `status` say `succeeded`. Both had only to avoid denying the commit | It failed, since it required `cancel` to exit with 0. That was the false answer |
| The expected failure of a log that takes the last bytes makes its entries by changing a priority | It passed once, since tasks that end close together share an entry. The issue is not mended, and is now always shown |

## Since 79d9909: the second reading

Each of these changes had an independent review, beside the outside check. That includes those of the two sections above.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The SIGTERM of a slot, with one worker | Yes. A slot's process may also end for a task that is moved | Yes. It now proves that there is a slot to signal. With SIGKILL in place of SIGTERM, it fails |
| The loss that reaches back to evicted stages | Yes. Nothing kept the job from ending before the loss | Yes. The stage, the victims and the assertions are the same. It still demands a rerun of stage 0, so a loss that misses cannot pass |
| A worker that is cut from the coordinator: the job stands still until it is suspected (dfe9e2a) | Yes. Its waiting tasks now move after a second, so the job may rightly end before the 2 s of silence | **No.** The victim stays paused too, which alone makes it `stalled`. With no cut at all, the wait and the last assertion passed. It now demands the evidence `silent`, which only the cut gives, and so is stricter than the old one |
| The cancel after another cluster's retry | Yes. It required exit 0, which says that the id will never commit | Stricter: it fixes the exit code and the status. The other callers still require 0 |
| The log that takes the last bytes | Yes, as a strict expected failure: it could pass by chance | Yes. The disk, the job and the assertions stay, and it writes more. The issue is open |
| The room for file lists, with paths of one length (d6f8979) | Yes. How many lists fit depended on where the test ran | Yes. Its limit, its counts and its assertions are the same |
| The transcript of a stuck worker's probation starts the task before the stall (41af960) | Yes, by the new rule: a task that has not started moves, and so the worker holds nothing up | Yes. Every old line is still demanded, and one more. `lateness.txt` has the task that moves |
| Queued and running jobs of 31a55ce resume | It demanded a failure that is gone | Stricter: also through a takeover, and without a file that came later |
| The tests of lost retries, of `status` after a restore, and of a task that fails during a takeover are no longer expected to fail | No: they showed open bugs | Stricter. Their bodies are the same |
| The worker that is short of threads, [below](#after-input-in-memory-stopped-taking-a-thread) | Yes. Its slot no longer needs the thread, so the panic that it waited for could not come | Only with the new unit test. It still proves that a thread was refused, and that this worker alone then gives the answer, but not that the slot was struck. The unit test panics in a worker's only slot, and then runs a task there |
| The strangers' raw requests to a worker have one more byte (731c5e6) | Yes. A request has a new field, so the old bytes were no whole one | Yes. The tokens and the assertions are the same |
| A transcript of pauses has one more copy (48566e5) | It recorded the old budget | Yes. Its input and its old lines stay |
| A simulated worker that reads from `--overflow` reports that it moves bytes (0dea1d3) | Yes. A real one counts them | Yes. No check or seed changed, and runs without a store are the same |

Of the other tests, two CSV files that were read (`name,` over `Ann,5`, and a header of only a comma) must now be refused until an option settles them.
So must a partition of only empty `.zst` files. The changelog says so. The pinned hashes of two integers changed with the routing hash.

**The judge of evictions was loosened after it failed** (seed 9107, 4c3bb39). A full disk had shed unread outputs while an earlier stage was redone. The
engine has done so on purpose since d3c31b9, and its documents said otherwise. They were changed, and the engine was not, so P125 is weaker. The judge excuses that only
while an earlier stage that had outputs evicted lacks a needed one. It cannot see whether the disk was full. Its planted lie is still caught.
A second reading accepted it: the excuse is what the reworded guarantee says, and it concerns only time.

## After input in memory stopped taking a thread

| Change | Why |
|---|---|
| The worker that is short of threads has 320 MiB and joins before the job, so it lacks one to open an output or to spill its input. A unit test makes the slot itself panic while it feeds a task | It waited for a panic in the slot, which now needs a thread only for input that is on disk. Its fault, query and assertion are the same. A first version still joined late, and hung in 3 of 7 runs: the spill could get its thread before the fault began |

### Promises whose wording changed since 79d9909

| Promise | Change | Weaker? |
|---|---|---|
| P125, guarantee 4 | A full disk may also shed outputs that are yet to be read | **Yes**, in time. The engine already did so |
| P61, guarantee 8 | An output that was evicted ahead of the job log may be needed again | **Yes**, in time. The engine already did so |
| P64, guarantee 8 | `status` and `cancel` find no job while a lost `preparing` one is sent again | It states a limit that was there |
| P53 | With four workers of five sick, a short job may take 51 s | A new known issue, against the check's 45 s |
| P114, guarantee 3 | `status`, `cancel` and the web page ask the table too. `jobs` and `events` do not | Stronger |
| P54, guarantee 5 | A worker that drains may hand its outputs to `--overflow` | No |
| P123, guarantee 5 | A pause is gone round | No |
| P127 to P136 | Drains, zones, retries and `--overflow` | They are new in the list |

## An expected failure for the wrong reason

The test of a log that outruns a slow snapshot waited for its job to bring on a snapshot. On a fast machine the job ended first, the wait ran out after 300 s, and that counted as the expected
failure. The worker is now paused from the start, and changes of priority make all the entries. A timeout no longer counts, nor does a run in which no snapshot began. A second reading found it as strict,
but noted that it does not check why the coordinator stood by.

## A count of downloads that relied on a cache

The test that a useless index costs no request once counted ten downloads against nine. It had warmed up the planner's memory of its two tables. But each planning process has its own, and a spare one is
started if the only one is busy at the turn of a second. Each query now reads its file under a new name, so the planner's requests always count too.

## Hedged tasks, and a slow store

[Hedging](hedging-a-long-task.md) changes guarantee 4, so the simulator's oracle, `Lineage` and the audit's judge each allow it: with a store, after ten losses, from a task's third run on, and four
attempts at most. The first versions of the rule also struck without a store, and broke older tests. The rule was narrowed, and those tests are as they were. The oracle lost its excuse for a saved
output that is given up because a reader was held up.

The new test of a slow store first asked that it cost at most 5 s more than one that does not answer, and failed by 13 s. The rule waits for as long as redoing takes, and so the test now allows twice the redoing. The old code fails it.

## The second reading of the changes since b8d2858

The reader wrote none of them.

| Change | As strict? |
|---|---|
| The oracle, `Lineage` and the audit's judge allow a hedged task | **No.** Guarantee 4 and P48 are weaker, in time only. Runs without a store, or with under ten losses, are judged as before. The first versions excused more than the guarantee does: the oracle lacked the 5 s, and it and `Lineage` lacked the two minutes. The oracle still lacks the latter, and none of the three asks that most losses were under other tasks |
| The oracle no longer excuses a saved output that is given up for a reader that was held up | Stricter. Its new excuse needs the new fault of slow reads, but holds however slight the delay |
| The new test of a slow store allows twice the redoing | It was loosened after it failed, before it had ever passed. Its limit is now that of the guide |
| Three tests of containment give their recursion a `LIMIT`, so that each round keeps a plan of its own | Yes, with the same limits and assertions. The old script of the first now ends at `max_recursion`, after 5 s |
| The test of statements that may not run tries Avro in place of CSV | Yes. CSV is now an export, and `test_exports.py` holds it to the prefixes |
| The JSON fuzzer's oracle takes a respelled key for a malformed line | Yes. It follows a new refusal, and still compares every value |
| The simulator's bad links, and the fault tests of the catalog and of edits | They only add. `test_a_loss_while_files_are_rewritten` does not assert that its kill came before the job's end |

The reader also changed the audit's judge, and nobody else has read that. It is stricter about full disks under `--overflow`: an error of the store must now have lasted until 45 s before
the failure. But damage to saved outputs in that time now counts as one, as the guide says. Its new rules for a warehouse were
[corrected three times](what-the-audits-found.md#with-a-warehouse-exports-and-hedging).

## The second reading of the last changes

The reader wrote none of them, nor any of the engine.

| Change | As strict, and does it assert what it says? |
|---|---|
| The kill while files are rewritten (6b2f6d1) | Stricter about the moment: an upload is held, the table is still at version 0, and the events must show the stop or the takeover. **But it moved from a folder to S3**, and so gave up the folder. The old case is back beside it (5701675) |
| `Lineage` times a loss (541527c, 29a986e) | Yes, taken together. The first compared a count of events with milliseconds, so that no hedge was ever excused. The second restores the milliseconds. An event without a time counts as long ago, which excuses nothing |
| `test_exports.py` | It only adds, and compares rows with DuckDB's. **It did not show that `_SUCCESS` comes last**, as its title says: it looks only before the first move and after the last. `calm.py` now watches that order. Its crashes strike only exports of folders, so single files meet those in the campaigns alone |
| The id that was cancelled as it was prepared (f74d150) | Stricter. It is no longer expected to fail, must give 1 without `--retry`, and checks both tables' rows |
| The new tests of venues, `RESTORE`, uploads, damaged saves and zones | They only add. Each holds its job at the step in question, and checks rows or reruns |
| Two seeds in which a sick fallback worker's sources are blamed (35a77c8) | A new expected failure, and a known issue. No check or seed changed |
| The simulated night charges a source for each read (da4703a) | Stricter. Its checks and limits are the same, and the new transcripts only add |
| The expected failure of mostly sick clusters has seed 4936, in place of five others (16fae60) | Its limit is the same, and so is its rule: all that fail among the first 5,000. The five that now pass were in no test, and now have one (368971d) |
| The new test of stealing has a tenth of its outputs, and of its times (a6a8fd5) | Yes. It still tries both sides of the same ratio |
| A stranger's Flight call must be told the reason (2a088be) | Stricter |
| dbt's Ctrl-C, and its append through a takeover | They only add. The first waits for a running job. The second proves the crash, and compares the rows |
| The audit's judge: full disks under `--overflow` (4fb62aa, a327e01) | **Not quite.** Any harm to the store in the last 45 s now excuses that failure, however brief, and it takes a second wording. It excuses no wrong row. So we list each failure that it excuses |
| The audit's judge: a statement that found nothing to do (a327e01) | Yes. Only a version that changes nothing is excused, and only if it suits a catalog that was current meanwhile |
| The audit's judge: a `DELETE` or `UPDATE` counts as older than what it did not see (09cfb68) | It accepts more, and rightly. The rows must still be exactly those of running it before commits that were made while it ran |
| The audit's judge: `BY SOURCE` conflicts with any partition (c18bb32) | It follows a guide that was changed after the failure. It excuses a clean failure, and never a row |

### The check's own changes after a complaint

| Change | Verdict |
|---|---|
| After seed 11001, a `RESTORE` started only once its `VACUUM` had set out (9542fe2) | Another reader: **not as strict.** The engine was mended instead, and the race is back, with the new case beside it |
| After 11020, the cancel of a retry also waits while the id is `unknown` (8ec96f6) | Another reader: as strict. The judge is the same, and the new run is still cancelled |
| The new clients' first runs: an ingest's job is found by its table's name, a `RESTORE` that must be refused waits for the store's next second, a change of partitioning may fail a job, and uploads have the guide's two minutes | Another reader, of 84a0337: sound. Each follows a documented rule, and saved outputs keep their 30 s |

### The guarantees, cut to nine promises (44b8590)

Each sentence on answers and commits of 29a986e is still there, or in the guide that it links. One row had grown stronger than the engine, since pauses add up,
and the rule that waits run side by side was gone. Both were mended (826d01b). Against 31a55ce, these have changed:

| Guarantee | Change | Weaker? |
|---|---|---|
| 2 | No commit is undone. A file that a `VACUUM` takes during the commit leaves the job `unknown` | Yes, by design |
| 3 | A failed job leaves a version without rows | Yes, by design |
| 3 | It is a failed *run* that never commits: `--retry` starts another, and may change the script. A cancel can win until the commit lands. Aborts bind every cluster, for ever | No. Without `--retry`, it is stronger |
| 3 | A job is `unknown` while its table takes no abort | In time |
| Assumptions | Other writers commit on a condition. No job meets a half-restored table. In a bucket, no table is made anew during a commit | **In words.** 31a55ce did not state these limits |
| 4 | An evicted output counts as lost, even an unread one. A hedged task runs on up to four workers. On a readmitted worker, a slow task may be raced after 1 s | In time |
| 5 | A sick worker's outputs are redone only once waiting has cost as much, and within a budget | In time |
| 6 | A source that has answered is reported again only after ten minutes | No |
| 7 | Deaths fail a job only if chance cannot explain them | No |
| 8 | Tasks run ahead of the log, so the last moment's work is redone. What is told or committed is still logged first | In time |

## Rough's time limit, and attempts on vanished workers

The reader wrote neither change.

**Rough gives a job up after 12 times its calm run, and no longer 5 (f677b10).** That was raised after runs had been given up.

| Question | Answer |
|---|---|
| Is a criterion looser? | No. The target is still 1.25 times, and no code asserts it. A job that was given up was no error: it showed an infinite time, and its rows went unchecked. One that now ends has its rows compared |
| Are the faults the same? | In kind and rate, and they last as long as the job may. The losses of the first 5 calm times strike the same workers at the same moments |
| Does a seed give the same run? | **No.** The span sets how many workers are kept aside to be lost, and pauses and bursts are drawn from the rest. So they strike other workers. With a calm run of 21 s, 9 are kept aside and not 4, and the old span has 204 pauses and not 208 |

Verdict: sound as a measurement, since it turns "over 5 times" into a number. It mends nothing. The runs that were given up remain misses, of over 5 times, and belong beside
any later figure. Runs from before and after the change cannot be paired by seed.

**The transcript in which the oldest attempt is on a vanished worker (3d142bf)** only adds, and tests what it says. Without the `retain` of 0f47b69, the living attempt
`map/0#2` is aborted, and the transcript fails.

## The silent spell's test (0c203e2, 5123b4f)

The reader wrote neither change. `a_limping_source_is_bypassed_in_a_silent_spell_too` was changed because it passed without its mend. We undid each half of 19c632f, and played each version.

| Version | With the mend | Without its half, in `limps.rs` | Without the cap on a crawled task's price |
|---|---|---|---|
| 19c632f: a task of 10 s | Passes | **Passes** | Passes |
| 0c203e2: the rerun starts | Passes | **Passes** | Passes |
| 5123b4f: and the task takes 13 s | Passes | Fails: the source returns, and `map/3#2` is aborted | Fails |

Verdict: stricter. The assertion and the spells are the same, and only the last version can tell. Tasks of 11 to 15 s all show the difference, so 13 s is no lucky point.
With 16 s or more the rerun is aborted with the mend too. The test now needs both halves, so its failure does not say which is broken.

## The order in which attempts take a slot

The reader did not write the change. `the_lowest_rank_takes_the_slot_that_an_abort_frees` failed once under load, when task 3 finished before task 2. An attempt frees its slot
before its output is opened, so the order of finishes was never promised. The test now checks the order of starts, and that each of them finishes. We ran both versions three times with each edit.

| Temporary edit | Old test | New test |
|---|---|---|
| Task 2 waits 2 s before its output is opened | Fails as it did under load | Passes |
| Slots go by arrival, or by the highest rank | Fails | Fails |
| The waiter's abort is ignored | Fails | Fails |
| The aborted waiter is forgotten but still runs, or stays in the queue | **Passes** | **Passes** |

Verdict: the old test was wrong, and the new one is as strict. With no edit it passed 200 times in a row. The last row is a gap in both: the worker tells nothing of an attempt
that it has forgotten, so neither sees it take a slot. A waiter that hangs should show it, which we did not try.

## Since 31fb1c37

Most of these pinned a bug. Independent testing read the changes that are marked, and the others have had no second reading.

| Test | Change | Second reading |
|---|---|---|
| `every_function_has_a_case` | Each new internal function has joined its list | |
| `test_an_unfinished_job_goes_on_with_the_files_that_it_had_listed` | Its worker joins after the start, since the planned crash could come before the harness saw it join | Sound |
| The scenario of a task that outgrows a small worker | It now queues ahead on the large one | |
| Four tests of a `cancel` while the table cannot be asked | They expect 75, where they pinned 0 | Sound |
| `test_an_id_runs_anew_once_its_dropped_table_is_deleted` | Now `test_an_id_is_refused_once_its_dropped_table_is_deleted` | It does not check the reason |
| `test_an_operator_is_warned_of_secrets_that_users_can_read` | Replaced by the refusals in `test_own_files.py` | Sound |
| `test_a_statement_is_judged_again_at_its_commit` | `CREATE OR REPLACE` over a table that was made meanwhile now fails. `audit/warehouse.py` excuses that | Sound |
| `test_a_folder_of_earlier_output_without_its_log_is_not_emptied` | It expects a refusal | It had lost a case, which is back |
| Two cases in `test_csv_layout.py` | A title over one column, and a repeated header of text, need an option | Weaker, as the guide now is |
| Two tests of lines that end in CR | They expect the rows | Sound |
| All expected failures in Python | Each names its failure | As strict or stricter |
| The shared scan on small disks | It was not strict, and failed on its precondition. That is halved, and it now fails for its rerun | Stricter |
| `test_a_users_file_stays_secret_when_its_link_is_pointed_at_a_new_one` | It moves the file, since its own copy of the secret could never have been hidden | Noted as a change of case |
| `test_what_a_statement_changes` | A `COPY` has a target | As strict |
| The test of an amount beside a `FLOAT` | It expects a refusal, where it pinned the rounding | Not weaker |
| Three cases in `test_cleanup.py` | An append beside files without their log is refused | Stricter |
| The refusal of lines in CR | Its old input is now read | No assertion lost |
| The refusals in `test_named_tables.py` | Two meet a driver's earlier refusal | As strict |
| Quoted integers in a declared column | The expected failure became its opposite: [ids stay text](text-added-to-a-column.md) | |
| `audit/warehouse.py` | A `CREATE OR REPLACE` may fail if its table is dropped meanwhile. Seed 15001 met that, and `test_a_replacement_fails_if_its_table_is_dropped_meanwhile` repeats it | |
| `test_a_new_name_is_noticed_outside_the_sample` | Its JSON case is an expected failure, since that check was undone | |
| Two tests of erasure and of Spark's commit in a folder | One uses `FORCE`. The other lets Spark's rename fail | |
| Two unit tests, of a damaged record and of a folder that is made anew | Their jobs have different names, and the old data files go too | |
| The log behind a hung snapshot | It leaves 100 inodes and writes for 20 s, since the log now holds its writers back. With 10 it is still expected to fail | Weaker while it freed the disk before the job's end. That is gone, and a further reading found it sound |
| `test_a_join_does_not_try_every_pair` | Tests of the plans took the place of its time limit | Sound |
| `after_or` | It had lost the order in which the subquery comes last | Both orders are back |
| Two deletes by a corrected key or value | They had asserted the loss itself, and now expect a refusal | Sound |
| Two backups of a bucket | One expects a single moment, where it pinned a mixture of two | Sound |
| `test_missing_saved_outputs_are_redone_while_another_worker_is_busy` | It renames the folder, since its deletion once raced with a save | Sound. Its timeouts under load are [an open bug](bugs/a-rerun-cleared-the-store-of-a-confirmed-doubt.md) |
| The simulator's seeds that are expected to fail | Each is a case of its own | Acceptable, but six seeds of one bug are no longer run |
| The refusals of names in two cases | They went with the fix that was undone | Weaker, as the engine is. Only `QUALIFY` has an expected failure |
| `test_a_restore_is_not_bound_by_the_memory_for_planning` | This expected failure once passed, since its list of 70 MB can just fit 128 MiB. It now has 32 MiB, and failed at its `RESTORE` in 53 runs of 53 | |

## Commits, cleaned logs and upgrades in 0.2.0

The reader wrote none of these changes, and judged them by their diffs.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| Seven expected failures became tests of limits: a commit without a condition, two short vacuums, a shallow clone, a table made anew, a half-restored table, and an id on a second table | Each demanded knowledge that no writer has. Each now pins today's exact outcome. Two assertions had been inverted in their neighbours for a while, and are back as they were |
| An exported folder that appears at once | Its assertion stands, now on both stores. The limit has a test of its own |
| A `VACUUM` of a full disk deletes nothing before its commit | Such a disk cannot take the commit first. The new tests demand that a cancel succeeds exactly if nothing was deleted |
| A row is erased from a bucket's log | Weaker in time, as the guide says: it waits for the log's retention. It also checks the checkpoint, and that nothing goes early |
| `jobs` after a restored backup | Stricter: four kinds of write, and no other job is marked |
| `test_a_cancel_waits_for_a_script_that_is_slow_to_be_read` polls the API | Only its wait changed |
| Live jobs at an upgrade are forgotten | The old tests demanded the removed resumption. The new ones demand one commit, and a true word on whether it was there. Weaker for two scenes of 31a55ce, whose tables hold no abort. 0.1.0 was also crashed at four steps of eight kinds of write, and each id then committed once |

## The dialect and decimal constants

The reader wrote none of these changes but the last, and judged them by their diffs.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| The tests of the guesses about quotients | They demanded the guesses. Stricter: each query must be refused, run with `//`, and equal DuckDB under dialect 2 |
| `/` became `//` in other tests and in the audits | The same answers are demanded |
| The refusal of an `UPDATE`'s quotient names its operands | As strict |
| Lower case comes first | It demanded the tie-break. Each new case must be refused, and give the old answer in quotes. It had lost three joins, which are back |
| A product of long decimals, and a finer rate in a nightly append | They demanded doubles. The new ones demand the refusal, that its advice works, and that nothing is rounded |
| A decimal beside a `FLOAT`, and one for a `DOUBLE` column | A refusal became the exact value. The integer's refusal stays, and two are new |
| `0.0` and `9.5` became doubles in two tests, and `29.0` became `29` | They test what they did |
| A date or a text is in UTC beside a zoned time | That new test [pinned a wrong answer](bugs/functions-of-times-lost-hours-and-years.md). Four cases demand the answers of 0.1.0. Nobody else has checked this change |

## dbt's retries and Flight SQL's transactions

The reader wrote none of the first five changes. The last three are the reader's own, and have had no second reading.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `test_inherited_stamps.py` and `test_undone_hooks.py` demand success and the rows, and the test of the refusal's advice went | They demanded a refusal that is gone | Stricter |
| The inbox's retry is refused, and the advised run loads all | It relied on a time that differed between tries | It loses nothing, but a retry that used to pass now fails |
| The watermark's case "forgotten" gave way to "tidied" and "killed" | The list of jobs is no longer read | Yes. "forgotten view" stays |
| Pre-hooks that delete have `transaction: false` | They are refused without it | Yes, and the refusal has 15 forms |
| Three of ADBC's limits assert what happens, and its rollback moved to `test_transactions.py` | No server can meet the three | Yes. The rollback's is stricter |
| An `INSERT` in a model's text counts once, and one in `on-run-end` too | They pinned a row for each try, under one id | Exact counts, now those of a calm run |
| A model's text changes its table by a `MERGE`, where it had a `DELETE` | The `DELETE` is now refused in the first try | The same check of the retry is reached |
| The test of a reconnection also has a prepared write, and waits until the new coordinator leads | It failed now and then, since a standby refused its ingest | Stricter |

## PostgreSQL's protocol

The reader wrote only the last two changes, and nobody else has checked those. The move of the JDBC tests was judged by the new tests and the old ones' names, not case by case.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| The tests of Arrow's JDBC driver moved to PostgreSQL's, or went with the driver | Those that pinned a changed value now demand the right one. Nine of eleven shapes of a bound fraction are gone, as are unsigned integers in a struct through Java |
| Flight SQL describes a parameter beside an `INT` as 32 bits | The widening served only the refused driver. As strict |
| A replaced table has `0.5::DOUBLE` | The constant is now a decimal. It tests what it did |
| A `BigDecimal` beside a `FLOAT` | Its replacement compared two of our own answers. It now demands four exact ones, which a real PostgreSQL must give too. The old answer, that 0.30 equals a `FLOAT` of 0.3, is gone with the driver's conversion |
| A cancel that loses to the commit | Its first version held only the commit, and failed with a pause added, since the abort then rightly won. It now orders the two |

## The outside check's judges since 8f8b7ed8

The reader wrote none of these changes (88a6643a, 4849d94b and 5edf9686).

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| A Flight SQL call's job is found by its ticket, where it was by its time | Yes, under wrong clocks | Stricter |
| A driver's call that got an error may have committed, if `--state` has lost its job | Yes. Nobody can tell that outcome | It was not. A `--state` that was emptied at any later time excused the call, also one that had been refused minutes before. The loss must now fall within the call, and a new lie shows that |
| A late `RESTORE` may pass if a wrong clock kept its files from the `VACUUM` | Yes. It took each file for one that the `VACUUM` had set out to delete | Yes, but it believes the engine's own notice for the `VACUUM`'s time. Its lie did not reach the condition on clocks, and a second one now does |
| A `CHANGE RIGHTS` version needs no job's id | Yes. That version is new | It was not. One `REVOKE`, even a refused one, excused any number of them on any table for ever, and no lie tested it. The statement must now have taken effect on that table, and not have ended. It has a lie |
| `fairness.py` asks for another user's rows by `USER/ID` | Yes. Running the id now makes a job of one's own | Stricter, since the owner must get them by the same request |
| `/` became `//` | It is refused | The same errors are demanded |

Three changes are the reader's own, and have had no second reading. A stop for a live job that is no less urgent excuses one more start, in `nemesis.py` and in `fairness.py`.
In `calm.py`, another user's same id must now give that user's own rows, where it had to be refused. The rule that some task finishes each minute skips the new endless query, which has none that can.

## Blank files, and text that is added to a column

The reader did not write the changes.

| Test | Second reading |
|---|---|
| `test_empty_corrections.py` and `test_empty_downloads_in_subqueries.py`, deleted | Sound. We ran both on the new program. The 35 cases that failed are all in tests that demand an exemption which the rule has ended |
| The exemptions in `test_failed_downloads.py` and `test_empty_partitions.py` | Sound: their replacements refuse more. None had more files than are opened at first, so we added such cases |
| The copy of a table's files, and a new Parquet column | Sound. Each asserts the refusal, and the old answer once its remedy is taken |
| Five limits in `test_silent_misreadings.py` and `test_renamed_columns.py` | Sound. They assert exact answers |
| Settled dates in `test_lookalikes.py`, and the loads in `test_lookalike_property.py` | Sound. The right answer takes the place of a refusal |
| The tests of the note on added text, deleted | Sound for new tables. But `test_added_text_never_widens_a_delete_even_in_a_copy_of_its_table` also guarded what 0.1.0 had stored, and that had broken. It is back for such a table |

## Users' ids and rights

| Test | Change | Verdict |
|---|---|---|
| Two fault tests in `test_hung_registered_tables.py` | A user's export to a folder now waits while another's registered table hangs, where it had to succeed | The old demand was the hole: a link on that mount may lead to the export. The bound on threads and the guard afterwards stay. A write to a bucket must still succeed, and now has a test |
| `test_an_id_has_one_verdict_though_its_name_moves_under_a_run_without_a_stake` | The other user sent a harmless statement, where the same one had to be refused | Weaker, and it hid a fault: a run without a cluster had become a stranger to a cluster without users. The system is mended, and the test is as it was |
| `test_a_user_who_takes_an_expired_id_does_not_get_its_former_owners_rows` | It waits for the record under its new name. Since bo's id is now another key, a second case has ada reuse her own | Changed by the tester, and not yet checked by another |
| `test_a_revoke_stops_a_commit_that_is_on_its_way` | The `REVOKE` comes from a run without the cluster, since the held call would hold its version too | Stricter: it checks the exit code, and `OWNER TO` |
| `test_only_its_owner_retries_a_job`, and the test of who cancels in `test_security.py` | Another user's same id is a job of its own | Sound. They still check that the first job is untouched |
| Four tests in `test_changed_tables.py` and `test_cleanup.py` | They read our files without their log through `plain_values`, which adds a `_SUCCESS` for the query alone | As strict. The append meets the same folder as before, and a log still hides other files beside a `_SUCCESS` (tried) |

## Preemption

The reader did not write these changes.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| The transcript of reserved slots waits 500 ms, not 1 s | Sound. It expects the same orders, and what follows at 1 s has a transcript of its own |
| The oracle excuses one more run after a stop, or after an output was dropped for an urgent job | Needed. It is loose: any full disk earlier in the run excuses a drop beside a more urgent job, and it does not check the shares when a more urgent job stops a task |
| The expected failure of a sound worker among a few has another seed | The old seed no longer shows the bug. Any seed of several jobs may stop showing it when sharing changes |

## A last reading, of the testers' own changes

| Change | Verdict |
|---|---|
| `test_expired_ids.py` waits for `report!*` | The old wait was wrong, since a record's name now holds its user. It is as strict: another user's job no longer shares the key, and a new case of the same user covers that race. |
| `test_first_try.py` counts 3 rows, not 5 (a1f598ef) | The old count pinned an `INSERT` for each try, which 0.2.0 removes. The new one is exact, but **slightly narrower**: it no longer sees the stamp that a retry renders in `on-run-end`, since that `INSERT` is passed over. |
| `test_computed_in_jinja.py` expects `2,2`, not `2,3` | The old count pinned the same repeat. As strict. |
| `test_dbt_command.py` has a `MERGE` in place of a `DELETE` | That `DELETE` is now refused in the first try, as the changelog says and another test demands. The retry must give the same refusal, so it is as strict. |
| `test_transactions.py` waits until the new coordinator leads | The old test raced with the election. Stricter: it keeps every check, and adds a prepared write. |
| Dates and texts beside zoned times (a53a732b) | The old cases were new today, and pinned a reading in UTC that made `date_trunc('day', zoned) = DATE '...'` false. The new ones are right by hand, tell the two readings apart, and are stricter. |
| A `BigDecimal` beside a `FLOAT` | The first test demanded a conversion that 0.2.0 removes, and the second only compared two of our own answers. The third is stricter, with four exact answers that PostgreSQL must give too, but runs only where PostgreSQL is installed. |
| A cancel that loses to the commit | The old test was wrong, since the abort could rightly win. Stricter: it orders the two, and demands that the abort was tried. |
| `test_containment.py` expects "too large to replay" | The old message was out of date, since this commit is over the new limit of 256 MiB, and the test still demands a failure with no commit. **Weaker:** it no longer reaches the check that a commit of 32 to 256 MiB can be decoded, and no test names that check's message now. |
| `test_preemption.py` has one task for each slot | The old test was wrong to count on a stopped task going before one that never started, which nothing promises. Its checks are the same, but it is **slightly narrower**: four tests lose their backlog of tasks, which the simulator's transcripts still have. |
| `test_neighbouring_jobs.py` loses a mark of an open bug | Stricter, since the unchanged test must now pass. It needs root, and this reading did not run it. |
| The planner's test of a key with only NULLs has no `//` | Sound, since its reference is plain DataFusion, and not our dialect. The groups are the same 9,000 and 100 rows, so it is as strict. |
| The stray file in `crates/tables/src/tests/text.rs` has a row | As strict for a file with rows. An empty one outside the partitions used to fail a query and is now passed over, which agrees with the guide and has other tests, but is not in the changelog. |
| `every_function.toml` lists `fraction_of_integers` as internal | Sound. Planning puts it in place of `/`, like `floor_divide`, and `test_quotients.py` reaches it. |
| dbt's test of grants counts 3 versions, not 2 | The changelog says that a `REVOKE` adds a version. The count is exact, and as strict. |
| `nemesis.py` excuses one start after a stop (92c66eb8) | Guarantee 4 needs that, but it **excuses more than guarantee 9**: any live job that is no less urgent will do, whatever its share, even one of equal priority that has slots. A rival with an unknown outcome counts as live for 180 s more, one that a restored `--state` forgot for ever, and any live driver's call may stand for an id that the cluster chose. |
| `fairness.py` excuses one start after a stop (92c66eb8) | The old ban on all stops is gone with 0.2.0, and stops must match reruns one to one. It too **excuses more than guarantee 9**, since it accepts any number of stops between equals, although it still checks the shares. |
| The endless query is spared two rules of progress, and PostgreSQL's calls may fail like Flight SQL's (92c66eb8) | Within the guarantees: a task has no limit of time, and a fault of the coordinator or the store can break a connection. The judge does not check how soon an urgent job gets past that query. |
| The warehouse's two excuses, and another user's id in `calm.py` (92c66eb8) | Both excuses are narrower than before, and have planted lies. The id follows guarantee 3, and the same table must still refuse it. |
| Only a broken connection or 08007 leaves a write open (bb67b643) | Stricter, and just what the guide promises. |
| 32d9607a | It changes only the journal, and no judge. Likewise 98baa047, 499a7d0a and a16a8723 change no test: those changes are in a1f598ef and eafe63d3. |

We tried to give the check of a commit's decoding a smaller case again. With 80 heavy files the commit is made, and with 125 or more the new limit on size refuses it first. So that check has no test.

## The depth of a backfill

`nights_commit_one_after_another_and_as_soon_as_they_would_one_by_one` allows the first commit 1.3 times as long as that night alone. With six nights of 15 scans a worker one seed had 1.40, and the test
was given four nights of 60. An independent reader found that **less strict**: the limit stands, but the case that broke it is gone. `simulate backfill 6 6 15` still gives 1.30 to 1.32. The case [is back, and passes](faults-that-were-marked-as-chance.md#the-first-night-of-a-backfill).

## After sorted lists became compact

- Two tests of small workers, and one of a counted spill, needed an aggregate that outgrows 32 MiB. Their sorted `array_agg` no longer does. Each query also takes an `nth_value` now, which does. No assertion changed.
- The fuzzer compared the groups of `sorted_lists` in order, because of that family's name, though its queries have no `ORDER BY`. It keeps its name and so its seeds, and is compared as a multiset.
- `test_a_cancel_binds_other_clusters_although_the_store_was_down_as_the_job_came` holds a store down through the store client's random retries, which can take minutes. Its client sometimes gave 75, where it expected 1.
  We first blamed the client's `--patience`, raised that, and the test failed again. The cause is the documented rule that such a job is `unknown` after 90 s. The test now takes 75 only after that long,
  and then demands that the job ends as cancelled. What it asserts of the other cluster is unchanged.
  Its outage was so long because it polled for a status that shows only briefly, and once missed that for 200 s. For a while it read the client's output instead, which worked round a fault of the system.
  **That fault is mended, and the old wait is back.** An answer of 503 did not count as the store's failure, so the status was cleared during retries. It counts now, once a server has given no other answer for 2 s,
  since a lone 503 must not make `status` say `unknown`. We took that for the reason why jobs turned `unknown` after 108 to 134 s, but with it mended one still took 108 s. The 90 s began only after the first round of
  retries, in which the job names its table. They now include it. `test_a_job_says_what_it_waits_for_throughout_an_outage` holds both.
- Three tests expected errors for SQL that now runs: an alias in `grouping`, `count(t.*)` and `weekofyear`. Each is now held against DuckDB or Spark.
- Two tests of ADBC changed with [its rule](bugs/adbc-dropped-the-word-of-its-begin.md), and are weaker: a writer must now run something before its coordinator restarts, and cannot turn autocommit off after that. Both are that rule's price.
- `test_one_coordinator_is_left_active_though_the_one_behind_has_a_live_job`, an open bug, passed once. Its two coordinators started together and the wrong one won, so it froze the standby. It now waits for the first to be active.

## Three open bugs became limits

None was mended. Each is the price of a rule that keeps a worse thing from happening, so its expected failure is gone.

| The test that was expected to fail | The rule | What holds it now |
|---|---|---|
| A Flight SQL query whose rows go unasked for 10 s is not cancelled | A driver cancels by going away | `test_a_query_that_nobody_waits_for_is_cancelled_even_by_a_successor`, which always demanded the opposite |
| An export may go where a table's job has failed | A late task may still publish a file there | A test of the refusal, and of its remedy |
| A run that is killed as it makes a table does not keep the folder | A killed run looks like a paused one, which may yet commit | The same |

`test_only_an_admin_closes_registered_files` pinned a leak: it dropped a closed, registered table, and then read its files as another user. That `DROP` is now refused, so the test opens the table first.

## An independent reading, from 2a91703c to d278d65a

Somebody who wrote none of these changes read each change to a test of faults, commits or recovery. The tests were read, and not run.

| Change | Is it as strict? |
|---|---|
| `a_job_ends_while_one_worker_of_twelve_vanishes_every_two_seconds` loses its mark of an open bug | Stricter, since the unchanged test must now pass. A new expected failure has a loss every second |
| `a_loss_every_second_has_short_scans_saved_too` shares its setup | As strict: the same stages, losses and limit |
| The simulator answers a roll call | No limit of its oracle changed. Its probe fails only on a dead or cut host, so it cannot show what [a slow or lossy link did](what-the-audits-found.md#the-roll-call-tried-from-outside) |
| `test_a_cancel_binds_other_clusters_although_the_store_was_down_as_the_job_came` has its old wait | Stricter than at 2a91703c. **Still weaker than before b12233fe:** after an outage of 90 s it takes 75 from the client, where it once demanded 1. That came with the work-round, and the outage should now last seconds. The old demand was then put back |
| `test_a_job_says_what_it_waits_for_throughout_an_outage`, the test of a panic at exit, and three transcripts of the simulator | New, and replace nothing |
| `test_fleets.py` and `test_lean_disks.py` call `run_until` | As strict. The loop moved line for line, and the conditions are the same |
| The makers of the archives for upgrades share `pack` | As strict. They pack the same names, and no archive changed |
| Two expected failures became tests of a refusal and its remedy, and one for Flight SQL is gone | **They demand less, by choice:** nothing was mended. The guides state all three as rules, so three fewer known issues are not three fewer cases that users can meet |
| `test_transactions.py` has a writer that drops headers, and writers that outlast a restart | Stricter. Every old check stays |
| `test_only_an_admin_closes_registered_files` opens its table before the `DROP` | The old step pinned a leak. A new test demands that it is refused, so together they are stricter |

The outside check changed in three places, each after [a complaint that was its own fault](what-the-audits-found.md#the-check-of-b299277c). Their author wrote this reading, so somebody else read those. The first two are sound. The third **excuses more than the guide**, but only a wrong label on a worker that is dead, whose work is redone in any case.

- Its clients start once a coordinator is active, which must take under 12 s. So it no longer sends `run` to a cluster that has never had one.
- A task may be stopped for an unknown job while a PostgreSQL client waits for a declaration. A planted lie shows that this ends with the wait.
- A dead worker may be called `stuck` at once if it had stalled in the last eight minutes. The guide allows that only on probation, which the judge cannot see. This has no planted lie.

## Five failures in one run of the whole suite

| Test | Cause | What changed |
|---|---|---|
| `test_a_cancelled_job_reports_the_cpu_that_it_used` | The engine. Its coordinator was killed between the cancel and the archive, and the running tasks' CPU was in neither | The engine logs it before a cancel or a limit stops a job. A job that fails by itself can still lose it so |
| `test_a_worker_saves_nothing_in_a_folder_of_its_own_that_has_the_states_path` | The engine. Its job took 130 ms, and saves were ordered only at a tick | With `--copy-outputs true`, an output is saved as it is made |
| `test_totals_by_user_count_failed_and_retried_runs_and_outlast_a_restart` | The test. Its glob raised when the folder that it waited for was deleted under it | It walks the folder. It waits for the same thing |
| `test_a_rarer_mix_of_types_is_refused` | A median of durations is now answered | That case is gone, and other tests hold the answer against DuckDB |
| `every_function_has_a_case` | Lambdas brought an internal function | It is listed as internal |
| `a_heavy_replay_waits_for_another_but_not_for_ever` | The test. Its heavy file was all spaces, and a blank log file is now refused | The file begins with `{}`. It is as heavy, with the same assertions |
| `test_the_reruns_of_a_join_share_their_requests...`, while it was being written | The test. With only 125 reruns, a round of requests for each worker and each thief came to 6.2 for each rerun, at a load of 95 | The job has three times the tasks, and the same limit of 6. A tester then showed that this was less strict: its original still failed, at 6.0 to 7.2. The engine shared out one repair several times, and that is mended. The test runs with both sizes. A second tester found it still a little looser, since it stops counting at 90% of the reruns, and saw the original pass three times of three |

## Tests that flipped with the rules that fail closed

For each group, a tester who had written none of it read the changed tests.

| Tests | Change | Is it as strict? |
|---|---|---|
| `test_a_loss_that_reaches_back_to_evicted_stages...` | The survivor is the worker with the least share of any stage, since one with a copy of a whole stage rightly ends the reruns | Yes: the same assertions |
| `test_a_backfill_goes_on_after_a_takeover...` | It demanded that seven nights run before the takeover, which planners that do not fit can prevent. The case that it came from only waits a while for that. It now waits until the first night is half through its scan | The same fault and assertion, and it still fails without the fix. Nobody else has read this change |
| Blank input, renamed columns and CSV layouts | Those that pinned a loss or a wrong answer assert the refusal, or are expected failures. Some inputs got the option that the new rule asks for | No check of a loss or a wrong answer is weaker. Four small cases lost their coverage |
| Text that looks like dates, and zoned times | An edit by the alphabet is refused, and three tests give `dialect=2` | Yes, but one new check of `test_stored_lookalikes.py` sees only one row |
| ADBC's transactions, and who sees a script | Writes after a transaction assert the refusal | Two were weaker. The check of "refused at line" is back. The test behind a proxy that drops headers may no longer try a write after its refused begin |
| dbt's retries, and ids' owners | Those that pinned a doubled row or a flattened list assert the right behaviour | Mostly. `test_repeated_inserts.py` asserts a refusal that ordinary projects meet, one model of `test_dbt_command.py` was changed to keep passing, and `test_cancel_holds.py` allows a file that is left |
| Exports, clones and the catalog's format | Old verdicts replace no file, and closing a table gives format 3 | The test for Azure no longer meets a pending copy, and an unregistered clone may give rows or an error. The test of the format was looser, and demands format 1 again |
| `test_a_vacuum_spares_the_files_of_a_registered_shallow_clone` | It gives the deleted clone up before the last `VACUUM` | The same assertions. Nobody else has read this one |
| `test_the_rows_of_a_hook_are_there_once_in_each_try` | A retry's model may not read what `on-run-end` has changed, so the first statement of `on-run-end` makes the counts | Yes: the same counts |
| `test_a_retry_does_not_double_the_stamped_rows_of_on_run_start` | For that reason too, its model no longer reads the stamped rows | It was weaker, since nothing checked the stamp. `on-run-end` now counts the rows that have it. Nobody else has read that mend |
| `test_an_own_materialization_may_drop_its_stage_and_prune_in_a_post_hook` | A delete after `main` is refused, so the model prunes in a post-hook | It was weaker, since the hook of `staged` never ran. Both hooks now run and must remove a row, and the stage must be gone. Nobody else has read that mend |
