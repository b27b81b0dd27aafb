"""Input, output and the job log on Google Cloud Storage, on Azure and on an S3 server that we did not write.

Azure is Microsoft's emulator, Azurite (`npm install --global azurite`). The emulators of Google's store take no uploads
through its XML API, which is S3's but for one header, so our own S3 server stands in for it.
"""

import base64
import hashlib
import hmac
import json
import urllib.request
from email.utils import formatdate

import pytest
from harness import Cluster, run_local
from harness.servers import AZURE_ACCOUNT as ACCOUNT
from harness.servers import AZURE_KEY as KEY
from harness.servers import azurite

CSV = b"n\n" + b"1\n" * 1000


@pytest.fixture
def gs(s3):
    (s3.bucket("data") / "in").mkdir()
    (s3.bucket("data") / "in" / "n.csv").write_bytes(CSV)
    service_account = {"gcs_base_url": s3.endpoint, "disable_oauth": True}
    service_account |= {"client_email": "", "private_key": "", "private_key_id": ""}
    return {"GOOGLE_SERVICE_ACCOUNT_KEY": json.dumps(service_account), "GOOGLE_SKIP_SIGNATURE": "true"}


def put_on_azure(address, target, body=b"", **headers):
    headers |= {"x-ms-date": formatdate(usegmt=True), "x-ms-version": "2021-08-06"}
    resource = f"/{ACCOUNT}/{ACCOUNT}/{target}".replace("?", "\n").replace("=", ":")
    signed = ["PUT", "", "", str(len(body) or ""), "", "text/csv", *[""] * 6, *map(":".join, headers.items()), resource]
    signature = base64.b64encode(hmac.digest(KEY, "\n".join(signed).encode(), hashlib.sha256)).decode()
    headers |= {"Authorization": f"SharedKey {ACCOUNT}:{signature}", "Content-Type": "text/csv"}
    request = urllib.request.Request(f"http://{address}/{ACCOUNT}/{target}", body, headers, method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)


@pytest.fixture
def az(tmp_path):
    with azurite(tmp_path) as address:
        put_on_azure(address, "data?restype=container")
        put_on_azure(address, "data/in/n.csv", CSV, **{"x-ms-blob-type": "BlockBlob"})
        yield {
            "AZURE_STORAGE_USE_EMULATOR": "true",
            "AZURITE_BLOB_STORAGE_URL": f"http://{address}",
            "AZURE_STORAGE_ACCOUNT_NAME": ACCOUNT,
            "AZURE_STORAGE_ACCOUNT_KEY": base64.b64encode(KEY).decode(),
        }


@pytest.fixture
def seaweedfs(weed):
    weed.put({"in/n.csv": CSV})
    return weed.env


@pytest.mark.parametrize(("store", "scheme"), [("gs", "gs"), ("az", "az"), ("seaweedfs", "s3")])
def test_jobs_commit_once_through_a_restart(request, tmp_path, store, scheme):
    table = f"{scheme}://data/a table"
    arguments = ["--allow-write", table, "--allow-read", f"{scheme}://data/in"]
    append = f"""COPY (SELECT ${{n}} AS n, 'a/b é' AS part FROM '{scheme}://data/in/') TO '{table}' STORED AS DELTA
        PARTITIONED BY (part) OPTIONS ('mode' 'append')"""
    how = {
        "state": f"{scheme}://data/state",
        "env": request.getfixturevalue(store),
        "coordinator_arguments": arguments,
    }
    with Cluster(tmp_path, workers=2, coordinator_env={"REWEAVE_CRASH_AT": "after_commit"}, **how) as cluster:
        jobs = [cluster.submit(append, parameters={"n": n}) for n in range(6)]
        cluster.coordinator.process.wait()
        cluster.coordinator.start()
        assert sorted(job.wait().events.of("job_committed")[0]["version"] for job in jobs) == list(range(6))
        cluster.run(append, parameters={"n": 0}, id=jobs[0].id)

        spellings = [table] + [f"abfss://data@{ACCOUNT}.dfs.core.windows.net/a table"] * (scheme == "az")
        for location in spellings:
            rows = cluster.query(f"SELECT part, n, count(*) AS rows FROM '{location}' GROUP BY 1, 2 ORDER BY n").rows
            assert rows.to_pylist() == [{"part": "a/b é", "n": n, "rows": 1000} for n in range(6)]
        # A bucket of the same name in another cloud is another bucket.
        other = "gs" if scheme == "s3" else "s3"
        assert "outside the locations" in cluster.query(f"SELECT * FROM '{other}://data/a table'", code=1).stderr


def test_an_azure_account_that_is_not_set_up_is_refused(tmp_path):
    assert "ccount" in run_local(tmp_path, "SELECT * FROM 'az://data/t'", code=2).stderr
    other = "SELECT * FROM 'abfss://data@other.dfs.core.windows.net/t'"
    assert "AZURE_STORAGE_ACCOUNT_NAME" in run_local(tmp_path, other, code=2).stderr
