"""storage0 is on ext4. While its machine is off, the sector under `anchor.new`, which holds nothing that is
needed, becomes unreadable. As on a real disk, writing the whole sector would cure it. The machine starts
again.

Right: the node mends that by itself, so `erase --wait` returns, and the node is healthy. The control leaves
the bad sector out. `--file NAME` takes another file.
"""

import signal
import time

from kit.case import CONTROL, given, option, scratch, verdict
from kit.crash_fs import Ext4
from kit.disks import read
from kit.nodes import command, nodes_from_up

c = nodes_from_up(scratch(), "--storage", 3, "--shards", 2, "--engines", 1, start=False)
disk = Ext4(c, "storage0")
c.start()
given(c.healthy(), "the cluster didn't start")
for i in range(30):
    c.put("person", f"r{i}", b"the secret")
    time.sleep(0.1)

c.stop("storage0", how=signal.SIGTERM)
disk.reboot(c.files("storage0", option("--file", "anchor.new"))[0], spoil=not CONTROL)
c.start("storage0")
given(c.healthy(), "storage0 didn't come back")

time.sleep(2)
c.stop("storage0", how=signal.SIGTERM)  # What an operator would try first.
c.start("storage0")
given(c.healthy(), "storage0 didn't come back")

check = c.cli("status", "--check")
erased = command("erase", "person", "--wait", "--endpoint", c.nodes["engine0"]["address"], timeout=30)
health = c.engine("storage0").get("/healthz")
kept = any(b"the secret" in read(path) for path in c.files("storage0", "segment-*"))
verdict(
    erased[0] == 0 and health[0] == 200,
    f"erase --wait: {erased}; storage0 has the data: {kept};"
    f" status --check: {check[0]}, and now {c.cli('status', '--check')[0]}; storage0's /healthz: {health}",
)
