"""Clusters as an operator makes, changes and restores them."""

import json
import os
import random
import re
import signal
import time
import tomllib
from pathlib import Path

from kit.case import BIN, later, must_run, run, send_signal, spawn, until
from kit.local import Engine


def append(url, prefix, count, size=20, seconds=20):
    """Appends records with the IDs PREFIX0..., each to a tag of that name, and returns those that were
    acknowledged.
    """
    engine, acked, end = Engine(url, timeout=4), [], time.time() + seconds
    for i in range(count):
        data = os.urandom(size)
        while time.time() < end:
            if engine.append(f"{prefix}{i}", f"{prefix}{i}", data)[0] in (200, 201):
                acked.append(f"{prefix}{i}")
                break
            time.sleep(0.1)
    return acked


def ids(url):
    """The IDs of the whole log, or None if it can't be read."""
    engine, found, after = Engine(url), [], 0
    while True:
        status, page = engine.get(after=after)
        if status != 200:
            return None
        found += [r["id"] for r in page["records"]]
        if not page["more"]:
            return found
        after = page["next"]


class Local:
    """A cluster of `metalog up`."""

    def __init__(self, folder, *flags, binary=BIN, start=True):
        self.dir, self.bin, self.file = folder, binary, folder + "/cluster.toml"
        later(lambda: run(self.bin, "down", "--dir", folder))
        if start:
            self.must("up", *flags)

    def run(self, *words, **more):
        return run(self.bin, *words, "--dir", self.dir, **more)

    def must(self, *words, **more):
        return must_run(self.bin, *words, "--dir", self.dir, **more)

    def status(self):
        return json.loads(self.must("status", "--json"))

    def node(self, name):
        return next(n for n in self.status()["nodes"] if n["name"] == name)

    def url(self):
        return "http://" + next(n for n in nodes_of(self.file) if n["role"] == "engine")["http"]

    def log(self, name):
        return Path(f"{self.dir}/logs/{name}.log").read_text()

    def edit(self, pattern, replacement):
        text = Path(self.file).read_text()
        Path(self.file).write_text(re.sub(pattern, replacement, text))


def nodes_of(file):
    return tomllib.loads(Path(file).read_text())["node"]


class Hosts:
    """A cluster of `metalog config`, whose hosts are loopback addresses. `like` gives it another's ID."""

    def __init__(self, folder, lines, *flags, like=None):
        os.makedirs(folder)
        self.dir, self.file, self.processes = folder, folder + "/cluster.toml", {}
        must_run(
            BIN,
            "config",
            "-",
            "--insecure",
            "--data-dir",
            folder + "/data",
            *flags,
            cwd=folder,
            input="\n".join(lines).encode() + b"\n",
        )
        # The ID decides each tag's shard, so it comes from the case's seed.
        self.id = like.id if like else random.randbytes(8).hex()
        file = Path(self.file)
        file.write_text(re.sub(r"(?m)^id = .*", f'id = "{self.id}"', file.read_text()))
        self.nodes = {n["name"]: n for n in nodes_of(self.file)}

    def on(self, *hosts, data=False):
        return [
            name
            for name, n in self.nodes.items()
            if n["address"].split(":")[0] in hosts and not (data and n["role"] == "engine")
        ]

    def start(self, *names, flags=(), binary=BIN, **more):
        for name in names or self.nodes:
            with open(f"{self.dir}/{name}.log", "a") as log:
                self.processes[name] = spawn(
                    binary,
                    "node",
                    "--config",
                    self.file,
                    "--name",
                    name,
                    "--insecure",
                    *flags,
                    stdout=log,
                    stderr=log,
                    **more,
                )

    def send(self, number, *names):
        send_signal(number, *(self.processes[name] for name in names or self.processes))

    def stop(self, *names, number=signal.SIGKILL):
        self.send(number, *names)
        for name in names or self.processes:
            self.processes[name].wait()

    def url(self, name="engine0"):
        return "http://" + self.nodes[name]["http"]

    def cli(self, *words, engine="engine0", **more):
        return run(BIN, *words, "--endpoint", self.nodes[engine]["address"], **more)

    def healthy(self, seconds=25):
        return until(lambda: self.cli("status", "--check", "--timeout", 2)[0] == 0, seconds)

    def status(self):
        return json.loads(self.cli("status", "--json")[1])

    def restore(self, backup, *names, join=False):
        """With `join`, it takes part in the restore that was begun last."""
        flags = (["--name", ",".join(names)] if names else []) + (["--join", self.restore_id] if join else [])
        said = must_run(BIN, "restore", backup, "--config", self.file, *flags)
        if not join:
            self.restore_id = re.search(r"--join (\w+)", said)[1]
        return said

    def halted(self):
        return {
            name: Path(f"{self.dir}/{name}.log").read_text().strip().split("\n")[-1][-170:]
            for name, p in self.processes.items()
            if p.poll() == 3
        }
