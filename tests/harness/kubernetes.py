"""A real Kubernetes control plane on loopback. It has no nodes, so a test does a kubelet's part."""

import contextlib
import json
import subprocess

from .processes import Process, environment, free_address
from .servers import installed


class ControlPlane:
    def __init__(self, folder):
        self.folder, self.address = folder, free_address()
        self.certificate, self.settings = folder / "api.crt", folder / "kubeconfig"

    def kubectl(self, *arguments, input=None, check=True):
        command = [installed("kubectl"), f"--kubeconfig={self.settings}", f"--cache-dir={self.folder}", *arguments]
        done = subprocess.run(command, input=input, env=environment(), capture_output=True, text=True)
        assert not check or done.returncode == 0, done.stderr
        return done.stdout

    def get(self, *what):
        return json.loads(self.kubectl("get", *what, "--output=json"))

    def mark_running(self, pod):
        binding = {"apiVersion": "v1", "kind": "Binding", "metadata": {"name": pod}, "target": {"name": "node"}}
        self.kubectl("create", "--filename=-", input=json.dumps(binding))
        status = {"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}
        self.kubectl("patch", "pod", pod, "--subresource=status", "--type=merge", "--patch", json.dumps(status))


@contextlib.contextmanager
def control_plane(folder):
    etcd, server, manager = map(installed, ["etcd", "kube-apiserver", "kube-controller-manager"])
    folder.mkdir()
    plane, store, peers = ControlPlane(folder), f"http://{free_address()}", f"http://{free_address()}"
    request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=api -keyout api.key -out api.crt"
    command = ["openssl", *request.split(), "-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run(command, cwd=folder, check=True, capture_output=True)
    (folder / "tokens").write_text("secret,admin,1,system:masters\n")
    cluster = {"server": f"https://{plane.address}", "certificate-authority": str(plane.certificate)}
    settings = {
        "clusters": [{"name": "test", "cluster": cluster}],
        "users": [{"name": "test", "user": {"token": "secret"}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
        "current-context": "test",
    }
    plane.settings.write_text(json.dumps(settings))
    etcd_flags = f"""--data-dir=etcd --listen-client-urls={store} --advertise-client-urls={store}
        --listen-peer-urls={peers} --initial-advertise-peer-urls={peers} --initial-cluster=default={peers}"""
    server_flags = f"""--etcd-servers={store} --bind-address=127.0.0.1 --advertise-address=127.0.0.1
        --secure-port={plane.address.split(":")[1]} --tls-cert-file=api.crt --tls-private-key-file=api.key
        --endpoint-reconciler-type=none --service-cluster-ip-range=10.0.0.0/24 --token-auth-file=tokens
        --authorization-mode=RBAC --service-account-issuer=test --service-account-key-file=api.crt
        --service-account-signing-key-file=api.key"""
    manager_flags = f"""--kubeconfig={plane.settings} --secure-port=0 --leader-elect=false
        --controllers=deployment,replicaset,statefulset"""
    with contextlib.ExitStack() as running:
        running.enter_context(Process([etcd, *etcd_flags.split()], folder / "etcd.log", cwd=folder))
        api = running.enter_context(Process([server, *server_flags.split()], folder / "api.log", cwd=folder))
        api.wait_until(lambda: plane.kubectl("get", "--raw=/readyz", check=False) == "ok", "Kubernetes to be ready")
        running.enter_context(Process([manager, *manager_flags.split()], folder / "manager.log", cwd=folder))
        yield plane
