# The whole night

## The question, written before the run

[Half of the night](half-of-the-night.md) took 431 s. But the first run at 40 TB collapsed through loops that grow with the square of the workers, and 300 have a quarter of the pairs
that 600 have. Does the whole job commit the right answer in 10 minutes, with a worker lost every two, and without reruns of living workers' outputs? And does a worker
stay within its memory, now that a writer's run may reach 288 MiB? No smaller cluster answers the first: it takes 600 workers and 320 stores, for one trial.
