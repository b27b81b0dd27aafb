# A job of lower priority took every slot from a more urgent one

**Showed.** With a job running at priority 10, one that came at 5 got all slots, and would have kept them for hours. Priorities from 8 up were all alike.

**Cause.** A priority's slot time was divided by 12 to the power of that priority, but a newcomer's credit of 200 ms was not. The power was cut off at 8.

**Fix.** Leads are kept in slot time, and two are compared by the difference of their priorities. So 101 against 100 is as 1 against 0.

**What failed.** The first fix limited what a newcomer's credit adds to each other lead to the same 2.4 s, which weighs 12 times as much
one priority down. So small queries at 0 starved a job at 1 beside one at 2. The limit now holds for the highest priority, and is scaled for the rest.

**Cost.** A job of priority 1 that arrives beside one of 0 has a credit of 0.2 s, and no longer of 2.4 s.

**Tests.** The simulator's `only_the_difference_of_two_priorities_matters` and `small_queries_of_a_third_priority_do_not_starve_the_middle_one`.

**Found by** the testing of the operator's commands, and the starving by the testing of that fix.
