# Scripts filled the coordinator with tasks and plans

**Showed.** `task_bytes=8`, with its unit forgotten, made a task of every few bytes. A recursive UNION took memory with
the square of its rounds. Both killed the coordinator, and then each successor. So did a long pattern for tables' names
over Flight SQL.

**Cause.** Planning runs in a child process, but the coordinator and the workers keep what it has planned, and nothing
bounded that. Patterns and bound values were still handled in the coordinator itself.

**Fix.** Tiny tasks are bounded in number, a stage has at most a million tasks and a job four million, and a job's plans take at most 160 MiB.
A recursive UNION stores its rounds together after every sixteen. Values are bound in a planner process, and a pattern
may be 1,024 bytes long. Scripts that had only overflowed the stack or the memory of planning were already contained by
those processes, and are now tested.

**Cost.** A small `task_bytes` is raised for a large stage. A long recursive UNION has one more stage in fifteen rounds.

**Tests.** The tests of crashes in `tests/sharing/test_containment.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
