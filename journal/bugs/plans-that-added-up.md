# The plans of many jobs filled the coordinator and its log

**Showed** with twelve endless recursions that each held a constant of 900 KB. In half a minute they took a gigabyte of memory and two
of `--state`, and one user may have four times as many.

**Cause.** Each job's plans were limited to 160 MiB, and their sum was not.

**Fix.** Jobs with over 16 MiB of plans share 384 MiB. Once that is spent, one that has more than an even share fails at its next
stage. Jobs of a lower priority do not count against one above 0. At first they counted against none, but anybody may
spread jobs over priorities below 0, and so had the budget many times.

**Cost.** A job with such large plans may fail beside others like it, and succeed alone.

**Tests.** `test_the_plans_of_many_jobs_do_not_add_up` and `test_low_priorities_do_not_multiply_the_room_for_plans` in `tests/sharing/test_containment.py`.

**Found by** reviewing and testing the engine after 63ed452.
