"""The manifests on a real Kubernetes control plane, whose pods are run here as processes."""

import contextlib
import json
import re
import sys

from harness import ROOT, Events, Job, Process, free_address, reweave, wait_for
from harness.documents import blocks, run_shell
from harness.kubernetes import control_plane
from test_deploy import Pod

ENDLESS = "SELECT sum(value % 7) FROM generate_series(1, 1000000000000000)"


class Kubelet:
    """Runs the pods of coordinators and workers that the control plane has, and ends those that it deletes."""

    def __init__(self, plane, secrets, folder, running):
        self.plane, self.secrets, self.folder, self.running = plane, secrets, folder, running
        self.addresses = {f"reweave-coordinator-{number}": free_address() for number in range(2)}
        self.names = {f"{name}.reweave-coordinator:7420": address for name, address in self.addresses.items()}
        self.pods = {}

    def workers(self):
        """Takes one step, and returns the workers' pods."""
        for found in self.plane.get("pods", "--selector=app!=reweave-scaler")["items"]:
            name = found["metadata"]["name"]
            if "deletionTimestamp" in found["metadata"]:
                self.pods.pop(name).delete()
                self.plane.kubectl("delete", "pod", name, "--force")
            elif name not in self.pods:
                address = self.addresses.get(name) or free_address()
                pod = Pod({"spec": {"template": found}}, name, address, self.names, self.secrets, self.folder)
                self.running.enter_context(pod.start())
                pod.wait_until_ready()
                self.plane.mark_running(name)
                self.pods[name] = pod
        return self.pods.keys() - self.addresses.keys()


def start_scaler(plane, kubelet, folder):
    """With its manifest's arguments, and with only the rights that its role gives."""
    [container] = plane.get("deployment", "reweave-scaler")["spec"]["template"]["spec"]["containers"]
    (account := folder / "account").mkdir()
    (account / "token").write_text(plane.kubectl("create", "token", "reweave-scaler"))
    (account / "ca.crt").write_text(plane.certificate.read_text())
    (account / "namespace").write_text("default")
    env = plane.get("configmap", "reweave")["data"] | {"REWEAVE_COORDINATOR": ",".join(kubelet.addresses.values())}
    env["KUBERNETES_SERVICE_HOST"], env["KUBERNETES_SERVICE_PORT"] = plane.address.split(":")
    arguments = [it.replace("/scaler/", f"{ROOT}/deploy/") for it in container["args"]]
    arguments = [it.replace("=/secrets", f"={folder}/secrets") for it in arguments]
    return Process([sys.executable, *arguments, f"--account={account}", "--linger=0"], folder / "scaler.log", env=env)


def test_the_fleet_follows_the_work_to_zero_and_back_and_loses_its_idle_workers_first(tmp_path, s3):
    run_shell(blocks("docs/deploying.md", "sh")[0], tmp_path)
    secrets = {"reweave": {it.name: it.read_text() for it in (tmp_path / "secrets").iterdir()}, "reweave-s3": s3.env}
    s3.bucket("example-reweave")
    with control_plane(tmp_path / "kubernetes") as plane, contextlib.ExitStack() as running:
        kubelet = Kubelet(plane, secrets, tmp_path, running)
        env = {
            "REWEAVE_COORDINATOR": ",".join(kubelet.addresses.values()),
            "REWEAVE_TOKEN": secrets["reweave"]["users"].split()[1],
            "REWEAVE_TLS_CA": str(tmp_path / "secrets/tls.crt"),
            "REWEAVE_TLS_NAME": "reweave",
        }

        def events():
            return Events.parse(reweave("events", "endless", env=env, check=False).stdout)

        manifests = [f"--filename={ROOT}/deploy/kubernetes", f"--filename={ROOT}/deploy/autoscaling.yaml"]
        plane.kubectl("apply", *manifests)
        plane.kubectl("scale", "deployment", "reweave-worker", "--replicas=4")
        plane.kubectl("apply", *manifests)
        assert plane.get("deployment", "reweave-worker")["spec"]["replicas"] == 4
        wait_for(lambda: len(kubelet.workers()) == 4 and len(kubelet.pods) == 6, "the pods")
        wait_for(lambda: len(reweave("workers", "--json", env=env).stdout.splitlines()) == 4, "the workers to join")

        running.enter_context(Job(tmp_path, ENDLESS, id="endless", env=env).client)
        [started] = wait_for(lambda: events().of("task_started"), "the one task to start")
        scaler = running.enter_context(start_scaler(plane, kubelet, tmp_path))
        scaler.wait_until(lambda: len(kubelet.workers()) == 1, "the idle workers to go")
        assert kubelet.workers() == {started["worker"]} and len(events().of("task_started")) == 1
        assert json.loads(reweave("status", "endless", "--json", env=env).stdout)["lost_workers"] == []

        reweave("cancel", "endless", env=env)
        scaler.wait_until(lambda: not kubelet.workers(), "the last worker to go")
        running.enter_context((job := Job(tmp_path, "SELECT 1 AS one", env=env)).client)
        scaler.wait_until(kubelet.workers, "a worker for the next job")
        assert job.wait().rows.to_pylist() == [{"one": 1}]
        assert re.findall(r"scaled from \d+ to (\d+)", scaler.output())[:3] == ["1", "0", "1"]
