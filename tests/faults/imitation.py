"""A proxy that gives some requests the answer that a cloud's documents describe, and passes the others on."""

import json
import threading
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.servers import s3_env, send

# What a rule returns if it has written the answer by itself.
WRITTEN = object()


def refusal(status, code, message="", **headers):
    return status, headers, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode()


class Request(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def names(self, text):
        return text in urllib.parse.unquote(self.path)

    def puts(self, text):
        return self.command == "PUT" and self.names(text)

    def deletes(self, text):
        is_deletion = self.command == "DELETE" or self.command == "POST" and "delete" in self.query
        return is_deletion and (self.names(text) or text.encode() in self.body)

    def publishes(self):
        """Whether it makes an exported file appear, by a copy or by completing an upload."""
        completes = self.command == "POST" and "uploadId" in self.query and not self.names("draft-")
        return completes or "x-amz-copy-source" in self.headers

    def forward(self):
        return send(self.server.upstream, self.command, self.path, self.body, dict(self.headers))

    def serve(self):
        self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
        path, _, query = self.path.partition("?")
        self.key = urllib.parse.unquote(path)
        self.query = dict(urllib.parse.parse_qsl(query, keep_blank_values=True))
        self.is_answered = False
        answer = self.server.rule(self) or self.forward()
        self.is_answered = True
        if answer is not WRITTEN:
            self.write(*answer)

    def write(self, status, headers, body):
        self.send_response_only(status)
        length = headers.get("content-length", 0) if self.command == "HEAD" else len(body)
        for name, value in (headers | {"content-length": length}).items():
            if name not in ("transfer-encoding", "connection"):
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


class Imitation(ThreadingHTTPServer):
    """Passes requests on to `upstream`, unless `rule` gives a status, headers and a body for one."""

    request_queue_size = 256

    def __init__(self, upstream, rule=lambda request: None):
        super().__init__(("127.0.0.1", 0), Request)
        self.upstream, self.rule, self.address = upstream, rule, f"127.0.0.1:{self.server_port}"
        self.url = f"http://{self.address}"
        account = {"gcs_base_url": self.url, "disable_oauth": True}
        account |= {"client_email": "", "private_key": "", "private_key_id": ""}
        google = {"GOOGLE_SERVICE_ACCOUNT_KEY": json.dumps(account), "GOOGLE_SKIP_SIGNATURE": "true"}
        self.env = s3_env(self.url) | google
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        """Clients hang up when they are killed."""
