"""A cluster whose nodes run release 0.4.0 (METALOG_OLD_BINARY) or this one."""

import os
import signal
import subprocess

from metalog import Client

from kit.case import BIN, given, must_run, needs, run, scratch, until
from kit.nodes import Nodes

NEW, OLD = BIN, os.environ.get("METALOG_OLD_BINARY", "")
needs(os.access(OLD, os.X_OK), "a build of 0.4.0, as METALOG_OLD_BINARY")


class Releases(Nodes):
    def __init__(self, binary, *flags, shards=1):
        folder = scratch()
        shape = ["--storage", 3, "--shards", shards, "--engines", 1, "--storage-loops", 1]
        try:
            must_run(binary, "up", "--dir", folder, "--engine-loops", 1, *shape, *flags)
        finally:
            run(binary, "down", "--dir", folder)
        super().__init__(folder + "/cluster.toml")
        self.binaries = dict.fromkeys(self.nodes, binary)
        self.start()
        given(self.healthy(), "the cluster didn't start")

    def start(self, *names):
        for name in names or self.nodes:
            with open(f"{self.dir}/{name}.log", "a") as log:
                words = [self.binaries[name], "node", "--config", self.file, "--name", name]
                self.processes[name] = subprocess.Popen(words, stdout=log, stderr=log)

    def install(self, binary, *names):
        """Restarts these nodes with that program, one at a time."""
        for name in names or self.nodes:
            self.stop(name, how=signal.SIGTERM)
            self.binaries[name] = binary or self.binaries[name]
            self.start(name)
            given(self.healthy(), f"{name} didn't come back: {self.log(name)[-300:]}")

    def upgrade(self, binary=NEW):
        """With a full stop, since no node of this release serves beside those of 0.4.0."""
        self.stop(*self.nodes, how=signal.SIGTERM)
        self.binaries = dict.fromkeys(self.nodes, binary)
        self.start()
        given(self.healthy(), "the upgraded cluster didn't start")

    def client(self):
        return Client([self.nodes["engine0"]["address"]], timeout=30)

    def primary(self):
        return until(lambda: [n["name"] for n in self.status()["nodes"] if n.get("primaries")])[0]

    def make_primary(self, name):
        """Restarts the other storage nodes until this one serves the only shard."""
        for _ in range(10):
            if self.primary() == name:
                return
            others = [it for it in self.named("storage") if it != name]
            for other in sorted(others, key=self.primary().__eq__):
                self.stop(other, how=signal.SIGTERM)
            self.start(*others)
            given(self.healthy(), "the nodes didn't come back")
        given(False, f"{name} didn't become the primary")
