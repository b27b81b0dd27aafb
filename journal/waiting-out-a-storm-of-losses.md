# What a storm of losses costs, and what could be won

**The problem.** On 600 machines, 30 silent losses in 28 s took the job from 28 s to 44.5 s. Every reader needs every
worker's output, a loss takes 3 s to notice and about 1 s to redo, and so some output was nearly always missing. In one
run the join was planned at 19 s, and had finished 37 of its 1,628 tasks at 31 s.

**The method.** [The simulator](simulator.md) replayed the two calm Wide runs, with 12 seeds of losses each, and one
Local run with 100 seeds of 3 silent losses. The rows after the third were throwaway patches on top of that one.

| Mean wall, s | Wide, calm | Wide, 30 lost | Local, calm | Local, 3 lost |
|---|---|---|---|---|
| As it was (0ab7b69) | 27.1 | 40.5 | 8.6 | 13.7 |
| A waiting task moves only if that beats fetching anew | 26.0 | 39.0 | 8.6 | 13.7 |
| **And first runs fetch while their input is redone** (32754c6) | 26.0 | 38.4 | 8.6 | 13.7 |
| Three tasks ahead for each slot during a storm, not two | 26.0 | 38.3 | 8.6 | 13.7 |
| Readers turn to a copy after 1 s of silence | 26.0 | 38.4 | 8.6 | 13.7 |
| No copies at all | 26.0 | 38.2 | 8.5 | 13.6 |
| Copy everything | 26.9 | 37.3 | 9.9 | 14.6 |
| Copy everything, and turn to the copy after 1 s | 26.9 | 35.8 | 9.9 | 14.4 |
| Silence counts after 2 s, not 3 | 26.0 | 36.3 | 8.6 | 12.6 |

**Kept: the first two.** An idle worker used to take over any task that waited behind another. With 600 sources a fetch
takes longer than most tasks, and in a storm a task that moves gives up input that can no longer be had. The scheduler
now times each stage's fetches, and moves a task only when its likely wait is longer. And first runs are now launched
with a missing input, as reruns were, which removed a special case. At the real size (40,000 maps, five seeds), the
worst run went from 1.053 to 1.046 times calm with 4 losses, and from 1.195 to 1.147 with 16. All of these are
the simulator's figures.

**Wrong guess: that fetching ahead would let the job run through the storm.** It wins under a second. A stage still
ends with its last task, which is one that a loss interrupted: 3 s to notice, then a new fetch that meets the next dark
host. So each stage takes 6 to 13 s while the storm lasts, and the further the job has come by the last loss, the longer
is the chain to redo. Even copying everything changes little, because the cost is in noticing.

**Not kept: noticing sooner.** It is the one thing that helps both runs, by 1 to 2 s. But only the probe tells a stalled
process from a dead host, and TCP's keepalive counts in whole seconds. At 2 s, one lost packet during a stall would run
a task twice; at 3 s it takes two in a row. Starting reruns at first suspicion is the same thing by another name, since
a missed heartbeat alone may be a stall.

**Wrong guess: that overload was taken for a partition.** In the five runs of build B with faults that had any, 17
workers were called `partitioned`. Sixteen were on the same five hosts each time, whatever tasks they had, and mostly
both accused and were accused by many peers. After five hosts were replaced, four runs had none. The other was a sound
worker that two of those five could not reach. We changed nothing.
