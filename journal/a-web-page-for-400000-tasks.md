# A web page for 400,000 tasks

**Problem.** The page must stay quick at 1,000 workers and 400,000 tasks. `tests/clients/test_web.py` makes up such a job. Its
events are 147 MB of JSON, and took the coordinator 2.7 s of CPU just to send.

**Options.**

1. Send the events, and draw them all on a canvas. It is the least Rust, but every viewer pays the 147 MB, and a task
   would be 3 pixels by less than 1. Not built beyond the measurement above.
2. Fold the events on the server, once, and send a summary of what is on the screen. Chosen (e2e531c).

| Made-up job, on a machine with a load of 100 on 32 cores | Time | Size |
|---|---|---|
| First view of it as a past job, which reads its history | 2.6 s | 769 kB |
| Each later view | 0.10 to 0.11 s | 769 kB |
| A group of 25 workers | 0.06 s | 441 kB |
| Opening the page in Chromium after that, until it is drawn | 0.4 to 0.6 s | |

The coordinator had 250 MiB resident afterwards. Each viewer of a live job refreshes once a second.

**Live**, at eb56a8f: Chromium watched `real_size --workers 1000 --lose 30`, a real coordinator with stand-in workers and
420,224 tasks, on a machine with a load of 55. Once tasks ran, each of 18 refreshes took 43 to 230 ms and at most 232 kB.
The job took 31 s. It ended a second after the loss, so the page was not seen with its reruns.

The summary has one shape, bars in rows, whether a bar is one attempt or a stretch of a group's time. So the browser has
one way to draw, and a zoom is only another request.

**Credentials.** A login form would have needed files that are served without a token. The token as the password of HTTP
Basic keeps every route behind the one check, and the browser brings the form. It also sends the password by itself,
which is why the check of `Origin` matters.

**Wrong guesses.**

- That a one-slot worker's tasks never overlap. It starts the next before it reports the last, so every worker had two
  half-empty lanes. A short overlap now counts as a handover. The worker is right not to wait.
- That the shuffle's bucket sizes are the sizes before splitting. After a pilot, a hot key is already spread over many
  buckets. The planner now reports each hot key's pieces added up.
