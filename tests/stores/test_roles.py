"""A worker asks for its role once, however many slots and buckets it has, and throttling is waited out."""

import datetime
import http.server
import threading
import time

import pytest
from harness import Cluster, run_local

BUCKETS = 12
TOTAL = f"SELECT sum(kg) AS kg FROM 's3://in{{0..{BUCKETS - 1}}}/parcels.csv'"


class Sts(http.server.ThreadingHTTPServer):
    """Imitates Amazon's service for roles. It answers with the status and the code that `refusal()` gives, if any."""

    def __init__(self):
        self.requests, self.refusal, self.lifetime_s = 0, lambda: None, 3600
        sts = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                sts.requests += 1
                status, code = sts.refusal() or (200, None)
                end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=sts.lifetime_s)
                fields = dict(
                    AccessKeyId="test", SecretAccessKey="test", SessionToken="test", Expiration=f"{end:%FT%TZ}"
                )
                body = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
                for tag in ["Credentials", "AssumeRoleWithWebIdentityResult", "Response"]:
                    body = f"<{tag}>{body}</{tag}>"
                body = f"<ErrorResponse><Error><Code>{code}</Code></Error></ErrorResponse>" if code else body
                self.send_response(status)
                self.send_header("content-length", len(body))
                self.end_headers()
                self.wfile.write(body.encode())

            def log_message(self, *_):
                pass

        super().__init__(("127.0.0.1", 0), Handler)

    def refuse(self, status, code, seconds):
        """It begins with the next request."""
        start = {}
        self.refusal = lambda: time.monotonic() < start.setdefault("at", time.monotonic()) + seconds and (status, code)


@pytest.fixture
def sts(s3, tmp_path):
    for number in range(BUCKETS):
        (s3.bucket(f"in{number}") / "parcels.csv").write_text("id,kg\n1,5\n2,7\n")
    (tmp_path / "token").write_text("dummy")
    with Sts() as sts:
        threading.Thread(target=sts.serve_forever, daemon=True).start()
        address = f"http://127.0.0.1:{sts.server_port}"
        sts.env = {name: value for name, value in s3.env.items() if "KEY" not in name} | {
            "AWS_ENDPOINT_URL_STS": address,
            "AWS_METADATA_ENDPOINT": address,
            "AWS_WEB_IDENTITY_TOKEN_FILE": str(tmp_path / "token"),
            "AWS_ROLE_ARN": "arn:aws:iam::000000000000:role/dummy",
        }
        yield sts
        sts.shutdown()


@pytest.fixture
def fleet(sts, s3, tmp_path):
    """One worker with four slots has the role. The coordinator has keys."""
    keys = {name: value for name, value in s3.env.items() if "KEY" in name}
    with Cluster(tmp_path / "cluster", 1, slots=4, memory="2GiB", env=sts.env, coordinator_env=keys) as cluster:
        yield cluster


def check_total(cluster):
    result = cluster.query(TOTAL, options={"task_bytes": 1})
    assert result.rows.to_pylist() == [{"kg": 12 * BUCKETS}]
    return result


def test_a_worker_asks_once_for_all_its_slots_and_buckets(sts, fleet):
    for _ in range(3):
        assert len(check_total(fleet).events.of("task_finished")) >= BUCKETS
        time.sleep(0.7)
    assert sts.requests == 1


def test_a_role_that_is_about_to_expire_is_renewed(sts, fleet):
    sts.lifetime_s = 60
    check_total(fleet)
    sts.lifetime_s, before = 3600, sts.requests
    for _ in range(2):
        time.sleep(2.5)
        check_total(fleet)
    assert sts.requests == before + 1


@pytest.mark.parametrize("refusal", [(400, "Throttling"), (503, "ServiceUnavailable")])
def test_a_job_outlasts_three_seconds_of_throttling_by_sts(sts, tmp_path, refusal):
    sts.refuse(*refusal, seconds=3)
    assert run_local(tmp_path, TOTAL, workers=1, env=sts.env).rows.to_pylist() == [{"kg": 12 * BUCKETS}]


def test_a_throttled_worker_backs_off_as_one(sts, fleet):
    sts.refuse(400, "Throttling", seconds=3)
    assert not check_total(fleet).events.of("task_stopped", cause="failed")
    assert 1 < sts.requests <= 2 * 13


def test_a_role_that_is_denied_fails_the_job_and_is_asked_for_again(sts, fleet):
    sts.refuse(403, "AccessDenied", seconds=3600)
    error = fleet.run(TOTAL, code=1).stderr
    assert "failed on every worker that tried it" in error and "AccessDenied" in error
    sts.refusal = lambda: None
    check_total(fleet)
