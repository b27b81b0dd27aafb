"""The web page, in headless Chromium, on real clusters.

Set SCREENSHOTS to a folder to keep a picture of each view.
"""

import http.client
import json
import os
import re
import shutil
from pathlib import Path

import pyarrow as pa
import pytest
from playwright.sync_api import expect, sync_playwright

from harness import Cluster, Dataset, job_files, wait_for
from harness.processes import PATIENCE_S

expect.set_options(timeout=PATIENCE_S * 1000)
RERUN, LOST = (240, 140, 26), (212, 47, 63)


@pytest.fixture(scope="module")
def browser():
    if not (chromium := shutil.which("chromium") or shutil.which("google-chrome")):
        pytest.skip("the web page is not tested, because chromium is not installed")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium, args=["--no-proxy-server"])


@pytest.fixture
def page(browser):
    """Fails the test if a script throws, the page breaks its own policy, or anything is loaded from elsewhere."""
    page = browser.new_page(viewport={"width": 1280, "height": 800}, device_scale_factor=1.5, locale="en-GB")
    page.set_default_timeout(PATIENCE_S * 1000)
    errors, requests = [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda it: it.type == "error" and "Failed to load" not in it.text and errors.append(it.text))
    page.on("request", lambda request: requests.append((request.method, request.url.split("/")[2].split("@")[-1])))
    yield page
    page.close()
    assert errors == []
    [(method, _)] = set(requests)
    assert method == "GET"


def screenshot(page, name):
    if folder := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=Path(folder) / f"{name}.png", full_page=True)


def find_color(page, color):
    """A point of the window at which the timeline has this colour, or `None`."""
    return page.locator("canvas").evaluate(
        """(canvas, color) => {
            canvas.scrollIntoView({ block: "nearest" });
            const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
            const has = (pixel) => [...color, 255].every((value, channel) => data[4 * pixel + channel] === value);
            const { left, top } = canvas.getBoundingClientRect();
            for (let pixel = 0; pixel < data.length / 4; pixel++) {
                const [x, y] = [pixel % canvas.width + 1, pixel / canvas.width + 2].map((it) => it / devicePixelRatio);
                if (has(pixel) && has(pixel + 1)) return [left + x, top + y];
            }
        }""",
        list(color),
    )


def test_a_job_that_loses_a_worker_and_splits_a_hub(page, tmp_path):
    data = Dataset.generate(tmp_path / "input", 2_000_000)
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--grace", "1h"]) as cluster:
        page.goto(f"http://{cluster.address}/#workers")
        expect(page.locator("h2")).to_have_text("1 worker, 1 slot")

        parameters = {"input": data.folder, "output": tmp_path / "report"}
        options = {"broadcast_limit": 0, "task_bytes": 2_000_000}
        job = cluster.submit(job_files("nightly"), id="nightly", parameters=parameters, options=options)
        victim = cluster.workers["w1"].process
        wait_for(lambda: len(cluster.events(job).of("task_finished")) >= 5, "w1 to hold outputs")
        # With its one worker paused, the job stands still to be looked at.
        victim.pause()
        page.get_by_role("link", name="Jobs").click()
        page.locator("section", has_text="Live jobs").get_by_role("link", name="nightly").click()
        expect(page.locator("h1 .badge")).to_have_text("running")
        expect(page.locator("#left")).to_be_visible()
        screenshot(page, "live")
        victim.kill()
        for _ in range(3):
            cluster.add_worker()
        events = job.wait().events
        expect(page.locator("h1 .badge")).to_have_text("succeeded")

        def check_the_job():
            reruns = events.reruns()
            expect(page.locator("#reruns tbody tr")).to_have_count(len(reruns))
            listed = [row.split("\t")[:3] for row in page.locator("#reruns tbody tr").all_inner_texts()]
            assert listed == [[str(it["stage"]), str(it["task"]), it["worker"]] for it in reruns]
            expect(page.locator("#reruns")).to_contain_text("Its output was on w1, which died.")
            expect(page.locator("#findings")).to_contain_text(re.compile(r"Lost w1\. \d+ of \d+ tasks ran again"))
            expect(page.locator("#findings")).to_contain_text("hub_id = 1 held")
            expect(page.locator("#operators tr", has_text="scan scans:")).to_contain_text("2,000,000")
            expect(page.locator("#stages circle")).to_have_count(len(events.stages()))
            inputs = [
                {read["stage"] for task in it["tasks"] for read in task["reads"]} for it in events.stages().values()
            ]
            expect(page.locator("#stages path")).to_have_count(sum(map(len, inputs)))
            charts = page.locator(".split", has_text="hub_id = 1").first.locator(".bars div:first-child")
            before, after = (bar.bounding_box()["height"] for bar in charts.all())
            assert before > 3 * after

            page.mouse.move(*find_color(page, RERUN))
            expect(page.locator("#tooltip")).to_contain_text(re.compile(r"attempt 2 on w\d.*w1, which died", re.DOTALL))
            page.mouse.move(*find_color(page, LOST))
            expect(page.locator("#tooltip")).to_contain_text("w1 died")
            page.mouse.move(0, 0)

        check_the_job()
        screenshot(page, "job")

        page.get_by_role("link", name="Jobs").click()
        cluster.coordinator.process.kill()
        expect(page.get_by_role("alert")).to_contain_text("does not answer")
        cluster.coordinator.start()
        expect(page.get_by_role("alert")).to_be_hidden()
        screenshot(page, "jobs")
        page.locator("section", has_text="Past jobs").get_by_role("link", name="nightly").click()
        check_the_job()


def test_scripts_and_errors_are_shown_as_text(page, cluster):
    attack = "<img src=x onerror=document.title=1337><script>document.title=1337</script>"
    script = f"SELECT CAST('{attack}' || value AS INT) FROM generate_series(1, 3)"
    failed = cluster.run(script, code=1)
    page.goto(f"http://{cluster.address}/")
    expect(page.locator("tr", has_text=failed.id)).to_contain_text(attack)
    page.get_by_role("link", name=failed.id).click()
    expect(page.locator("#script pre")).to_have_text(script)
    expect(page.locator("pre.error")).to_contain_text(attack)
    screenshot(page, "failed")
    assert page.locator("main img, main script").count() == 0

    page.goto(f"http://{cluster.address}/#job={attack}")
    expect(page.get_by_role("alert")).to_have_text(f"there is no job {attack}")
    assert page.locator("body img[src=x]").count() == 0


def status_of(address, path, method="GET", **headers):
    connection = http.client.HTTPConnection(address)
    connection.request(method, path, headers=headers)
    return connection.getresponse().status


def test_the_page_only_reads_and_refuses_other_sites(cluster):
    job = cluster.run("SELECT 1")
    for path in ["/", "/web/page.js", f"/web/jobs/{job.id}"]:
        assert status_of(cluster.address, path) == 200
        assert status_of(cluster.address, path, Origin="http://elsewhere.example") == 403
        assert status_of(cluster.address, path, Host="rebound.example") == 403
        assert {status_of(cluster.address, path, method) for method in ["POST", "PUT", "DELETE", "PATCH"]} == {405}


def test_a_users_token_is_the_password(browser, tmp_path):
    (tmp_path / "users").write_text("ada ada-secret\n")
    env = {"REWEAVE_USERS": str(tmp_path / "users"), "REWEAVE_WORKER_TOKEN": "w-secret", "REWEAVE_TOKEN": "ada-secret"}
    env["REWEAVE_ALLOW_READ"] = str(tmp_path / "input")
    with Cluster(tmp_path, workers=1, env=env) as cluster:
        job = cluster.run("SELECT 1")
        for path in ["/", "/web/page.js", f"/web/jobs/{job.id}"]:
            assert status_of(cluster.address, path) == 401

        def visit(password):
            page = browser.new_page(http_credentials={"username": "ada", "password": password})
            return page, page.goto(f"http://{cluster.address}/#job={job.id}").status

        assert [visit(password)[1] for password in ["wrong", "w-secret"]] == [401, 401]
        page, _ = visit("ada-secret")
        expect(page.locator("header")).to_contain_text("Submitted by ada")
        assert "-secret" not in page.content()


def archive_made_up_job(state, workers=1000, rounds=100, stages=4):
    """Stores a past job as a coordinator would. In each stage one worker is lost, and a neighbour redoes a task."""
    start_ms, round_ms, tasks = 1_800_000_000_000, 10_000, workers * rounds
    lines, statuses = [], []

    def add(time_ms, event, **fields):
        lines.append((time_ms, json.dumps({"time_ms": time_ms, "event": event, **fields})))

    def run(from_ms, to_ms, reason, **attempt):
        add(from_ms, "task_started", reason=reason, **attempt)
        add(to_ms, "task_finished", rows_in=1, rows_out=1, bytes_out=1, cpu_ms=to_ms - from_ms, **attempt)

    for stage in range(stages):
        planned_ms = start_ms + stage * (rounds + 2) * round_ms
        reads = [{"stage": stage - 1, "producers": [0, tasks], "partitions": [0, 1]}] if stage else []
        planned = [{"task": task, "reads": reads, "input_bytes": 10**7 + task} for task in range(tasks)]
        sizes = [10**8, *range(10**7, 10**7 + tasks - 10)]
        add(
            planned_ms,
            "stage_planned",
            stage=stage,
            title="made up",
            durable=False,
            tasks=planned,
            partition_bytes=sizes,
        )
        add(planned_ms, "partition_split", stage=stage, source=0, pieces=10, rows=1, share=0.1, key="k = 1")
        for task in range(tasks):
            from_ms = planned_ms + task // workers * round_ms
            to_ms = from_ms + round_ms - task * 7919 % 4000
            run(from_ms, to_ms, "first", stage=stage, task=task, attempt=1, worker=f"w{task % workers}")
        victim, lost_ms = 200 * stage + 100, planned_ms + rounds * round_ms
        add(lost_ms, "worker_lost", worker=f"w{victim}", evidence="gone")
        run(lost_ms, lost_ms + round_ms, "output_lost", stage=stage, task=victim, attempt=2, worker=f"w{victim + 50}")
        status = {"stage": stage, "title": "made up", "tasks": tasks, "finished": tasks, "rerun": 1}
        times = {"planned_ms": planned_ms, "finished_ms": lost_ms + round_ms, "cpu_ms": tasks * 8000}
        statuses.append(status | times | {"inputs": [stage - 1] if stage else [], "splits": ["k = 1 held 10%"]})
    ended_ms = statuses[-1]["finished_ms"]
    add(ended_ms, "job_committed", job="huge", version=None)

    for kind in ("jobs", "events"):
        (state / kind).mkdir(parents=True)
    with pa.CompressedOutputStream(str(state / "events/huge"), "zstd") as file:
        file.write("\n".join(line for _, line in sorted(lines, key=lambda it: it[0])).encode())
    status = {"id": "huge", "user": "ada", "state": "succeeded", "submitted_ms": start_ms, "ended_ms": ended_ms}
    (state / "jobs/huge").write_text(json.dumps(status | {"stages": statuses}))


def test_a_thousand_workers_and_400_000_tasks(page, tmp_path):
    archive_made_up_job(tmp_path / "state")
    with Cluster(tmp_path, workers=0) as cluster:

        def timeline_after(action):
            with page.expect_response("**/web/jobs/**") as response:
                action()
            # The events themselves are over 100 MB.
            assert len(response.value.body()) < 1_500_000
            timeline = response.value.json()["timeline"]
            expect(page.locator("#reruns tbody tr")).to_have_count(timeline["rerun_count"])
            return timeline

        whole = timeline_after(lambda: page.goto(f"http://{cluster.address}/#job=huge"))
        assert sum(row["count"] for row in whole["rows"]) == 1000
        expect(page.locator("#findings")).to_contain_text("4 of 400000 tasks ran again")
        assert page.locator("main *").count() < 2000
        assert find_color(page, LOST)
        screenshot(page, "huge")

        group = timeline_after(lambda: page.mouse.click(*find_color(page, RERUN)))
        assert [row["label"] for row in group["rows"]] == [f"w{number}" for number in range(150, 175)]

        def drag_around_the_rerun():
            x, y = find_color(page, RERUN)
            page.mouse.move(x - 40, y)
            page.mouse.down()
            page.mouse.move(x + 40, y)
            page.mouse.up()

        close = timeline_after(drag_around_the_rerun)
        assert close["bars"] and all("attempt" in bar for bar in close["bars"])

        def explains():
            page.mouse.move(*find_color(page, RERUN))
            return "Its output was on w100, which died." in page.locator("#tooltip").text_content()

        wait_for(explains, "the zoomed timeline to be drawn")
        screenshot(page, "huge-zoomed")


def test_jobs_are_searched_by_id_state_and_script(page, tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run("SELECT 'Apples'", id="monday")
        cluster.run("SELECT 'apples', 1 // value FROM range(1)", id="tuesday", code=1)
        cluster.run("SELECT 'pears'", id="friday")
        page.goto(f"http://{cluster.address}/#search=apples")
        found, search = page.locator("tbody a"), page.get_by_role("searchbox")
        expect(found).to_have_text(["tuesday", "monday"])
        search.press("End")
        search.press_sequentially(" FAILED")
        expect(found).to_have_text(["tuesday"])
        search.fill("fri")
        expect(found).to_have_text(["friday"])
        page.get_by_role("link", name="Jobs").click()
        expect(found).to_have_count(3)


def test_the_list_tells_of_a_commit_that_its_table_has_lost(page, tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run(f"COPY (SELECT 1 AS n) TO '{tmp_path}/t' STORED AS DELTA")
        shutil.rmtree(tmp_path / "t")
        page.goto(f"http://{cluster.address}/")
        expect(page.locator("main")).to_contain_text("no longer has the job's commit")
