"""A container and a bucket, on servers that others wrote, which end with their `Site`."""

import base64
import urllib.parse

from .command_line import made
from .servers import AZURE_ACCOUNT, AZURE_KEY, azurite, container_with_sas, s3_env, seaweedfs, send
from .site import wait_until


class AzureContainer:
    """Microsoft's emulator with the container `data`. It ends with the cluster."""

    def __init__(self, cluster):
        self.address = cluster.enter_context(azurite(cluster.folder))
        self.sas = container_with_sas(self.address, "racwdl")

    def env(self, address=None):
        return dict(
            AZURE_STORAGE_USE_EMULATOR="true",
            AZURITE_BLOB_STORAGE_URL=f"http://{address or self.address}",
            AZURE_STORAGE_ACCOUNT_NAME=AZURE_ACCOUNT,
            AZURE_STORAGE_ACCOUNT_KEY=base64.b64encode(AZURE_KEY).decode(),
        )

    def get(self, name):
        status, _, body = send(self.address, "GET", f"/{AZURE_ACCOUNT}/data/{urllib.parse.quote(name)}?{self.sas}")
        return body if status == 200 else None

    def put(self, name, body):
        target = f"/{AZURE_ACCOUNT}/data/{urllib.parse.quote(name)}?{self.sas}"
        assert send(self.address, "PUT", target, body, {"x-ms-blob-type": "BlockBlob"})[0] == 201

    def listing(self, prefix=""):
        return send(
            self.address,
            "GET",
            f"/{AZURE_ACCOUNT}/data?restype=container&comp=list&prefix={urllib.parse.quote(prefix)}&{self.sas}",
        )[2].decode()


class SeaweedBucket:
    """An S3 server with the bucket `data`. It ends with the cluster."""

    def __init__(self, cluster):
        self.address = cluster.enter_context(seaweedfs(made(cluster.folder / "weed"))).address
        wait_until(lambda: send(self.address, "PUT", "/data/ready", b"x" * 4096)[0] == 200, "a volume")

    def env(self, address=None):
        return s3_env(f"http://{address or self.address}")

    def get(self, name):
        status, _, body = send(self.address, "GET", f"/data/{urllib.parse.quote(name)}")
        return body if status == 200 else None
