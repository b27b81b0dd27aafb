"""A successor plans a job as its predecessor did, and so finds its stages in the log."""

from harness import Cluster, wait_for


def test_a_takeover_does_not_plan_a_sort_by_unselected_columns_anew(tmp_path):
    (folder := tmp_path / "in").mkdir()
    for file in range(4):
        rows = (f"{file * 9000 + n},{n % 7},{n % 11},{n % 13},{n % 17}\n" for n in range(9000))
        (folder / f"{file}.csv").write_text("id,a,b,c,d\n" + "".join(rows))
    query, options = f"SELECT id FROM '{folder}' ORDER BY a * b + c * d, id LIMIT 300", {"task_bytes": "100KiB"}
    with Cluster(tmp_path, workers=1) as cluster:
        stages = len(cluster.run(query, options=options).events.of("stage_planned"))
        for _ in range(4):
            cluster.workers["w1"].process.pause()
            job = cluster.submit(query, options=options)
            wait_for(lambda job=job: cluster.events(job).of("stage_planned"), "the first stage")
            cluster.coordinator.process.kill()
            cluster.coordinator.start()
            cluster.workers["w1"].process.resume()
            assert len(job.wait().events.of("stage_planned")) == stages
