"""A SeaweedFS on loopback, as an S3 store for tests."""

import json
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

from local_cluster import METALOG, ROOT
from watching import eventually

WEED = ROOT / ".tools/seaweedfs/bin/weed"
HAS_S3 = (Path(METALOG).parents[1] / "lib/metalog/libmetalog_s3.so").exists()
ACCESS_KEY = "test-access-key"
SECRET_KEY = "test-secret-key"


def free_ports(count: int) -> list[int]:
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [one.getsockname()[1] for one in sockets]
    for one in sockets:
        one.close()
    return ports


class Seaweed:
    def __init__(self, data: Path | None = None) -> None:
        self.dir = Path(tempfile.mkdtemp(prefix="metalog-", dir=data))
        keys = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "test", "credentials": keys, "actions": ["Admin", "Read", "Write", "List"]}
        (self.dir / "s3.json").write_text(json.dumps({"identities": [identity]}))
        names = [
            f"{part}.port{kind}" for part in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")
        ]
        ports = dict(zip(names, free_ports(len(names)), strict=True))
        self.ports = list(ports.values())
        self.endpoint = f"http://127.0.0.1:{ports['s3.port']}"
        command = [
            str(WEED),
            "server",
            f"-dir={self.dir}",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
        ]
        command += [
            "-master.volumeSizeLimitMB=1000",
            "-volume.max=100",
            "-s3",
            f"-s3.config={self.dir}/s3.json",
        ]
        command += ["-s3.port.iceberg=0", *(f"-{name}={port}" for name, port in ports.items())]
        with (self.dir / "log").open("w") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment())

    def environment(self) -> dict[str, str]:
        """With these keys and this endpoint, no client looks for others."""
        kept = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("AWS_") and "proxy" not in name.lower()
        }
        return kept | {
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_EC2_METADATA_DISABLED": "true",
            # Clang 14's leak check guesses wrongly where a plugin's thread-local data lies, and crashes.
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":intercept_tls_get_addr=0",
        }

    def call(self, method: str, path: str, body: str = "") -> subprocess.CompletedProcess[bytes]:
        command = [
            "curl",
            "-fsS",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "-u",
            f"{ACCESS_KEY}:{SECRET_KEY}",
            "-X",
            method,
        ]
        command += [
            "-H",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            *(["--data-binary", body] if body else []),
        ]
        return subprocess.run(
            [*command, f"{self.endpoint}/{path}"], capture_output=True, env=self.environment(), check=False
        )

    def make_bucket(self, name: str, *, versioned: bool = False) -> None:
        """Returns once it takes objects."""
        eventually("the store listens", lambda: self.call("GET", "").returncode == 0)
        self.call("PUT", name).check_returncode()
        if versioned:
            setting = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
            self.call("PUT", f"{name}?versioning=", setting).check_returncode()
        # A new store takes one object at once, and stalls the next for about 15 s.
        for _ in range(2):
            eventually("it takes an object", lambda: self.call("PUT", f"{name}/first", "x").returncode == 0)

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.dir)
        for port in self.ports:
            for path in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                path.unlink()
