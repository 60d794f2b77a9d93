"""Storage0 has a small disk and is full, while the others carry on. `member replace storage0 storage3` must
finish, and leave a healthy cluster. In the control, storage0 has room.
"""

import os
import time

from kit.case import CONTROL, given, scratch, verdict
from kit.hosts import Hosts, append

root = scratch()
lines = ["127.0.0.1 sequencer engine"] + [f"127.0.0.{2 + i} storage" for i in range(4)]
flags = ["--shards", 4, "--set", "storage.segment=2MiB"]
c = Hosts(root + "/c", lines[:-1], *flags)
c.start("sequencer0", "engine0", "storage1", "storage2")
c.start("storage0", flags=[] if CONTROL else ["--set", "storage.capacity=16MiB"])
given(c.healthy() and len(append(c.url(), "r", 250, size=100_000, seconds=40)) == 250, "appends failed")
time.sleep(2)
given(
    next(n for n in c.status()["nodes"] if n["name"] == "storage0")["disk_full"] != CONTROL,
    "storage0 isn't as wanted",
)
grown = Hosts(root + "/grown", lines, *flags, like=c)
grown.start("storage3")
status, out = c.cli(
    "member",
    "replace",
    "storage0",
    "storage3",
    "--config",
    grown.file,
    timeout=int(os.environ.get("PATIENCE", 30)),
)
replicas = {n["name"]: n["replicas"] for n in c.status()["nodes"] if n["role"] == "storage"}
verdict(
    status == 0 and c.healthy(),
    f"replace {'is still waiting' if status is None else f'exited with {status}'}: {out.splitlines()[-1]} "
    f"Replicas by node: {replicas}",
)
