"""A local cluster with a continuous backup in a folder, and its standby."""

import os
import signal
import subprocess
from pathlib import Path

from metalog import Client

from kit.case import BIN, given, run, spawn, until
from kit.hosts import Local, nodes_of

SMALL = ["--set=storage.segment=1MiB", "--set=sequencer.file=1MiB", "--engines=1", "--cores=2"]


def client_of(site, **options):
    return Client([n["address"] for n in nodes_of(site.file) if n["role"] == "engine"], **options)


def newest_backed_up(place):
    status, said = run(BIN, "restore", place, "--check")
    return int(said.split("through record ")[1].split(",")[0]) if status == 0 else -1


def await_backup(place, seq=0):
    given(until(lambda: newest_backed_up(place) >= seq, 40, 0.3), f"the backup didn't reach {seq}")


def backed_up_site(folder, place, *flags, shards=2):
    site = Local(folder, *SMALL, f"--shards={shards}", f"--set=backup.url={place}", *flags)
    await_backup(place)
    return site


def crash(site):
    for node in site.status()["nodes"]:
        os.kill(node["pid"], signal.SIGKILL)


def files_with(folder, data):
    return [
        str(it.relative_to(folder))
        for it in Path(folder).rglob("*")
        if it.is_file() and data in it.read_bytes()
    ]


class Standby(Local):
    def __init__(self, folder, place, *flags, waits=True):
        super().__init__(folder, start=False)
        self.place, self.flags = place, flags
        self.start()
        if waits:
            given(until(self.is_ready, 40, 0.3), "the standby didn't catch up: " + self.said())

    def start(self):
        words = [
            "standby",
            self.place,
            "--dir",
            self.dir,
            *SMALL,
            f"--set=backup.url={self.place}",
            *self.flags,
        ]
        with open(self.dir + ".log", "a") as log:
            self.process = spawn(BIN, *words, stdout=log, stderr=subprocess.STDOUT)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def said(self):
        return Path(self.dir + ".log").read_text()

    def is_ready(self):
        return self.run("promote", self.place, "--check")[0] == 0

    def promote(self, *flags):
        """Starts the site, and returns what the command said."""
        said = self.must("promote", self.place, "--timeout=40", *flags)
        given(
            until(lambda: self.process.poll() is not None, 40) and self.process.poll() == 0,
            self.said()[-600:],
        )
        self.must("up")
        return said


def load(site, rate, record_bytes, retention_s):
    """Steady appends until the case ends."""
    flags = ["--rate", rate, "--record-bytes", record_bytes, "--retention", retention_s, "--threads", 1]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    return spawn(BIN, "bench", "--dir", site.dir, "--simple", "--until-signal", *flags, **quiet)


def restart_in_turn(site):
    for node in site.status()["nodes"]:
        if node["role"] != "engine":
            os.kill(node["pid"], signal.SIGTERM)
            given(
                until(lambda node=node: not os.path.exists(f"/proc/{node['pid']}/fd/0")),
                f"{node['name']} didn't stop",
            )
            site.must("up")
