"""A local cluster with a continuous backup, its standby, and an S3 store in another region."""

import contextlib
import json
import os
import queue
import socket
import subprocess
import threading
import time
from pathlib import Path

from metalog import Client

from kit.case import BIN, free_port, given, needs, run, scratch, spawn, until
from kit.hosts import Local, nodes_of

SMALL = ["--set=storage.segment=1MiB", "--set=sequencer.file=1MiB", "--engines=1", "--cores=2"]


def address_of(site):
    return next(n for n in nodes_of(site.file) if n["role"] == "engine")["address"]


def client_of(site, **options):
    return Client([address_of(site)], **options)


def newest_backed_up(place):
    status, said = run(BIN, "restore", place, "--check")
    return int(said.split("through record ")[1].split(",")[0]) if status == 0 else -1


def await_backup(place, seq=0):
    given(until(lambda: newest_backed_up(place) >= seq, 40, 0.3), f"the backup didn't reach {seq}")


def backed_up_site(folder, place, *flags):
    site = Local(folder, *SMALL, "--shards=2", f"--set=backup.url={place}", *flags)
    await_backup(place)
    return site


class Standby(Local):
    def __init__(self, folder, place, *flags, may_be_refused=False):
        super().__init__(folder, start=False)
        self.place = place
        words = ["standby", place, "--dir", folder, *SMALL, f"--set=backup.url={place}", *flags]
        self.process = spawn(BIN, *words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        is_up = until(lambda: self.is_ready() or (may_be_refused and self.process.poll()), 40, 0.3)
        given(is_up, "the standby didn't catch up")

    def is_ready(self):
        return self.run("promote", self.place, "--check")[0] == 0

    def promote(self, *flags):
        """Starts the site, and returns what the command said."""
        said = self.must("promote", self.place, "--timeout=40", *flags)
        given(self.process.wait(40) == 0, "the standby failed")
        self.must("up")
        return said


class FarStore:
    """The project's SeaweedFS on loopback, with static keys, behind a proxy that delays each way."""

    def __init__(self, delay_s):
        weed = os.path.abspath(".tools/seaweedfs/bin/weed")
        needs(os.access(weed, os.X_OK), "SeaweedFS in .tools")
        folder, self._delay_s = scratch(), delay_s
        keys = [{"accessKey": "test-access-key", "secretKey": "test-secret-key"}]
        identity = {"name": "test", "credentials": keys, "actions": ["Admin", "Read", "Write", "List"]}
        Path(folder, "s3.json").write_text(json.dumps({"identities": [identity]}))
        parts = ("s3", "master", "volume", "filer")
        ports = {f"{part}.port{kind}": free_port() for part in parts for kind in ("", ".grpc")}
        self._port, listener = ports["s3.port"], socket.create_server(("127.0.0.1", 0))
        for name in [it for it in os.environ if it.startswith("AWS_") or "proxy" in it.lower()]:
            del os.environ[name]
        os.environ.update(
            AWS_ACCESS_KEY_ID="test-access-key",
            AWS_SECRET_ACCESS_KEY="test-secret-key",
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{listener.getsockname()[1]}",
            AWS_REGION="us-east-1",
            AWS_EC2_METADATA_DISABLED="true",
        )
        flags = [
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-s3",
            "-s3.port.iceberg=0",
        ]
        flags += ["-dir=/tmp", "-s3.config=/tmp/s3.json", "-master.volumeSizeLimitMB=100", "-volume.max=100"]
        flags += [f"-{name}={port}" for name, port in ports.items()]
        # It names sockets in /tmp after its ports, so it gets its own folder there.
        private = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            'mount --bind "$0" /tmp && TMPDIR=/tmp exec "$@"',
            folder,
        ]
        spawn(*private, weed, "server", *flags, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for path in ("log", "log/first", "log/second"):
            given(until(lambda path=path: self._put(path), 60, 0.5), "the store didn't start")
        self.place = "s3://log/backup"
        threading.Thread(target=self._accept, args=[listener], daemon=True).start()

    def _put(self, path):
        signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "test-access-key:test-secret-key"]
        body = ["--data-binary", "x"] if "/" in path else []
        unsigned = ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        return (
            run(
                "curl",
                "-fsS",
                *signing,
                *unsigned,
                *body,
                "-X",
                "PUT",
                f"http://127.0.0.1:{self._port}/{path}",
            )[0]
            == 0
        )

    def _accept(self, listener):
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", self._port))
            for source, sink in ((near, far), (far, near)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.SimpleQueue()
                threading.Thread(target=self._take, args=(source, line), daemon=True).start()
                threading.Thread(target=self._give, args=(line, sink), daemon=True).start()

    def _take(self, source, line):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                line.put((time.monotonic() + self._delay_s, data))
        line.put((0, b""))

    def _give(self, line, sink):
        with contextlib.suppress(OSError):
            while (item := line.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_WR)
