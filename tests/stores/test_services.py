"""What the clouds answer, as their documents describe it, is followed or named. None of it passes for an outage."""

import gzip
import json
import ssl
import subprocess

import pytest
from faults.imitation import Imitation, Request, refusal
from harness import S3, Cluster, read_delta, run_local, wait_for
from harness.commits import append
from harness.servers import AZURE_ACCOUNT, azurite, container_with_sas, installed

ONE_ROW = b"n\n1\n"


def store(s3, key, body=ONE_ROW):
    (path := s3.bucket("data") / key).parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(body)


def numbers_at(location, folder, env):
    return run_local(folder, f"SELECT n FROM '{location}'", env=env).rows["n"].to_pylist()


# Azure


@pytest.fixture
def azure(tmp_path):
    with azurite(tmp_path) as address, Imitation(address) as imitation:
        yield imitation


def with_sas(azure, permissions):
    return {
        "AZURE_STORAGE_USE_EMULATOR": "true",
        "AZURITE_BLOB_STORAGE_URL": azure.url,
        "AZURE_STORAGE_ACCOUNT_NAME": AZURE_ACCOUNT,
        "AZURE_STORAGE_SAS_TOKEN": container_with_sas(azure.upstream, permissions),
    }


def test_a_copy_ends_on_azure_without_the_right_to_delete(tmp_path, azure):
    env = with_sas(azure, "racwl")
    run_local(tmp_path, append("az://data/t"), env=env)
    with Cluster(tmp_path, workers=1, env=env) as cluster:
        cluster.run(append("az://data/t"))
    assert run_local(tmp_path, "SELECT * FROM 'az://data/t'", env=env).rows.to_pylist() == [{"who": "job"}] * 2


def busy_for_deletions(request):
    return request.query.get("comp") == "batch" and refusal(503, "ServerBusy")


def a_proxy_that_quotes_the_url(request):
    return request.command == "PUT" and ".parquet" in request.key and (502, {}, f"Cannot get {request.path}".encode())


@pytest.mark.long
@pytest.mark.parametrize(("rule", "status"), [(busy_for_deletions, "503 S"), (a_proxy_that_quotes_the_url, "502 B")])
def test_no_user_is_shown_the_sas_token(tmp_path, azure, rule, status):
    env = with_sas(azure, "racwdl")
    signature = env["AZURE_STORAGE_SAS_TOKEN"].split("sig=")[1]
    # Its one file is written, but the answer says otherwise. So the job has a spare file to delete.
    refused = set()

    def spoil_the_first_file(request):
        if request.command == "PUT" and ".parquet" in request.key and refused <= {request.key}:
            refused.add(request.key)
            request.forward()
            return refusal(400, "RequestTimeout")

    azure.rule = lambda request: rule(request) or spoil_the_first_file(request)
    with Cluster(tmp_path, workers=1, env=env) as cluster:
        job = cluster.submit(append("az://data/t"))

        def shown():
            logs = [process.output() for process in cluster.processes]
            return "\n".join([*logs, cluster.get(f"/api/jobs/{job.id}") or "", cluster.event_lines(job)])

        wait_for(lambda: f"status code: {status}" in shown(), "news of the outage")
        assert signature not in shown()


# Amazon's and Google's own answers


@pytest.mark.parametrize(("status", "code"), [(301, "PermanentRedirect"), (400, "AuthorizationHeaderMalformed")])
def test_one_job_uses_buckets_in_two_regions(tmp_path, status, code):
    def redirect(request):
        region = "eu-west-1" if request.key.startswith("/other") else "us-east-1"
        if f"/{region}/" not in request.headers["authorization"]:
            return refusal(status, code, **{"x-amz-bucket-region": region})

    checks_signatures = ["--access-key", "test", "--secret-key", "test"]
    with S3(tmp_path / "s3", arguments=checks_signatures) as s3, Imitation(s3.address) as imitation:
        store(s3, "a.csv")
        table, imitation.rule = s3.bucket("other") / "t", redirect
        run_local(tmp_path, "COPY (FROM 's3://data/a.csv') TO 's3://other/t' STORED AS DELTA", env=imitation.env)
        assert read_delta(table)["n"].to_pylist() == numbers_at("s3://other/t", tmp_path, imitation.env) == [1]


@pytest.mark.parametrize("headers", [{}, {"x-amz-bucket-region": "eu-west-1"}], ids=["unnamed", "on another server"])
def test_a_region_that_cannot_be_followed_is_named(tmp_path, imitation, headers):
    imitation.rule = lambda request: refusal(301, "PermanentRedirect", **headers)
    assert "AWS_REGION" in run_local(tmp_path, "SELECT * FROM 's3://data/a.csv'", env=imitation.env, code=1).stderr
    # The table was not asked, so this id may have committed to it.
    assert "AWS_REGION" in run_local(tmp_path, append("s3://data/t"), env=imitation.env, code=75).stderr


def test_an_ordinary_bucket_is_read_beside_a_directory_bucket(tmp_path, s3):
    store(s3, "a.csv")
    assert numbers_at("s3://data/a.csv", tmp_path, s3.env | {"AWS_S3_EXPRESS": "true"}) == [1]


@pytest.mark.parametrize(
    ("setting", "named"),
    [
        ({"AWS_CHECKSUM_ALGORITHM": "md4"}, "md4"),
        ({"AWS_CA_BUNDLE": "/nowhere.pem"}, "AWS_CA_BUNDLE"),
        ({"AWS_CA_BUNDLE": __file__}, "AWS_CA_BUNDLE"),
    ],
    ids=["checksum", "no file", "no certificate"],
)
def test_a_setting_that_makes_no_sense_is_refused(tmp_path, s3, setting, named):
    store(s3, "a.csv")
    assert named in run_local(tmp_path, "SELECT * FROM 's3://data/a.csv'", env=s3.env | setting, code=2).stderr


@pytest.mark.parametrize(("key", "location"), [("in/a.csv.gz", "in/"), ("in/a.csv", "in/a.csv")])
def test_a_file_that_google_stores_with_gzip_encoding_is_read(tmp_path, s3, imitation, key, location):
    store(s3, key, gzip.compress(ONE_ROW))

    def unpack(request):
        if request.key.endswith(key) and "gzip" not in request.headers.get("accept-encoding", ""):
            modified = request.forward()[1]["last-modified"]
            return 200, {"last-modified": modified, "x-goog-stored-content-encoding": "gzip"}, ONE_ROW

    imitation.rule = unpack
    assert numbers_at(f"gs://data/{location}", tmp_path, imitation.env) == [1]


@pytest.mark.parametrize("key", ["a//b.csv", "/a/b.csv", "a/./b.csv", "c/../a/b.csv", "a//"])
def test_a_key_is_not_taken_for_another(tmp_path, s3, key):
    store(s3, "a/b.csv")
    for script in f"SELECT n FROM 's3://data/{key}'", append(f"s3://data/{key}"):
        assert "if you mean s3://data/a" in run_local(tmp_path, script, env=s3.env, code=2).stderr


def test_a_named_file_is_read_without_the_right_to_list(tmp_path, s3, imitation):
    store(s3, "in/a.csv")
    imitation.rule = lambda request: "list-type" in request.query and refusal(403, "AccessDenied")
    assert numbers_at("s3://data/in/a.csv", tmp_path, imitation.env) == [1]
    for location in "in/", "in/*.csv":
        assert "AccessDenied" in run_local(tmp_path, f"FROM 's3://data/{location}'", env=imitation.env, code=1).stderr


def test_a_bucket_with_object_lock_names_the_setting_that_it_needs(tmp_path, s3, imitation):
    def need_checksum(request):
        has_one = any(name.lower().startswith(("content-md5", "x-amz-checksum-")) for name in request.headers)
        need = "Content-MD5 OR x-amz-checksum- HTTP header is required for Put Object requests with Object Lock"
        return request.command == "PUT" and not has_one and refusal(400, "InvalidRequest", need)

    imitation.rule = need_checksum
    refused = run_local(tmp_path, append("s3://data/t"), env=imitation.env, code=None)
    assert refused.code != 0 and "set AWS_CHECKSUM_ALGORITHM=sha256" in refused.stderr
    run_local(tmp_path, append("s3://data/t"), env=imitation.env | {"AWS_CHECKSUM_ALGORITHM": "sha256"})
    assert read_delta(s3.bucket("data") / "t").num_rows == 1


@pytest.mark.parametrize("name", ["{}", "東東東東東東東東東東東東{}"], ids=["long values", "long names too"])
def test_no_key_is_longer_than_a_bucket_allows(tmp_path, s3, imitation, name):
    def limit(request):
        return len(request.key.removeprefix("/data/").encode()) > 1024 and refusal(400, "KeyTooLongError")

    imitation.rule, row = limit, {name.format(letter): "東" * 13 for letter in "abcdefghi"}
    values = ", ".join(f"'{value}' AS \"{name}\"" for name, value in row.items())
    names = json.dumps(list(row), ensure_ascii=False)[1:-1]
    script = f"COPY (SELECT 1 AS n, {values}) TO 's3://data/t' STORED AS DELTA PARTITIONED BY ({names})"
    run_local(tmp_path, script, env=imitation.env)
    assert run_local(tmp_path, "FROM 's3://data/t'", env=imitation.env).rows.to_pylist() == [row | {"n": 1}]
    assert read_delta(s3.bucket("data") / "t").to_pylist() == [row | {"n": 1}]


def test_a_private_authority_is_trusted_once_the_usual_variable_names_it(tmp_path, s3, imitation):
    certificate, key = tmp_path / "s3.crt", tmp_path / "s3.key"
    command = [installed("openssl"), "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=s3"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=critical,CA:FALSE"]
    subprocess.run([*command, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    tls, connections = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    tls.load_cert_chain(certificate, key)

    def serve(connection, peer):
        connections.append(peer)
        Request(tls.wrap_socket(connection, server_side=True), peer, imitation)

    imitation.finish_request = serve
    store(s3, "a.csv")
    env = imitation.env | {"AWS_ENDPOINT_URL": imitation.url.replace("http", "https")}
    assert "AWS_CA_BUNDLE" in run_local(tmp_path, "FROM 's3://data/a.csv'", env=env, code=1).stderr
    assert len(connections) <= 2, "it was taken for an outage"
    for variable in "AWS_CA_BUNDLE", "SSL_CERT_FILE":
        assert numbers_at("s3://data/a.csv", tmp_path, env | {variable: str(certificate)}) == [1]
