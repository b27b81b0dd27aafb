"""The reactions to mild faults must not cost more than the faults do."""

import random
import time

from faults import pauses
from harness import Cluster, Events, assert_same_rows, job_files, read_delta


def test_bursts_of_short_pauses_redo_nothing(tmp_path, data):
    """The first burst may get its workers excluded. The second comes when they have just been readmitted."""
    draw, events, output = random.Random(7), Events(), tmp_path / "out"
    with Cluster(tmp_path, workers=8) as cluster:
        signals = []
        for first_s in (0, 36):
            for start_s, end_s, worker in pauses.burst(draw, ["w1", "w2", "w3"], first_s):
                process = cluster.workers[worker].process
                signals += [(start_s, process.pause), (end_s, process.resume)]
        signals.sort(key=lambda signal: signal[0])
        began = time.monotonic()
        while signals:
            parameters = {"input": data.folder, "output": output}
            job = cluster.submit(job_files("nightly"), parameters=parameters, options={"partitions": 200})
            while job.client.running:
                while signals and signals[0][0] <= time.monotonic() - began:
                    signals.pop(0)[1]()
                time.sleep(0.01)
            events += job.wait().events
    assert_same_rows(data.answer("nightly"), read_delta(output))
    verdicts = [event["detail"] for event in events.of("worker_suspected") if event["detail"]]
    assert {start["reason"] for start in events.of("task_started")} <= {"first", "speculative"}, verdicts
