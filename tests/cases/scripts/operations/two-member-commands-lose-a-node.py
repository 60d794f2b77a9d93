"""In a local cluster, `member add` runs while a `member remove` is under way. If both succeed, the new
member must be in cluster.toml, so that `down` stops it and `up` starts it. The control runs one after the
other.
"""

import os
import subprocess
import sys
from pathlib import Path

from kit.case import BIN, CONTROL, later, run, scratch, spawn, until, verdict
from kit.hosts import Local, append, nodes_of

root = scratch()
c = Local(root + "/c", "--storage", 4, "--engines", 1)
append(c.url(), "r", 50)
removal = spawn(BIN, "member", "remove", "storage0", "--dir", c.dir, stdout=subprocess.PIPE)
removal.stdout.readline()
if CONTROL:
    removal.wait(60)
adding = spawn(BIN, "member", "add", "extra", "--role", "storage", "--dir", c.dir, stdout=subprocess.PIPE)
pid_file = c.dir + "/run/extra.pid"
until(
    lambda: adding.poll() is not None or (os.path.exists(pid_file) and Path(pid_file).read_text().strip()), 60
)
if os.path.exists(pid_file):
    handle = os.pidfd_open(int(Path(pid_file).read_text()))
    later(
        lambda: (
            os.path.exists(pid_file)
            and run(
                sys.executable,
                "-c",
                f"import signal; signal.pidfd_send_signal({handle}, 9)",
                pass_fds=[handle],
            )
        )
    )
statuses = removal.wait(80), adding.wait(80)
member = any(n["name"] == "extra" and n["member"] for n in c.status()["nodes"])
listed = "extra" in [n["name"] for n in nodes_of(c.file)]
verdict(
    listed or not member,
    f"remove and add exited with {statuses}; extra is {'a' if member else 'no'} member, and is "
    f"{'in' if listed else 'missing from'} cluster.toml",
)
