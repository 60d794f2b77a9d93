"""SeaweedFS on loopback behind a proxy that a case can give rules, and local clusters with a backup."""

import contextlib
import http.client
import json
import os
import re
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import quote

import metalog

from kit.case import BIN, free_port, given, needs, run, scratch, spawn, until
from kit.hosts import Local, nodes_of

WEED = ".tools/seaweedfs/bin/weed"
KEY, SECRET = "case-access-key", "case-secret-key"


def error(status, code):
    """An answer in S3's form."""
    return status, {"Content-Type": "application/xml"}, f"<Error><Code>{code}</Code></Error>".encode()


class Request:
    def __init__(self, handler, port):
        self.method, self.path, self.headers = handler.command, handler.path, handler.headers
        self.size = int(self.headers.get("Content-Length", 0))
        self._handler, self._port, self._body = handler, port, None

    def body(self):
        if self._body is None:
            self._body = self._handler.rfile.read(self.size)
        return self._body

    def forward(self):
        """The store's own answer: a status, headers and a body."""
        body = self.body()
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self._port, timeout=60)) as store:
            store.request(self.method, self.path, body or None, dict(self.headers))
            reply = store.getresponse()
            own = ("content-length", "transfer-encoding", "connection")
            return reply.status, {k: v for k, v in reply.getheaders() if k.lower() not in own}, reply.read()


class Door:
    """One way to the store. `rule` gives each request's answer, or None to close its connection. An answer
    with `Connection: close` is sent without reading the rest of the request."""

    def __init__(self, port):
        self.rule = Request.forward
        door = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def answer(self):
                request = Request(self, port)
                answer = door.rule(request)
                if answer is None:
                    self.close_connection = True
                    return
                status, headers, body = answer
                if headers.get("Connection") != "close":
                    request.body()
                self.send_response_only(status)
                for name, value in {**headers, "Content-Length": len(body)}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_PUT = do_DELETE = do_HEAD = do_POST = answer

        class Server(ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                pass

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}"


class Store(Door):
    """It has the bucket `log`. This process and its children get static keys and its loopback endpoint."""

    def __init__(self):
        needs(os.path.exists(WEED), "SeaweedFS")
        folder = scratch()
        identity = {"name": "case", "credentials": [{"accessKey": KEY, "secretKey": SECRET}]}
        identity["actions"] = ["Admin", "Read", "Write", "List"]
        Path(folder, "s3.json").write_text(json.dumps({"identities": [identity]}))
        parts = ("s3", "master", "volume", "filer")
        ports = {f"{part}.port{kind}": free_port() for part in parts for kind in ("", ".grpc")}
        self.port = ports["s3.port"]
        super().__init__(self.port)
        for name in [it for it in os.environ if it.startswith("AWS_") or "proxy" in it.lower()]:
            del os.environ[name]
        os.environ.update(
            AWS_ACCESS_KEY_ID=KEY,
            AWS_SECRET_ACCESS_KEY=SECRET,
            AWS_ENDPOINT_URL=self.url,
            AWS_EC2_METADATA_DISABLED="true",
            AWS_CONFIG_FILE=folder + "/no-config",
            AWS_SHARED_CREDENTIALS_FILE=folder + "/no-credentials",
        )
        # It keeps sockets in /tmp, so it gets one of its own.
        spawn(
            *("unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /tmp; TMPDIR=/tmp exec "$@"', folder),
            *(WEED, "server", "-dir=/tmp", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"),
            *("-master.telemetry=false", "-master.volumeSizeLimitMB=1000", "-volume.max=100"),
            *("-s3", "-s3.config=/tmp/s3.json", "-s3.port.iceberg=0"),
            *(f"-{name}={port}" for name, port in ports.items()),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        given(until(lambda: self.call("GET", "")[0] == 0, 60, 0.3), "the store doesn't listen")
        given(self.call("PUT", "log")[0] == 0, "no bucket")
        for _ in range(2):
            given(until(lambda: self.call("PUT", "log/first", "x")[0] == 0, 60), "it takes no object")

    def call(self, method, path, body=""):
        """Past the proxy."""
        words = ["curl", "-fsS", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY}:{SECRET}", "-X", method]
        words += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *(["--data-binary", body] if body else [])]
        return run(*words, f"http://127.0.0.1:{self.port}/{path}")

    def keys(self, prefix):
        return re.findall(
            "<Key>(.*?)</Key>", self.call("GET", f"log?list-type=2&prefix={quote(prefix, safe='')}")[1]
        )

    def another_door(self):
        return Door(self.port)


class Site(Local):
    """A local cluster that backs itself up to `place`."""

    def __init__(self, place, *settings, flags=(), start=True):
        words = [word for it in (f"backup.url={place}", *settings) for word in ("--set", it)] if place else []
        super().__init__(scratch() + "/site", "--shards", 4, "--engines", 1, *words, *flags, start=start)

    def client(self, **options):
        return metalog.Client([n["address"] for n in nodes_of(self.file) if n["role"] == "engine"], **options)

    def backup(self):
        return json.loads(self.run("status", "--json")[1]).get("backup") or {
            "catching_up": True,
            "problem": None,
        }

    def has_caught_up(self, seconds=30):
        """Whether the backup gets all that is acknowledged by now."""
        began = time.monotonic()

        def is_there():
            passed_ms, backup = (time.monotonic() - began) * 1000, self.backup()
            return not backup["catching_up"] and backup["lag_ms"] + 500 < passed_ms

        return until(is_there, seconds, 0.3)

    def catch_up(self):
        given(self.has_caught_up(), f"the backup didn't catch up: {self.backup()}")

    def pid(self, name):
        return int(Path(f"{self.dir}/run/{name}.pid").read_text().split()[0])

    def appends(self, seconds=3):
        return self.run("append", "probe", "x", "--timeout", seconds)[0] == 0


class Standby(Site):
    """A local standby of `place`. It is up to date when this returns."""

    def __init__(self, place, *flags):
        super().__init__(None, start=False)
        self.place, self.flags = place, flags
        self.follow()

    def follow(self):
        self.process = spawn(
            *(BIN, "standby", self.place, "--dir", self.dir, *self.flags),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        given(until(lambda: self.promote("--check")[0] == 0, 40, 0.5), f"standby: {self.promote('--check')}")

    def promote(self, *flags, **more):
        return self.run("promote", self.place, *self.flags, *flags, **more)


def files_with(folder, needle):
    found = []
    for path in Path(folder).rglob("*"):
        with contextlib.suppress(OSError):
            if path.is_file() and needle in path.read_bytes():
                found.append(str(path.relative_to(folder)))
    return found
