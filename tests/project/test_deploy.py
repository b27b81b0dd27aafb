"""The Kubernetes manifests are valid, and what they would run makes a working cluster."""

import contextlib
import json
import re
import signal
import socket
import ssl
import urllib.request

import kubernetes_validate
import pytest
import yaml

from harness import REWEAVE, ROOT, Process, free_address, read_delta, reweave
from harness.documents import blocks, run_shell
from harness.processes import accepts_connections

FILES = sorted(ROOT.glob("deploy/**/*.yaml"))
MANIFESTS = {(it["kind"], it["metadata"]["name"]): it for file in FILES for it in yaml.safe_load_all(file.read_text())}
KUBERNETES = "1.33"


@pytest.mark.parametrize("key", MANIFESTS, ids="/".join)
def test_manifest_fits_the_schema(key):
    kubernetes_validate.validate(MANIFESTS[key], KUBERNETES, strict=True)


def test_the_schema_refuses_a_misspelled_field():
    misspelled = json.dumps(MANIFESTS["Deployment", "reweave-worker"]).replace("readinessProbe", "readynessProbe")
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(json.loads(misspelled), KUBERNETES, strict=True)


def test_the_image_copies_what_the_build_needs():
    dockerfile = (ROOT / "deploy/Dockerfile").read_text()
    copied = [
        ROOT / name for line in re.findall(r"^COPY ([^-].*) \S+$", dockerfile, re.MULTILINE) for name in line.split()
    ]
    sources = ROOT.glob("crates/*/src/**/*.rs")
    included = [
        file.parent / name for file in sources for name in re.findall(r'include_\w+!\("(.*?)"', file.read_text())
    ]
    assert included and all(path.exists() for path in copied)
    assert [path for path in included if not any(map(path.resolve().is_relative_to, copied))] == []
    rust = re.search(r'rust-version = "(.*)"', (ROOT / "Cargo.toml").read_text())[1]
    assert f"FROM rust:{rust}-" in dockerfile and 'ENTRYPOINT ["reweave"]' in dockerfile


class Pod:
    """Does a kubelet's part for a workload's one container. All pods share this machine's address and files, so the
    container's port and mount paths are replaced, as are the `names` of the cluster's DNS."""

    def __init__(self, workload, name, address, names, secrets, folder):
        spec = workload["spec"]["template"]["spec"]
        [container] = spec["containers"]
        self.name, self.address, self.folder, self.secrets = name, address, folder / name, secrets
        self.grace_s = spec.get("terminationGracePeriodSeconds", 30)
        self.replacements = names | {str(container["ports"][0]["containerPort"]): address.split(":")[1]}
        volumes = {volume["name"]: volume for volume in spec["volumes"]}
        for mount in container["volumeMounts"]:
            self.replacements[mount["mountPath"]] = str(self._mount(volumes[mount["name"]]))

        env = {}
        for source in container["envFrom"]:
            if "configMapRef" in source:
                env |= MANIFESTS["ConfigMap", source["configMapRef"]["name"]]["data"]
            else:
                env |= secrets[source["secretRef"]["name"]]
        env |= {variable["name"]: self._value(variable["valueFrom"]) for variable in container["env"]}
        self.env = {name: self._replace(value) for name, value in env.items()}
        self.arguments = [re.sub(r"\$\((\w+)\)", lambda it: env[it[1]], self._replace(it)) for it in container["args"]]
        self.probes = [probe for name, probe in container.items() if name.endswith("Probe")]

    def _mount(self, volume):
        folder = self.folder / volume["name"]
        folder.mkdir(parents=True)
        if secret := volume.get("secret"):
            files = self.secrets[secret["secretName"]]
            for item in secret.get("items", [{"key": key, "path": key} for key in files]):
                (folder / item["path"]).write_text(files[item["key"]])
        return folder

    def _value(self, source):
        if secret := source.get("secretKeyRef"):
            return self.secrets[secret["name"]][secret["key"]]
        return {"metadata.name": self.name, "status.podIP": "127.0.0.1"}[source["fieldRef"]["fieldPath"]]

    def _replace(self, text):
        return re.sub("|".join(map(re.escape, self.replacements)), lambda it: self.replacements[it[0]], str(text))

    def start(self):
        self.process = Process([REWEAVE, *self.arguments], self.folder / "log", env=self.env)
        return self.process

    def wait_until_ready(self):
        self.process.wait_until(lambda: accepts_connections(self.address), f"{self.name} to listen")
        for probe in self.probes:
            if get := probe.get("httpGet"):
                # A kubelet bears no token, and checks no certificate.
                opener = urllib.request.build_opener(
                    urllib.request.ProxyHandler({}),
                    urllib.request.HTTPSHandler(context=ssl._create_unverified_context()),
                )
                url = f"{get['scheme']}://127.0.0.1:{self._replace(get['port'])}{get['path']}"
                self.health = json.load(opener.open(url))
            else:
                socket.create_connection(("127.0.0.1", int(self._replace(probe["tcpSocket"]["port"])))).close()

    def delete(self):
        self.process.signal(signal.SIGTERM)
        assert self.process.wait(self.grace_s) == 0


def test_the_manifests_command_lines_make_a_cluster(tmp_path, s3):
    run_shell(blocks("docs/deploying.md", "sh")[0], tmp_path)
    secrets = {
        "reweave": {file.name: file.read_text() for file in (tmp_path / "secrets").iterdir()},
        "reweave-s3": s3.env,
    }
    s3.bucket("example-reweave")
    (s3.bucket("example-input") / "numbers.csv").write_text("n\n1\n2\n3\n")
    output = s3.bucket("example-output") / "total"

    coordinators, workers = MANIFESTS["StatefulSet", "reweave-coordinator"], MANIFESTS["Deployment", "reweave-worker"]
    service = MANIFESTS["Service", coordinators["spec"]["serviceName"]]
    assert service["spec"]["selector"] == coordinators["spec"]["template"]["metadata"]["labels"]
    domain = f"{service['metadata']['name']}:{service['spec']['ports'][0]['port']}"
    addresses = {f"reweave-coordinator-{number}": free_address() for number in range(coordinators["spec"]["replicas"])}
    names = {f"{name}.{domain}": address for name, address in addresses.items()}
    coordinators = [Pod(coordinators, name, address, names, secrets, tmp_path) for name, address in addresses.items()]
    workers = [Pod(workers, f"reweave-worker-{suffix}", free_address(), names, secrets, tmp_path) for suffix in "ab"]

    client = {
        "REWEAVE_COORDINATOR": ",".join(addresses.values()),
        "REWEAVE_TOKEN": secrets["reweave"]["users"].split()[1],
        "REWEAVE_TLS_CA": str(tmp_path / "secrets/tls.crt"),
        "REWEAVE_TLS_NAME": "reweave",
    }
    job = "COPY (SELECT sum(n) AS total FROM 's3://example-input/') TO 's3://example-output/total' STORED AS DELTA"

    def listed_workers():
        return {json.loads(line)["name"] for line in reweave("workers", "--json", env=client).stdout.splitlines()}

    with contextlib.ExitStack() as running:
        for pod in coordinators + workers:
            running.enter_context(pod.start())
        for pod in coordinators + workers:
            pod.wait_until_ready()
        workers[0].process.wait_until(lambda: listed_workers() == {pod.name for pod in workers}, "the workers")
        reweave("run", "-", input=job, env=client)
        refused = reweave("run", "-", input="SELECT * FROM 's3://example-reweave/state/'", env=client, check=False)
        assert refused.returncode != 0 and "allow" in refused.stderr

        for pod in coordinators:
            pod.wait_until_ready()
        [active] = [pod for pod in coordinators if pod.health["role"] == "active"]
        workers[0].delete()
        active.delete()
        reweave("run", "-", input=job, env=client)
        assert read_delta(output, version=1).to_pylist() == [{"total": 6}]

    for pod in coordinators + workers:
        log = [json.loads(line) for line in pod.process.output().splitlines()]
        assert log and all({"timestamp", "level"} <= entry.keys() for entry in log)


@pytest.mark.parametrize("command", ["coordinator", "worker"])
def test_every_setting_of_a_server_has_an_environment_variable(command):
    entries = re.split(r"^ +(?:-\w, )?--(?=[\w-]+(?: <|  |$))", reweave(command, "-h").stdout, flags=re.MULTILINE)[1:]
    settings = {entry.split()[0]: entry for entry in entries}
    assert len(settings) > 15
    for flag in settings.keys() - {"help"}:
        assert f"REWEAVE_{flag.upper().replace('-', '_')}" in settings[flag]
