# What width costs in a shuffle's transfers

**The problem.** In [the fourth run](the-fourth-run-at-40-tb.md), a shuffled byte cost about 26 ns of a core on 600 workers, and a quarter less on 178. There each packet passes through a tunnel on the worker's only core.
We wanted to know what a byte needs among 600 peers that it does not need among 178.

## The model

The worker's own code ran as one home and one source, which stood for 600. The home prefetched 55 of 32,768 buckets from 36,000 outputs of 48 MB, which were announced 150 at a time. It then read them back from its disk, and fetched eight other buckets, as a thief does.
Each end had a network namespace and a core, which it shared with a busy loop and a tunnel of about 1.5 ns a byte. The MTU was 60,000, the round trip 0.4 ms or more, and the congestion control BBR.
A stage of 300 s took 45, and the times for idle connections were shortened to match. The machine had a load of 15 to 57, so **the counts are good to a few percent, and the times only to about 15**.

## The cause: nearly every request connected anew

A home asked a source for 1 MiB, which was 12 outputs. A source makes one in 3 to 5 s, so the home came round every 36 to 60 s. But the source closed an idle connection after 30.
So each request cost a close, a try on the dead connection, a handshake and a slow start. Among 178 workers, 1 MiB is four outputs, and the home is back in time. This follows from the constants and shows in the model. It was not observed on the real machines, since [the next run](the-fifth-run-at-40-tb.md) could not have 600.

## What each change gains

Counts are for each MB that was prefetched. The data alone needs 16.7 packets, and the first request to each source 0.21 connections.

| | Connections | Packets from the source | From the home | The home's wake-ups | The source's |
|---|---|---|---|---|---|
| Before, four runs | 0.97 | 30.6 to 31.0 | 23.4 to 24.5 | 13.3 to 16.0 | 2.4 to 2.5 |
| Only: idle connections last two minutes | 0.21 | 20.6 | 19.6 | 9.8 | 1.1 |
| That, with keepalives | 0.21 | 21.7 | 20.5 | 7.7 | 1.1 |
| Only: a bounded backlog | 0.32 | 21.5 | 21.4 | 7.8 | 1.8 |
| Only: delayed acknowledgements | 0.97 | 31.4 | 19.8 | 16.3 | 2.6 |
| Only: a low-water mark | 0.97 | 31.1 | 26.4 | 6.0 | 2.5 |
| All but the backlog | 0.21 | 21.9 | 13.4 | 4.4 | 1.1 |
| All but the acknowledgements | 0.21 | 20.9 | 21.3 | 4.4 | 1.6 |
| All but the mark | 0.21 | 20.9 | 11.7 | 9.3 | 1.5 |
| **All, three runs** | **0.21** | **20.9 to 21.0** | **13.1 to 13.6** | **4.6 to 5.0** | **1.5 to 1.6** |

Side by side, both workers and both tunnels took 6.10, 5.01 and 4.97 ns a byte before, and 4.93, 4.43 and 4.46 after. A thief's fetches fell from 76 packets a MB to 47. That is four for each source: the request, two of data, and one acknowledgement.

- **Keepalives**, after 25 s, cost two packets a MB by themselves, and next to nothing beside the bounded backlog. They are the price of the longer life: a firewall or a tunnel that forgot a quiet connection would cost its next request a timeout.
- **The [backlog](../crates/worker/src/pace.rs) stops growing at 256 sources.** Among 600, a request is then about 400 KB, and a home comes round in 15 to 25 s. A source must keep about 256 MiB in its page cache for its readers, and not 600. The model's cache was ample, so that gain is not measured.
- **[Delayed acknowledgements](../crates/protocol/src/bulk.rs).** After a pause, Linux acknowledges each of the first packets by itself, and with packets this large that is all of an answer. We feared stalls of 40 ms. The same calls from a script, in 600 requests of 16 KB to 4 MB
  at each of four MTUs, met none. On loopback they took a tenth to a fifth longer.
- **The low-water mark** wakes the reader once for a chunk's bytes. It is lifted after 50 ms, so a source that falls silent in the middle of a chunk is noticed at most that much later. With an MTU of 1,500 and no offload, it took the script's requests from 8 ms to 1.5.

## Wrong guesses, and what is left

| Idea | What we found |
|---|---|
| Larger requests | 2 MiB saved no packet once connections were kept, and doubles the backlog |
| The pass over all producers at each announcement | About 1% of the workers' own time |
| Heartbeats, probes and announcements | By the constants, about 12 packets a second, beside 300 to 700 for the shuffle |
| A thief's 60 small reads at each source | 80 µs a request with its answer, from the page cache. A whole stolen task costs both workers 0.1 s. Cold disks were not measured |
| Prefetching the next block into the processor's cache, before each copy | 0.05 ns a byte, in reading back. Not kept |
| BBR's pacing | It costs the source about 9 timer interrupts a MB. The machine did not allow CUBIC, so nothing was compared. The choice is the operator's anyway |

Our own processes take about 2 ns a byte here: 0.5 at the source, 1.0 to receive and spill, and 0.5 to read back. About half is copies and the two checksums, which guard different disks. Page faults are one or two a MB.
