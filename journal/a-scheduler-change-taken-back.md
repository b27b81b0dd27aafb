# A change to the scheduler that was taken back

84725905 bounded standstills, set jobs aside on full disks, held newcomers to their share, and spared sound workers some blame. It passed the simulator, and was undone as a whole:

- `test_priority_goes_first_and_starves_nobody` failed in the whole suite, with counts of 9 and 1,027. We suspect the rule for newcomers, but have not shown it.
- Among mostly sick clusters, 4 seeds of 5,000 passed their limit, where 1 had.
- Independent testing found that a job which was set aside ignored a new priority. It had no time for the other parts.

Each part should come back by itself. Pages that speak of its fixes and tests describe that commit.
