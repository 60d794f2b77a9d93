"""Nodes that are started one by one, perhaps with reads that fail."""

import ctypes
import glob
import json
import os
import shutil
import signal
import struct
import subprocess
import time
import tomllib
from pathlib import Path

from kit.case import BIN, given, later, needs, send_signal, until
from kit.local import Engine


def command(*words, timeout=60, **more):
    try:
        done = subprocess.run(
            [BIN, *map(str, words)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
            **more,
        )
        return done.returncode, done.stdout.strip()
    except subprocess.TimeoutExpired:
        return 99, "timed out"


def must(*words, **more):
    status, out = command(*words, **more)
    given(status == 0, f"metalog {words[0]}: {out[-300:]}")
    return out


def failing_reads(paths, when, trace):
    """Words that run a node so that those reads of these files (counted by thread) fail with EIO. The files
    aren't touched.
    """
    needs(shutil.which("strace"), "strace")
    return [
        "strace",
        "-D",
        "-f",
        "-qq",
        "-y",
        "-s",
        "0",
        "-o",
        trace,
        *[w for p in paths for w in ("-P", p)],
        "-e",
        "signal=none",
        "-e",
        "trace=preadv,pread64",
        "-e",
        f"inject=preadv,pread64:error=EIO:when={when}",
    ]


def injected(trace):
    return Path(trace).read_text().count("INJECTED") if os.path.exists(trace) else 0


class Nodes:
    """The nodes of one cluster.toml, each a child of this process."""

    def __init__(self, file, *flags):
        self.file, self.dir, self.flags, self.processes = file, os.path.dirname(file), flags, {}
        self.nodes = {n["name"]: n for n in tomllib.loads(Path(file).read_text())["node"]}
        later(self.stop)

    def named(self, role):
        return [name for name, n in self.nodes.items() if n["role"] == role]

    def start(self, *names, under=()):
        for name in names or self.nodes:
            with open(f"{self.dir}/{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [*under, BIN, "node", "--config", self.file, "--name", name, *self.flags],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )

    def send(self, number, *names):
        send_signal(number, *(self.processes[name] for name in names or self.processes))

    def stop(self, *names, how=signal.SIGKILL):
        self.send(how, *names)
        for name in names or self.processes:
            self.processes[name].wait()

    def engine(self, name="engine0", timeout=15):
        return Engine("http://" + self.nodes[name]["http"], timeout)

    def cli(self, *words, engine="engine0"):
        return command(*words, "--endpoint", self.nodes[engine]["address"])

    def healthy(self, seconds=30):
        return until(lambda: self.cli("status", "--check", "--timeout", 2)[0] == 0, seconds)

    def status(self):
        return json.loads(self.cli("status", "--json")[1])

    def log(self, name):
        return Path(f"{self.dir}/{name}.log").read_text()

    def halted(self):
        return {
            name: self.log(name).strip().split("\n")[-1][-200:]
            for name, p in self.processes.items()
            if p.poll() == 3
        }

    def files(self, name, pattern):
        return sorted(glob.glob(f"{self.dir}/{name}/**/{pattern}", recursive=True))

    def put(self, tag, request_id, data, engine=None, **query):
        engine = engine or self.engine()
        for _ in range(8):
            status, reply = engine.append(tag, request_id, data, **query)
            if status in (200, 201):
                return reply["seq"]
            time.sleep(0.3)
        given(False, f"an append failed: {status} {reply}")

    def ids(self, tag, after=0, engine="engine0"):
        """The IDs of a tag's records, or None if they can't be read."""
        found, engine = [], self.engine(engine)
        while True:
            status, page = engine.get(tag=tag, after=after)
            if status != 200:
                return None
            found += [r["id"] for r in page["records"]]
            if not page["more"]:
                return found
            after = page["next"]

    def nodes_with(self, needle):
        """The storage nodes that have these bytes in any file."""
        return [
            name
            for name in self.named("storage")
            if any(os.path.isfile(p) and needle in Path(p).read_bytes() for p in self.files(name, "*"))
        ]


def nodes_from_up(folder, *flags, start=True, loops=1):
    """A cluster that `metalog up` has made, started again node by node."""
    try:
        must("up", "--dir", folder, "--storage-loops", loops, "--engine-loops", 1, *flags)
    finally:
        command("down", "--dir", folder)
    nodes = Nodes(folder + "/cluster.toml")
    if start:
        nodes.start()
        given(nodes.healthy(), "the cluster didn't start")
    return nodes


def go_without_io_uring():
    """As in a container. The nodes then read with calls that strace can delay."""
    setup, enosys, allow = 425, 0x50026, 0x7FFF0000
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, setup), (6, 0, 0, enosys), (6, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    needs(ctypes.CDLL(None).prctl(22, 2, program, 0, 0) == 0, "seccomp")
