# A task that outlasts most workers

**The problem.** With `--overflow` and three turnovers of 12 workers in a calm run's time, the nightly job often had not ended at five times
that. A worker then lives 10 s on average, and one scan, of a compressed file that cannot be split, takes 14 s on its slow link. The events showed three causes.

1. That scan started 21 and 23 times in two runs, one attempt after another, while eleven workers idled.
2. When it did end, its readers took the link from its save. That needs 2.8 s alone, and had not ended after 7. The output was made two and three times, and never saved.
3. Nothing was saved during the wait, so the store was no longer counted on. The output was then copied to a peer too, over the same link.

**The rule.** Amid ten losses in two minutes, a task whose third or later run passes 5 s is *hedged*. It runs in up to four idle slots at once, and its readers wait for its save.
Most of those losses must not be deaths under the task itself, and chance is taken to bring it four times as many. A store that is asked for nothing keeps its trust.

**Measured** with real processes, under a load of 10 to 90 on 32 cores. Cells are wall time over a calm 29 s, one for each seed.

| | Runs |
|---|---|
| Before | 1.94, 5.85, 2.39, no end at 6 |
| Only the readers' wait, for any task of over a quarter of a worker's life | 3.20, 2.39, 2.19, 5.62, 3.21, 2.19 |
| Only one speculative attempt, after that quarter | 1.81, 3.74, 3.24, 4.08, 4.13, 2.02 |
| Both | 2.05, 2.41, 2.60, no end at 6, 2.83, 2.01 |
| **Hedged**, from the fourth seed on, which was the worst | 2.33, 3.15, 2.29, 2.80 |

The simulator has no shared links, so it shows the first cause alone. With one scan of 15 s, the worst four of 40 seeds took 123 to 255 s, and hedged 76 to 97 s. The median is 50 s either way.
The condition on a task's own deaths came after those runs. With it, 2 of 300 seeds took over 150 s.

**What failed.**

- **To go by a worker's mean life.** That is one line beside the rule for slow attempts. But each new attempt had to pass 5 s before it got a second, and most die sooner, so
  attempts began only 1.4 times as often. And three losses in a small cluster, or a task that kills, looked like a short life: 764 of the simulator's seeds ran a task twice for that.
- **Retries wait for the least doubted worker**, and that was the one that already ran the task. So no second attempt was launched. To leave out every worker that has an attempt made a waiting one
  be taken back and launched for ever. Only those that compute a hedged task are left out.
- **To ask for ten losses beside the task's own deaths** brought the tail back, to 237 s. The likely reason is that the loss of an idle worker is not counted, and by then most are idle.

**What remains.** A task of several lives still needs luck. Only smaller files mend that.

## Silent losses stopped the hedges

On a quiet machine, the nightly job under one silent turnover did not end in 5 runs of 9, which were given up after 4 or 7 times the calm run. We had measured that row only under a load of 280, where it passed. The load had stretched the calm run, and so slowed the churn.

Each new attempt at the long scan was stopped after 5 s, some sixty times over. Three rules met. A vanished worker is called stuck after 25 s. A job that has met a stuck worker takes any wait of 5 s for the
store as a hang. And of three held-up attempts the later ones make way, while the oldest stays, but the oldest were on vanished workers. Kills did not show it, since their attempts end at once.

Now a vanished worker marks no job, and its attempts do not count among the three. Six seeds then took 1.9 to 2.8 times the calm run. The two parts were not measured apart.
The lineage checker had twice found a speculative attempt too many, and found none in the 24 runs since.
