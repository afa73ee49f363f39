"""Real S3 servers on loopback, and a proxy that disturbs one."""

import atexit
import contextlib
import http.client
import http.server
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import threading
import xml.etree.ElementTree as ElementTree
from pathlib import Path

from harness import TIMEOUT_SECONDS, wait_until

INSTALLED_DIRECTORY = Path(__file__).parents[2] / "build/minio/bin"
BUCKET = "ledger"
REGION = "us-east-1"


def find_minio():
    if program := shutil.which("minio", path=f"{INSTALLED_DIRECTORY}:{os.environ['PATH']}"):
        return program
    raise AssertionError("minio is missing: install micromamba, and run scripts/install-dependencies.sh test")


class MinioServer:
    """A server with one bucket. With `certificate_directory`, it serves HTTPS."""

    def __init__(self, directory, certificate_directory=None):
        self.directory = directory
        self.name = directory.name
        self.access_key_id = secrets.token_hex(8)
        self.secret_access_key = secrets.token_hex(16) + "/+"
        self.certificate_directory = certificate_directory or directory / "certificates"
        # The socket does not listen. It keeps other tests from taking the port while the server is stopped.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        self.port = self._reservation.getsockname()[1]
        self.endpoint = f"{'https' if certificate_directory else 'http'}://127.0.0.1:{self.port}"
        self.start_empty()

    def start_empty(self):
        shutil.rmtree(self.directory / "data", ignore_errors=True)
        (self.directory / "data").mkdir(parents=True)
        self.start()
        wait_until(f"{self.name} has a bucket", lambda: self._run_curl("PUT", "").returncode == 0)

    def start(self):
        environment = {"HOME": str(self.directory), "MINIO_ROOT_USER": self.access_key_id,
                       "MINIO_ROOT_PASSWORD": self.secret_access_key, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off",
                       "MINIO_CALLHOME_ENABLE": "off", "GOMAXPROCS": "4", "PATH": os.environ["PATH"]}
        with open(self.directory / "log", "a") as log:
            self.process = subprocess.Popen(
                [find_minio(), "server", self.directory / "data", "--address", f"127.0.0.1:{self.port}", "--certs-dir",
                 self.certificate_directory], env=environment, stdout=log, stderr=log)
        atexit.register(self.process.kill)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def close(self):
        self.kill()
        self._reservation.close()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def _run_curl(self, method, target, body=None):
        arguments = ["curl", "--disable", "--silent", "--fail-with-body", "--noproxy", "*", "--request", method,
                     "--aws-sigv4", f"aws:amz:{REGION}:s3", "--user", f"{self.access_key_id}:{self.secret_access_key}",
                     "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", f"{self.endpoint}/{BUCKET}{target}"]
        if self.endpoint.startswith("https"):
            arguments += ["--cacert", self.certificate_directory / "public.crt"]
        if body is not None:
            arguments += ["--data-binary", "@-", "--header", "Content-Type: application/octet-stream"]
        return subprocess.run(arguments, input=body, capture_output=True, timeout=TIMEOUT_SECONDS)

    def has_bucket(self):
        return self._run_curl("GET", "?list-type=2&max-keys=1").returncode == 0

    def send_request(self, method, target, body=None):
        result = self._run_curl(method, target, body)
        assert result.returncode == 0, (method, target, result.returncode, result.stdout)
        return result.stdout

    def list_keys(self, prefix, count_max=1000):
        listing = self.send_request("GET", f"?list-type=2&max-keys={count_max}&prefix={prefix.replace('/', '%2F')}")
        return [key.text for key in ElementTree.fromstring(listing).findall("{*}Contents/{*}Key")]

    def find_key(self, prefix):
        """Returns the first key with `prefix`."""
        return next(iter(self.list_keys(prefix, 1)), None)

    def read_object(self, key):
        return self.send_request("GET", "/" + key)

    def write_object(self, key, content):
        self.send_request("PUT", "/" + key, content)


class ThrottlingProxy:
    """Forwards requests to `server`, and answers SlowDown to those whose ordinal `is_throttled` selects.

    `intercept_request` gets the handler of each other request. It may wait, edit the headers, or return a response.
    """

    def __init__(self, server):
        self.is_throttled = lambda request_index: False
        self.intercept_request = lambda request: None
        self.request_count = 0
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def fetch_response(self, body):
                connection = http.client.HTTPConnection("127.0.0.1", server.port, timeout=TIMEOUT_SECONDS)
                with contextlib.closing(connection):
                    connection.request(self.command, self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    return response.status, response.read()

            def forward_request(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                proxy.request_count += 1
                if proxy.is_throttled(proxy.request_count):
                    status, content = 503, b"<Error><Code>SlowDown</Code></Error>"
                else:
                    status, content = proxy.intercept_request(self) or self.fetch_response(body)
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(content)

            do_GET = do_HEAD = do_PUT = forward_request

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, request, client_address):
                if not isinstance(sys.exc_info()[1], ConnectionError):
                    super().handle_error(request, client_address)

        self._server = Server(("127.0.0.1", 0), Handler)
        self.endpoint = f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def close(self):
        self._server.shutdown()
        self._server.server_close()


def write_stores_file(path, servers, **overrides):
    """Lists `servers`, each in its own failure domain. `overrides` replace keys of the first."""
    tables = [{"name": server.name, "endpoint": server.endpoint, "region": REGION, "bucket": BUCKET,
               "failure_domain": index, "access_key_id": server.access_key_id,
               "secret_access_key": server.secret_access_key} for index, server in enumerate(servers)]
    tables[0] |= overrides
    path.touch(mode=0o600)
    path.write_text("".join("[[store]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
                            for table in tables))
    return path


def add_stores_file(cluster, names, stores_file):
    """Takes effect at the next start of each node."""
    for name in names:
        config_file = cluster.directory / "config" / f"{name}.toml"
        config_file.write_text(f'object_stores_file = "{stores_file}"\n' + config_file.read_text())
