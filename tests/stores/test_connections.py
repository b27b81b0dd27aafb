"""Requests to a store reuse their connections."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

from faults.own_network import in_own_network
from harness.command_line import both
from harness.site import Site


def test_a_copy_of_many_files_commits_to_a_store_that_is_not_on_loopback(tmp_path):
    """Linux reuses ports at once only on loopback. This network has a tenth of the usual 28,232 ports."""

    def commit(folder, host):
        subprocess.run(["ip", "address", "add", "10.9.9.9/32", "dev", "lo"], check=True)
        assert os.readlink("/proc/thread-self/ns/net") != os.readlink("/proc/self/ns/net")
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(
            "32768 35591"
        )  # This is the private network's own setting.
        with Site(folder) as cluster:
            cluster.s3("bucket", host="0.0.0.0")
            cluster.env["AWS_ENDPOINT_URL"] = cluster.store.endpoint.replace("0.0.0.0", "127.0.0.1")
            cluster.coordinator(
                address="127.0.0.1:7420",
                state="s3://bucket/state",
                env={"AWS_ENDPOINT_URL": cluster.store.endpoint.replace("0.0.0.0", host)},
            )
            cluster.workers(1, "--slots", 2, "--memory", "2GiB")
            client = cluster.submit(
                "many",
                (
                    "COPY (SELECT value AS p, 1 AS n FROM range(12000)) TO 's3://bucket/t' "
                    "STORED AS DELTA PARTITIONED BY (p)"
                ),
            )
            with suppress(subprocess.TimeoutExpired):
                client.wait(80)
            assert client.poll() == 0, f"{host}: {(folder / 'many.log').read_text()[-600:]}"

    for folder, is_remote in both(tmp_path):
        in_own_network(lambda: commit(folder, "10.9.9.9" if is_remote else "127.0.0.1"))
