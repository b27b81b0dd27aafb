# Deaths by chance, and tasks that kill

**The problem.** Five worker processes that died under one task failed its job. With a random one of 12 workers killed every 0.3
to 1.5 s, the nightly job failed 3 of 3 runs at 31a55ce, and named a sound task. A task that takes half of a worker's mean life
dies two times in five, so one in a hundred dies five times in a row.

**The rule.** While a task has had its deaths, the fleet has had others. Divided by the number of workers, those are what
a task that ran all the while would meet by chance. It is blamed once Poisson's distribution gives its own count less than one chance in
a million. In a calm fleet that is the fifth death, as before. The rule only counts, so a successor gets the same answer from the job log.

**Options that were thought through, and not built.**

| Option | Why not |
|---|---|
| Compare with all other deaths | When every task of a stage kills, as under a memory limit that is too low, each excuses the others, and the job takes the fleet down for ever |
| Count a death as chance only once its tasks have succeeded elsewhere | Early in a stage of long tasks, too few have |
| Multiply, for each death, the chance of dying within that attempt's time | Each factor is at most the chance of dying at all, and mostly far less, so the product convicts the innocent |

So a task's first death counts as chance if its stage has had a success, and its later ones only once it has succeeded itself.

**A wrong guess.** At first, deaths of workers that had never had work were left out, so that one which keeps crashing at its
start could not shield a task. The test with real processes then failed: one long task among idle workers that died just as
often was blamed. Now all deaths count, and 40 under one task convict it whatever the fleet does.

**What remains.** Before any task of a stage has succeeded, deaths under that stage's tasks excuse nobody. So a job can still be blamed
if its first tasks are so long that one meets five deaths before any ends. Nothing tells that from a stage that kills.
