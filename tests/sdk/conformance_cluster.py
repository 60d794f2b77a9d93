"""The cluster that one conformance case runs on."""

import os
import signal
import subprocess
import time
from pathlib import Path

from local_cluster import METALOG, LocalCluster

TOKENS = {
    "token": ["--all"],
    "reader_token": ["--read", "a/"],
    "writer_token": ["--append", "a/"],
    "admin_token": ["--admin"],
    "expired_token": ["--all", "--expires", "1ms"],
}


def metalog(*arguments):
    return subprocess.run([METALOG, *map(str, arguments)], check=True, capture_output=True, text=True).stdout


def signal_and_wait(pid, number):
    """Returns once the process has stopped, died or gone on."""
    os.kill(pid, number)
    while number != signal.SIGCONT:
        try:
            states = [
                (task / "stat").read_text().rsplit(") ", 1)[1][0]
                for task in Path(f"/proc/{pid}/task").iterdir()
            ]
        except (FileNotFoundError, ProcessLookupError):
            states = "R" if Path(f"/proc/{pid}").exists() else ""
        if all(state in "TZX" for state in states):
            return
        time.sleep(0.005)


class ConformanceCluster(LocalCluster):
    def __init__(self, secure=False, *up_flags):
        no_windows = "--set", "retention.ids=0", "--set", "retention.chosen_ids=0"
        super().__init__("--engines", "2", "--shards", "4", *no_windows, *up_flags)
        self.names = {}
        for index, engine in enumerate(self.nodes("engine")):
            self.names[f"engine{index}"] = engine["address"]
            self.names[f"named{index}"] = engine["address"].replace("127.0.0.1", "localhost")
            self.names[f"tls{index}"] = "tls://" + engine["address"]
            self.names[f"unix{index}"] = "unix:" + engine["socket"]
            self.names[f"http{index}"] = engine["http"].removeprefix("http://")
        if secure:
            self._secure()

    def pid(self, node):
        return int((self.dir / "run" / f"{node}.pid").read_text().split()[0])

    def _secure(self):
        self.run("down")
        for name in ("ca", "other_ca"):
            metalog("secret", self.dir / f"{name}.secret")
            self.names[name] = str(self.dir / f"{name}.pem")
            Path(self.names[name]).write_text(metalog("ca", "--secret-file", self.dir / f"{name}.secret"))
        for name, rights in TOKENS.items():
            self.names[name] = metalog("token", "--secret-file", self.dir / "ca.secret", *rights).strip()
        config = self.dir / "cluster.toml"
        config.write_text(config.read_text().replace("[cluster]", '[cluster]\nsecret_file = "ca.secret"'))
        self.run("up")
