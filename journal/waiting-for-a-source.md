# Waiting for a source

**The problem.** When a host vanishes, thousands of readers miss it. None may fail, start over, hold a slot, or add to
a storm.

**The retry is the probe.** A separate ping would pass where data does not (a path that drops large packets), and the
source would be reported and forgiven for ever. So once a fetch fails, a worker's readers line up for that source, and
only the first tries its real request again. Retries have their own limit, so dark hosts cannot use up the one for
healthy fetches. In the test, 2,000 readers make one report.

**Slow is not gone.** Patience counts bytes, not answers. A source whose disk is slow sends empty chunks, and one that
serves all the readers it can says `Busy`; neither is reported.

**Wrong guess: that a worker which sends heartbeats also accepts.** A calm run of 200 processes (10 million scans,
`partitions=2000`, load up to 500) made 1,144 reports, 139 of them about one worker. Three workers were taken for
partitioned, and 23 tasks were rerun. The likely cause is that Linux makes a process with threads wait for every core
when its table of descriptors doubles, which stops `accept` and nothing else. The table is now grown before any thread
starts. The same run then made 2 reports and no rerun, but its load was about 230 and it also had the cheaper fetches
of `shuffle-transport.md`, so the cause is not proven. A machine that is overloaded enough can still look partitioned.

**Wrong guess: that a new connection is readable only when it has bytes.** Tokio assumes that it is. So the
coordinator's silent probe was taken for a slow peer, which is closed after 10 s; the test of silent connections caught
that. The server now peeks. It keeps the 16 newest silent connections, and a probe that is pushed out connects again.
