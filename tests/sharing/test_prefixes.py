"""Neither a table's name nor its log leads out of the allowed prefixes."""

import http.server
import json
import shutil
import threading

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import ROOT, S3, Cluster


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    with S3(tmp_path_factory.mktemp("prefixes") / "s3") as s3:
        table = pa.table({"salary": [123456], "patient": ["classified"]})
        for folder in ("closed", "hr/pay", "open-not"):
            deltalake.write_deltalake(s3.bucket("data") / folder, table, partition_by=["patient"])
            deltalake.DeltaTable(s3.bucket("data") / folder).create_checkpoint()
        yield s3


@pytest.fixture(scope="module")
def cluster(store):
    """Scripts may use s3://data/open and the folder `open`, and nothing else."""
    folder = store.root.parent
    with Cluster(
        folder, workers=1, env=store.env | {"REWEAVE_ALLOW_WRITE": f"s3://data/open,{folder}/open"}
    ) as cluster:
        assert "outside the locations" in cluster.run("DESCRIBE 's3://data/closed/'", code=None).stderr
        yield cluster


def told(cluster, script):
    result = cluster.run(script, code=None, arguments=["--format", "csv"])
    return result.stdout.decode() + result.stderr


@pytest.mark.parametrize("way_out", ["%2e%2e/closed", "%2e%2e/hr/pay", ".%2E/closed", "x%2F%2e%2e/%2e%2e/closed"])
def test_escaped_dots_do_not_lead_out(cluster, way_out):
    """A path is decoded once, so these are the names of ordinary folders."""
    cluster.run(f"COPY (SELECT 1 AS mine) TO 's3://data/open/{way_out}' STORED AS DELTA")
    described = told(cluster, f"DESCRIBE 's3://data/open/{way_out}/'")
    assert "mine" in described and "salary" not in described


@pytest.mark.parametrize("on_s3", [False, True])
@pytest.mark.parametrize("name, decoded", [("a%20b", "a b"), ("run=06%3A00/t", "run=06:00/t"), (r"c\d", "c/d")])
def test_a_table_with_an_escape_in_its_location_is_read_back(cluster, on_s3, name, decoded):
    """Spark and Hive name folders so. The table whose name is the decoded one is another."""
    folder = "s3://data/open" if on_s3 else cluster.folder / "open"
    cluster.run(f"COPY (SELECT 0 AS other) TO '{folder}/{decoded}' STORED AS DELTA")
    for number in (7, 8):
        cluster.run(f"COPY (SELECT {number} AS a) TO '{folder}/{name}' STORED AS DELTA OPTIONS ('mode' 'append')")
    assert cluster.query(f"SELECT * FROM '{folder}/{name}/' ORDER BY a").rows.to_pylist() == [{"a": 7}, {"a": 8}]


def test_such_a_table_is_read_from_its_checkpoint(cluster, store):
    script = "COPY (SELECT 1 AS a) TO 's3://data/open/long%20log' STORED AS DELTA OPTIONS ('mode' 'append')"
    log = store.bucket("data") / "open" / "long%20log" / "_delta_log"
    appends = 0
    while not list(log.glob("*.checkpoint.parquet")):
        cluster.run(script)
        appends += 1
        assert appends < 120
    assert len(cluster.query("SELECT * FROM 's3://data/open/long%20log/'").rows) == appends


@pytest.mark.parametrize("name", ["with space", "with%20escape", "données"])
def test_the_deletion_vectors_of_such_a_table_are_found(cluster, store, name):
    shutil.copytree(ROOT / "tests/spark/tables/deletion_vectors", store.bucket("data") / "open" / name)
    ids = cluster.query(f"SELECT id FROM 's3://data/open/{name}/'").rows["id"].to_pylist()
    assert sorted(ids) == sorted(pq.read_table(ROOT / "tests/spark/answers/deletion_vectors.parquet")["id"].to_pylist())


def forge_checkpoint(table, sidecar, size):
    fields = [{"name": name, "type": "string", "nullable": True, "metadata": {}} for name in ("x", "patient")]
    features = {"readerFeatures": ["v2Checkpoint"], "writerFeatures": ["v2Checkpoint"]}
    metadata = {
        "id": "t",
        "format": {"provider": "parquet", "options": {}},
        "partitionColumns": ["patient"],
        "schemaString": json.dumps({"type": "struct", "fields": fields}),
        "configuration": {},
    }
    header = [{"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}}, {"metaData": metadata}]
    sidecar = {"sidecar": {"path": sidecar, "sizeInBytes": size, "modificationTime": 0}}
    (log := table / "_delta_log").mkdir(parents=True)
    (log / f"{0:020}.json").write_text("\n".join(map(json.dumps, header)))
    (log / f"{0:020}.checkpoint.3a0d65cd-4056-49b8-937b-95f9e3ee90e5.json").write_text(
        "\n".join(map(json.dumps, [{"checkpointMetadata": {"version": 0}}, *header, sidecar]))
    )


@pytest.mark.parametrize("folder", ["s3://data/closed", "s3://data/open-not", "../../../../closed", "file:///closed"])
def test_a_checkpoint_cannot_name_a_sidecar_outside(cluster, store, tmp_path, folder):
    bucket = store.bucket("data")
    [theirs] = (bucket / folder.rsplit("/", 1)[1] / "_delta_log").glob("*.checkpoint.parquet")
    forge_checkpoint(bucket / "open" / tmp_path.name, f"{folder}/_delta_log/{theirs.name}", theirs.stat().st_size)
    answer = told(cluster, f"SELECT * FROM 's3://data/open/{tmp_path.name}/'")
    assert "outside the locations" in answer and "classified" not in answer


def test_a_checkpoint_cannot_make_the_cluster_call_a_server(cluster, store):
    [theirs] = (store.bucket("data") / "closed" / "_delta_log").glob("*.checkpoint.parquet")
    calls = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            calls.append(self.path)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(theirs.read_bytes())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        sidecar = f"http://127.0.0.1:{server.server_port}/x.parquet?X-Amz-Signature=0"
        forge_checkpoint(store.bucket("data") / "open" / "calling", sidecar, theirs.stat().st_size)
        answer = told(cluster, "SELECT * FROM 's3://data/open/calling/'")
        server.shutdown()
    assert not calls and "HTTP address" in answer and "classified" not in answer
