# A task that a small worker had handed back got no slot

**Showed.** A job of priority 1 stood still behind one of priority -1, until that ended. No node was harmed.

**Cause.** Such a task could take only a free slot, and the other job always queued ahead. The rule was there so that an idle small
worker would not take the task back again and again. But taking back has since come to ask whether the idle worker suits the task.

**Fix.** The rule is gone. The scenario of a task that outgrows a small worker had recorded the wait, and now shows the task queued on
the large one.

**Tests.** `test_an_urgent_job_goes_on_after_a_small_worker_has_handed_a_task_back` in `tests/recovery/test_unlike_workers.py`.

**Found by** independent testing of recovery, at 31fb1c37.
