"""An S3 server for one test. A bucket is a folder under `root`, so a test can fill and inspect it as files."""

import http.client
import json
from collections import Counter
from pathlib import Path
from urllib.parse import urlencode

from .processes import PROGRAMS, Process, accepts_connections, free_address


class S3:
    def __init__(self, root, host="127.0.0.1", arguments=()):
        self.root = Path(root)
        self.address = free_address(host)
        self.endpoint = f"http://{self.address}"
        self.env = {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_REGION": "us-east-1",
            "AWS_ALLOW_HTTP": "true",
        }
        self._command = [PROGRAMS / "test-s3", "--listen", self.address, "--root", self.root, *arguments]

    def __enter__(self):
        self.root.mkdir(parents=True, exist_ok=True)
        self.process = Process(self._command, self.root.with_name(f"{self.root.name}.log"))
        self.process.wait_until(lambda: accepts_connections(self.address), "the S3 server to listen")
        return self

    def __exit__(self, *_):
        self.process.kill()

    def bucket(self, name):
        """Makes the bucket if need be, and returns its folder."""
        (self.root / name).mkdir(exist_ok=True)
        return self.root / name

    def misbehave(self, **faults):
        """Replaces the faults, such as `throttle=0.2, only="_delta_log"`. They are listed by `test-s3 --help`."""
        self._control("POST", urlencode({name.replace("_", "-"): value for name, value in faults.items()}))

    def fired(self):
        """How often each fault has struck."""
        return {name.replace("-", "_"): count for name, count in self._control("GET").items()}

    def requests(self):
        """How many `downloads`, `listings` and `heads` have been asked for."""
        return Counter(self._control("GET", path="_requests"))

    def _control(self, method, query="", path="_faults"):
        connection = http.client.HTTPConnection(self.address)
        try:
            connection.request(method, f"/{path}?{query}")
            return json.load(connection.getresponse())
        finally:
            connection.close()
