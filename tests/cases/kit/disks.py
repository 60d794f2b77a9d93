"""A local cluster whose storage nodes' files a case looks at, or damages."""

import glob
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from kit.case import BIN, MIB, given, until
from kit.local import Cluster, Engine


def alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


class Disks(Cluster):
    def __init__(self, *settings, **sizes):
        super().__init__(
            **{
                "storage": 3,
                "shards": 1,
                "engines": 1,
                "storage-loops": 1,
                "engine-loops": 1,
                "set": list(settings),
                **sizes,
            }
        )

    def __enter__(self):
        super().__enter__()
        self.known = {n["name"]: n for n in self.nodes()}
        self.stores = [name for name, n in self.known.items() if n["role"] == "storage"]
        return self

    def status(self):
        import json

        done = subprocess.run([BIN, "status", "--json", "--dir", self.dir], capture_output=True, text=True)
        given(done.stdout.startswith("{"), f"status: {done.stderr[-150:]}")
        return json.loads(done.stdout)

    def engine(self, timeout=15):
        return Engine(self.known["engine0"]["http"], timeout)

    def pid(self, name):
        return int(Path(f"{self.dir}/run/{name}.pid").read_text().split()[0])

    def stop(self, *names, how=signal.SIGTERM):
        pids = [self.pid(name) for name in names]
        for pid in pids:
            os.kill(pid, how)
        given(until(lambda: not any(map(alive, pids)), 20, 0.05), f"{names} didn't stop")

    def start(self, *names):
        """Starts only these nodes, as `up` would."""
        for name in names:
            with open(f"{self.dir}/logs/{name}.log", "a") as log:
                node = subprocess.Popen(
                    [BIN, "node", "--config", f"{self.dir}/cluster.toml", "--name", name],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=subprocess.STDOUT,
                )
            self.own = [*getattr(self, "own", []), node]
            Path(f"{self.dir}/run/{name}.pid").write_text(f"{node.pid}\n")

    def __exit__(self, *error):
        for node in getattr(self, "own", []):
            node.kill()
            node.wait()
        super().__exit__(*error)

    def healthy(self):
        status = self.status()
        return status["serving"] and all(
            r["healthy"] and r["lag"] == 0 for s in status["shards"] for r in s["replica_status"]
        )

    def settle(self, seconds=30):
        time.sleep(0.5)
        given(until(self.healthy, seconds), "the cluster didn't become healthy")

    def restart(self, *names):
        """One at a time, as docs/operations.md says."""
        for name in names:
            self.stop(name)
            self.run("up")
            self.settle()

    def primary(self, shard=0):
        return self.status()["shards"][shard]["primary"]

    def make_primary(self, name):
        for _ in range(12):
            if self.primary() == name:
                return
            self.restart(self.primary())
        given(False, f"{name} never became the primary")

    def metric(self, name, metric):
        status, text = Engine(self.known[name]["http"]).get("/metrics")
        found = (
            re.findall(rf"^metalog_{metric}(?:{{.*}})? (\S+)$", text.decode(), re.M) if status == 200 else []
        )
        return sum(map(float, found))

    def files(self, name, pattern):
        return sorted(glob.glob(f"{self.dir}/{name}/loop-*/{pattern}"))

    def log(self, name):
        return Path(f"{self.dir}/logs/{name}.log").read_text()

    def put(self, tag, request_id, data, engine=None, **query):
        engine = engine or self.engine()
        for _ in range(5):
            status, reply = engine.append(tag, request_id, data, **query)
            if status in (200, 201):
                return reply["seq"]
            time.sleep(0.3)
        given(False, f"an append failed: {status} {reply}")

    def fill(self, mib, size=64 << 10, tags=16, each=None):
        """Appends so many MiB, and returns the last number."""
        engine, seq = self.engine(), 0
        for _ in range(int(mib * MIB) // size):
            self.count = getattr(self, "count", 0) + 1
            seq = self.put(f"fill/{self.count % tags}", f"f{self.count}", os.urandom(size), engine)
            if each:
                each()
        return seq


def flip(path, at):
    with open(path, "r+b") as file:
        file.seek(at)
        byte = file.read(1)
        file.seek(at)
        file.write(bytes([byte[0] ^ 0x10]))
        file.flush()
        os.fsync(file.fileno())


def read(path):
    try:
        with open(path, "rb") as file:
            return file.read()
    except FileNotFoundError:
        return b""
