"""The machines of one cluster, and what can be done to them. Nothing here knows a promise.

Each machine is a network namespace with a disk in memory. This process is the router between them, and the host of the
store and the clients. It must run under `ISOLATE`, so that nothing it makes outlives it. To audit real machines, write
another class with the public members of `Namespaces`.
"""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

ISOLATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
KEYS = {"AWS_ACCESS_KEY_ID": "audit", "AWS_SECRET_ACCESS_KEY": "audit", "AWS_REGION": "us-east-1"}
FLAKY = ["--throttle=0.01", "--fail=0.01", "--fail-after-write=0.02", "--cut=0.01", "--hang-after-write=0.0005"]
FIREWALL = """
table ip audit {
    counter dropped {}
    set cuts { type ipv4_addr . ipv4_addr; }
    chain in { type filter hook prerouting priority 0; ip saddr . ip daddr @cuts counter name dropped drop; }
    chain out { type filter hook postrouting priority 0; ip saddr . ip daddr @cuts counter name dropped drop; }
}
"""


def shell(script, stdin=None):
    return subprocess.run(["sh", "-ec", script], input=stdin, text=True, check=True, stdout=subprocess.PIPE).stdout


class Namespaces:
    coordinators = ("c1", "c2")
    workers = ("w1", "w2", "w3", "w4", "w5")

    def __init__(self, reweave, s3, logs, inputs, flaky_store, slots):
        self.reweave, self.logs, self.slots = reweave, logs, slots
        self.root = Path("/run/audit")
        self.processes = {}
        self.nodes = self.coordinators + self.workers
        self.ip = {node: f"10.9.0.{i}" for i, node in enumerate(("client", "store", *self.nodes), 1)}
        self.addresses = ",".join(f"{self.ip[node]}:7420" for node in self.coordinators)
        self._build()
        shutil.copytree(inputs, self.root / "store/input")

        # The delay makes small jobs last long enough to be hit. The reader has a server of its own, without faults.
        store = [s3, "--root", self.root / "store", "--listen"]
        self._spawn("store", [*store, f"{self.ip['store']}:9000", "--delay-ms=25", *(FLAKY if flaky_store else [])])
        self._spawn("reader", [*store, "127.0.0.1:9001"])
        self.reader_options = {**KEYS, "AWS_ENDPOINT_URL": "http://127.0.0.1:9001", "AWS_ALLOW_HTTP": "true"}
        time.sleep(1)
        for node in self.nodes:
            self.start(node)

    def _build(self):
        client, store = self.ip["client"], self.ip["store"]
        shell(f"""
            mount -t tmpfs audit /run; mkdir -p {self.root}/store/state {self.root}/store/output
            ip link set lo up; ip address add {client} dev lo; ip address add {store} dev lo
            echo 1 > /proc/sys/net/ipv4/ip_forward""")
        for node in self.nodes:
            shell(f"""
                ip netns add {node}; ip link add {node} type veth peer name eth0 netns {node}
                ip link set {node} up; ip route add {self.ip[node]} dev {node} src {client}
                ip -n {node} link set lo up; ip -n {node} link set eth0 up
                ip -n {node} address add {self.ip[node]} dev eth0
                ip -n {node} route add default via {client} dev eth0 onlink
                mkdir {self.root}/{node}; mount -t tmpfs -o size=512m disk {self.root}/{node}""")
        shell("nft -f -", FIREWALL)

    def _spawn(self, name, command):
        environment = {**os.environ, **KEYS, "TOKIO_WORKER_THREADS": "2", "REWEAVE_LOG": "info"}
        with open(self.logs / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def _files(self, node):
        return [path for path in (self.root / node).rglob("*") if path.is_file()]

    def client(self, *arguments):
        """The command line of a client of this cluster."""
        return [self.reweave, *arguments, "--coordinator", self.addresses]

    def start(self, node):
        if node in self.coordinators:
            role = ["coordinator", "--state=s3://state/cluster", f"--expected-workers={len(self.workers)}"]
        else:
            role = ["worker", f"--coordinator={self.addresses}", f"--name={node}", f"--dir={self.root / node}"]
            role += [f"--slots={self.slots}", "--memory=1GiB"]
        common = [f"--listen={self.ip[node]}:7420", "--insecure", f"--s3-endpoint=http://{self.ip['store']}:9000"]
        self._spawn(node, ["nsenter", f"--net=/run/netns/{node}", self.reweave, *role, *common])

    def alive(self, node):
        return self.processes[node].poll() is None

    def active(self):
        """The coordinator that answers clients, if any does."""
        for node in self.coordinators:
            command = [self.reweave, "workers", f"--coordinator={self.ip[node]}:7420", "--patience=300ms"]
            if subprocess.run(command, capture_output=True, check=False).returncode == 0:
                return node
        return None

    def kill(self, node):
        self.processes[node].kill()
        self.processes[node].wait()

    def terminate(self, node):
        self.processes[node].terminate()

    def pause(self, node):
        self.processes[node].send_signal(signal.SIGSTOP)

    def resume(self, node):
        self.processes[node].send_signal(signal.SIGCONT)

    def cut(self, pairs):
        """Silently drops all that the first of each pair sends to the second."""
        elements = ", ".join(f"{self.ip[a]} . {self.ip[b]}" for a, b in pairs)
        shell("nft -f -", f"add element ip audit cuts {{ {elements} }}")

    def heal(self):
        """Ends all cuts, and returns how many packets they dropped."""
        shell("nft flush set ip audit cuts")
        return json.loads(shell("nft -j reset counter ip audit dropped"))["nftables"][-1]["counter"]["packets"]

    def save_disk(self, node):
        # Files come and go during the copy, as they would under a snapshot.
        subprocess.run(
            f"rm -rf {node}.old; cp -a {node} {node}.old 2>/dev/null", shell=True, cwd=self.root, check=False
        )

    def wipe_disk(self, node):
        shell(f"find {self.root / node} -mindepth 1 -delete")

    def restore_disk(self, node):
        self.wipe_disk(node)
        shell(f"cp -a {self.root / node}.old/. {self.root / node}")

    def damage_disk(self, node, random):
        """Deletes, shortens or garbles each file that has data, and returns how many there were."""
        damaged = 0
        for path in self._files(node):
            try:
                if size := path.stat().st_size:
                    with open(path, "r+b") as file:
                        match random.choice(["delete", "shorten", "garble", "garble"]):
                            case "delete":
                                path.unlink()
                            case "shorten":
                                file.truncate(size // 2)
                            case "garble":
                                for offset in range(random.randrange(size), size, 997):
                                    file.seek(offset)
                                    file.write(random.randbytes(1))
                    damaged += 1
            except FileNotFoundError:
                continue
        return damaged

    def fill_disk(self, node):
        free = shutil.disk_usage(self.root / node).free
        subprocess.run(["fallocate", f"--length={free - (1 << 20)}", self.root / node / "filler"], check=True)
        subprocess.run(f"cat /dev/zero >> {self.root / node}/filler 2>/dev/null", shell=True, check=False)

    def free_disk(self, node):
        (self.root / node / "filler").unlink()
