"""An export that has committed is published, whatever becomes of its staged upload."""

import contextlib
import re
import select
import socket
import socketserver
import threading
import time

from harness import Cluster, wait_for
from harness.open_bugs import open_bug
from harness.servers import s3_env, seaweedfs, send


class HeldCompletion(socketserver.ThreadingTCPServer):
    """A proxy that passes on all but the request which would complete an upload to f.csv."""

    daemon_threads = True

    def __init__(self, upstream):
        super().__init__(("127.0.0.1", 0), None)
        self.upstream, self.has_come = upstream.split(":"), threading.Event()
        self.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, near, _):
        with socket.create_connection(self.upstream) as far, contextlib.suppress(OSError):
            while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 20):
                if data.startswith(b"POST /data/f.csv?uploadId"):
                    self.has_come.set()
                    return time.sleep(30)
                (far if source is near else near).sendall(data)


@open_bug("hang", shows="exit code 75")
def test_an_export_is_published_although_its_unfinished_upload_was_ended(tmp_path):
    """The guide advises a lifecycle rule that does so. A store may also drop an upload whose completion breaks off."""
    export = "COPY (SELECT value, repeat('x', 100) AS s FROM range(200000)) TO 's3://data/{}.csv' STORED AS CSV"
    (folder := tmp_path / "weed").mkdir()
    with seaweedfs(folder) as store, Cluster(tmp_path, workers=1, env=s3_env(f"http://{store.address}")) as cluster:
        wait_for(lambda: send(store.address, "PUT", "/data/ready", b"x" * 4096)[0] == 200, "a volume")
        with HeldCompletion(store.address) as proxy:
            cluster.coordinator.process.kill()
            cluster.coordinator.start(s3_env(f"http://{proxy.address}"))
            job = cluster.submit(export.format("f"))
            assert proxy.has_come.wait(60)
            cluster.coordinator.process.kill()
        for upload in re.findall(r"<UploadId>(.*?)<", send(store.address, "GET", "/data?uploads")[2].decode()):
            send(store.address, "DELETE", f"/data/f.csv?uploadId={upload}")
        assert b"draft-" in send(store.address, "GET", "/data?list-type=2")[2]
        cluster.coordinator.start()
        job.wait(0, 60)
        assert send(store.address, "GET", "/data/f.csv")[2].count(b"\n") == 200001
