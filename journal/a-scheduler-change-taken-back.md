# A change to the scheduler that was taken back

84725905 made several fixes at once. It passed the simulator, and was undone as a whole:

- `test_priority_goes_first_and_starves_nobody` failed in the whole suite, with counts of 9 and 1,027. The rule for newcomers had made [an older bug](bugs/a-job-was-refunded-what-it-never-paid.md) far likelier.
- Among mostly sick clusters, 4 seeds of 5,000 passed their limit, where 1 had.
- Independent testing found that a job which was set aside ignored a new priority.

Most parts then came back, one at a time.

| Part | Now |
|---|---|
| [A standstill is bounded](bugs/a-job-stood-still-for-an-excluded-source.md) | Back as it was |
| [No verdict in a silence that is waited out](bugs/a-silence-that-was-waited-out-had-work-redone.md) | Back as it was |
| [Jobs are set aside on full disks](bugs/an-urgent-task-that-fitted-nowhere-failed-other-jobs.md) | Written anew |
| [A newcomer is held to its share](bugs/a-newcomer-of-low-priority-took-every-slot.md) | Back, but only while a more urgent job has a task queued |
| [Three rules that spared sound workers](bugs/sound-workers-were-blamed-on-weak-evidence.md) | Left out |
| [A doubt of the store lapses](bugs/a-doubt-of-the-store-never-lapsed.md) | Left out |
