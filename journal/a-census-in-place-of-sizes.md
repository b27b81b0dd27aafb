# Shuffle statistics are a sample weighted by bytes

**Problem.** The planner needs the size of each bucket, which producers hold a hot one, where to cut inside a key, and
the key's name. Exact sizes are maps x buckets: 40,000 x 30,000 numbers at the real size.

**Options.** Workers could add up their tasks' sizes, and answer later questions about one bucket. That needs a
second protocol, a way to count a rerun once, and an answer for a worker that dies between the two. Or each task
could report one row in every so many bytes, with its bucket and its point. Chosen (e337967): it rides in the task's
report, so it is logged, counted once and replayed with no further machinery, and it answers all four questions.

The stride is a 256th of a task, which sizes a task within about 6%. It widens to a 32nd as a shuffle nears a million
samples. Sampling is systematic over rows already in bucket order, which is tighter than drawing at random.

**Consequence.** An unsampled bucket may not be empty, so no plan may skip one. We wanted that rule anyway, since a
plan must stay right for a rerun with other rows.
