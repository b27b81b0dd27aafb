"""The machines of one cluster, and what can be done to them. Nothing here knows a promise.

The processes, the network and the disks are those of the fault tests. Each node and the store have a host of their own,
and the clients share this process's. It must run under `ISOLATE`, so that nothing it makes outlives it.
"""

import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from workload import KEYS

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
from faults import Network, disks
from harness import Cluster, Process, free_address

__all__ = ["ENVIRONMENT", "ISOLATE", "Machines", "Process", "free_address"]

ISOLATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
ENVIRONMENT = {**KEYS, "TOKIO_WORKER_THREADS": "2"}
FLAKY = ["--throttle=0.01", "--fail=0.01", "--fail-after-write=0.02", "--cut=0.01", "--hang-after-write=0.0005"]
ROOT = Path("/run/audit")


class Machines:
    coordinators = ("c1", "c2")
    workers = ("w1", "w2", "w3", "w4", "w5")
    nodes = coordinators + workers

    def __init__(self, reweave, s3, logs, inputs, flaky_store, slots):
        self.reweave, self._cuts = reweave, []
        self._network = Network().__enter__()
        disks.mount(ROOT.parent, "50%")
        for bucket in ("state", "output"):
            (ROOT / "store" / bucket).mkdir(parents=True)
        shutil.copytree(inputs, ROOT / "store/input")

        # The delay makes small jobs last long enough to be hit. The reader has a server of its own, without faults.
        (store_address, on_its_host), store = self._network.place("store"), [s3, "--root", ROOT / "store", "--listen"]
        faults = ["--delay-ms=25", *(FLAKY if flaky_store else [])]
        Process([*on_its_host, *store, store_address, *faults], logs / "store.log", ENVIRONMENT)
        Process([*store, "127.0.0.1:9001"], logs / "reader.log", ENVIRONMENT)
        self.reader_options = {**KEYS, "AWS_ENDPOINT_URL": "http://127.0.0.1:9001", "AWS_ALLOW_HTTP": "true"}

        endpoint = f"--s3-endpoint=http://{store_address}"
        self._cluster = Cluster(
            logs,
            program=reweave,
            coordinators=len(self.coordinators),
            slots=slots,
            state="s3://state/cluster",
            env=ENVIRONMENT | {"REWEAVE_LOG": "info"},
            coordinator_arguments=[f"--expected-workers={len(self.workers)}", endpoint],
            worker_arguments=[endpoint],
            network=self._network,
        )
        workers = [self._cluster.add_worker(start=False) for _ in self.workers]
        self._nodes = {node.name: node for node in [*self._cluster.coordinators, *workers]}
        for worker in workers:
            disks.mount(worker.folder, "512m")
        time.sleep(1)
        for node in self.nodes:
            self.start(node)

    def client(self, *arguments):
        """The command line of a client of this cluster."""
        return [self.reweave, *arguments, "--coordinator", self._cluster.address]

    def start(self, node):
        self._nodes[node].start()

    def alive(self, node):
        return self._nodes[node].running

    def active(self):
        """The coordinator that answers clients, if any does."""
        for node in self._cluster.coordinators:
            command = [self.reweave, "workers", f"--coordinator={node.address}", "--patience=300ms"]
            if subprocess.run(command, capture_output=True, check=False).returncode == 0:
                return node.name
        return None

    def kill(self, node):
        self._nodes[node].process.kill()

    def terminate(self, node):
        self._nodes[node].process.signal(signal.SIGTERM)

    def pause(self, node):
        self._nodes[node].process.pause()

    def resume(self, node):
        self._nodes[node].process.resume()

    def cut(self, pairs):
        """Silently drops all that the first of each pair sends to the second. Either may be `store` or `client`."""
        self._cuts.append(self._network.cut_pairs(pairs))

    def heal(self):
        """Ends all cuts, and returns how many packets they dropped."""
        cuts, self._cuts = self._cuts, []
        for cut in cuts:
            cut.heal()
        return sum(cut.dropped() for cut in cuts)

    def save_disk(self, node):
        disks.save(self._nodes[node].folder, ROOT / f"{node}.old")

    def wipe_disk(self, node):
        disks.wipe(self._nodes[node].folder)

    def restore_disk(self, node):
        disks.restore(self._nodes[node].folder, ROOT / f"{node}.old")

    def damage_disk(self, node, random):
        return disks.damage_every_file(self._nodes[node].folder, random)

    def fill_disk(self, node):
        disks.fill(self._nodes[node].folder)

    def free_disk(self, node):
        disks.free(self._nodes[node].folder)
