"""Workers in two zones."""

import pytest
from faults import Network
from harness import Cluster, assert_same_rows, job_files, read_delta


def add_workers(cluster, zones):
    nodes = [cluster.add_worker(start=False).start({"REWEAVE_ZONE": zone}) for zone in zones]
    cluster.wait_for_workers()
    return nodes


def run_nightly(cluster, data, output):
    parameters, options = {"input": data.folder, "output": output}, {"broadcast_limit": 0, "task_bytes": 1_000_000}
    job = cluster.run(job_files("nightly"), parameters=parameters, options=options)
    assert_same_rows(data.answer("nightly"), read_delta(output))
    return job


@pytest.mark.parametrize(("zones", "least", "most"), [("aaaa", 0, 0), ("aabb", 0.2, 1.5)])
def test_the_summary_says_how_many_bytes_crossed(tmp_path, data, zones, least, most):
    with Cluster(tmp_path, workers=0) as cluster:
        add_workers(cluster, zones)
        job = run_nightly(cluster, data, tmp_path / "out")
        crossed = cluster.records("jobs")[0]["cross_zone_bytes"]
    written = sum(event["bytes_out"] for event in job.events.of("task_finished"))
    assert least * written <= crossed <= most * written
    assert ("between zones" in job.stderr) == (crossed > 0)


@pytest.mark.skipif(bool(Network.why_unavailable()), reason=str(Network.why_unavailable()))
def test_a_job_moves_to_the_larger_side_of_a_cut(tmp_path, data):
    with Network(lambda _: True) as network, Cluster(tmp_path, workers=0, network=network) as cluster:
        nodes = add_workers(cluster, "aabbb")
        network.cut(nodes[:2], nodes[2:])
        events = run_nightly(cluster, data, tmp_path / "out").events
    verdicts = [event for event in events.of("worker_suspected") if "is redone" in (event["detail"] or "")]
    assert {event["worker"] for event in verdicts} == {"w1", "w2"}, events.of("worker_suspected")
    assert all('its zone "a"' in event["detail"] for event in verdicts)
