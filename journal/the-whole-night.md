# The whole night

## The question, written before the run

[Half of the night](half-of-the-night.md) took 431 s. But the first run at 40 TB collapsed through loops that grow with the square of the workers, and 300 have a quarter of the pairs
that 600 have. Does the whole job commit the right answer in 10 minutes, with a worker lost every two, and without reruns of living workers' outputs? And does a worker
stay within its memory, now that a writer's run may reach 288 MiB? No smaller cluster answers the first: it takes 600 workers and 320 stores, for one trial.

**We could not have the machines.** No more than 500 were to be had, and the job needs 922. Fewer cannot hold its 7 TB of input beside its shuffles.

## Two smaller questions, again written first

1. Does anything grow with the square of the workers? Half of the night on its 300 machines, with two workers sharing each core and its memory (`each=2`), has the whole job's 600 workers and
   360,000 pairs. It has only half the bytes and the cores, so it says nothing of the whole job's time. A loss then takes two workers at once.
2. The sick run of Half predates the rule for limping workers. How long does it take now, and how many living workers' outputs are redone?

One trial of each, early enough to mend what they show.

## A third question

The first trial showed long ends of stages, which the simulator had not, since its sources serve for free. Do three changes to homes shorten them? One more trial of `each=2` on the same machines, which have the input.

## A fourth

That trial showed that stealing feeds itself. Does the rule against it hold on real machines, and what do Half and its sick form take with the engine as it will be released? One trial of each.
