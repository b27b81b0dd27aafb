# Pacing prefetches

**The problem.** In [the first run at 40 TB](the-first-run-at-40-tb.md), workers reported a source 64,994 times. Of the scan's 48,418
reports only 545 were about a lost worker. Most came in bursts against one sound source, just after it had finished a task.

## Why a source was slow just then

The record has 995 bursts of ten or more reports, with 42,158 reports in all. They struck 459 different workers, so it was not a few bad machines.

- A burst began 2.3 to 3.7 s after its source had finished a task (the tenth and ninetieth percentiles). The timeout is 2.1 s.
- 765 of them began within 50 ms of the burst before, which was against another source. The coordinator announces new outputs in
  batches, to all homes at once.
- The source's core was no busier than its peers'. But it sent 23 MB/s in those five seconds, against their 9 (medians).

A home asked a source as soon as that had a *batch* of outputs for it. So every request came at the moment when the source's newest
output was announced. Each pair had a batch size of its own, from 6 to 18, which was meant to spread them. It spread them over
*tasks*, and not over time, and the sizes have common multiples: the source's 37th and 36th outputs drew the most bursts.

**Wrong guess: that the source lacked CPU**, having one core and one thread for its transfers. We pinned that thread to a core
beside a busy loop, and asked it for 1.36 MB on each of many new connections. One run of each, on a machine with a load of 70:

| Readers | A fast link: timeouts, slowest answer | A link of 30 MB/s, with a queue of 100 ms |
|---|---|---|
| 50 at once | 0, 0.39 s | 0, 2.4 s |
| 150 at once | 0, 0.70 s | **47**, 5.2 s |
| 600 at once | 0, 0.68 s | **511**, 5.4 s |
| 150, spread over 18 s | 0, 0.02 s | 0, 0.15 s |

On the fast link 18 and 343 readers were told `Busy`, which is harmless. On the slow one none was: the answers fit the kernel's buffers, so the server
saw no crowd. The link's queue overflowed instead, and some connections got no byte for 2 s. The real machines' tunnels were not measured.

## What changed

1. **A home [goes round the sources](../crates/worker/src/pace.rs)** in an order of its own, and keeps a backlog of half a batch for
   each. News of outputs decides how far it goes, and no longer whom it asks. Requests are as large as before.
2. **It has four such requests under way**, where it had 64. The first prefetch of a stage was a storm of its own, with 4,097 reports in 20 s.
   A request gives up its turn after a second, or ten sick machines would soon hold all four. Pacing ends when an attempt waits.
3. **A paced prefetch tells nobody** until its source has failed for 8 s.
4. **A report is recorded only if it still stands** at one of its reader's heartbeats, 250 ms later or more. A link that flaps is recorded once in ten
   minutes, and that record [causes no write](running-ahead-of-the-log.md).

A longer timeout would have hidden the bursts and slowed every real verdict. A limit at the source cannot see them, as the table shows.

**Built, and taken out: carrying the reports in heartbeats.** The scheduler then hears of each cut, and of its end, up to half a second late. In the
simulator that took the slowest of 400 mostly sick clusters to 47.6 s, where 45 are allowed. Of 20,000 random runs, one redid a sound worker's output for a
cut that had healed, and in another two slow workers that were cut off from each other never finished. All that it saved was a small message, which costs no more than a heartbeat.

**Not measured:** any of this on hundreds of real machines, or what each of the four gains by itself.

## Tiny copies

The same run copied 32,696 summaries of about 100 bytes, each with an order, a request, a file and a write of the log. A summary
looked dear because its lineage is a scan and a join. But that lineage is not at stake: the window reads the same join outputs
next, so a loss redoes them and fetches them again whether or not the summaries survive. Outputs of such *preliminary* stages are no longer copied.

Sending copies in batches was the other way. It needs a new message and a timer, and would keep the files and the events. Other small
outputs, such as the window's 142 KB, are still copied one by one. Each saves seconds of work, and none hurries the log any more.
