"""storage0 is on ext4, and has 28 MiB of held records that a trim has passed. While its machine is off, the
last sector of that file becomes unreadable. The machine starts again. One more trim passes a held record, and
clients go on appending.

Right: the node mends the file from its peers. It doesn't start again and again. The control leaves the bad
sector out.
"""

import os
import signal
import time

from kit.case import CONTROL, MIB, given, option, scratch, until, verdict
from kit.crash_fs import Ext4
from kit.nodes import nodes_from_up
from metalog import Client, Entry

c = nodes_from_up(
    scratch(), "--storage", 3, "--shards", 1, "--engines", 1, "--set", "storage.segment=2MiB", start=False
)
disk = Ext4(c, "storage0")
c.start()
given(c.healthy(), "the cluster didn't start")
log = Client([c.nodes["engine0"]["address"]], timeout=20)


def held_bytes():
    return max(map(os.path.getsize, c.files("storage0", "held-*")), default=0)


def go_on():
    """So many records make a pass due."""
    for _ in range(22):
        log.append_batch("filler", [Entry(b"")] * 1000)


for i in range(280):
    log.append(f"old/{i}", os.urandom(105_000), hold=True)
log.trim(log.tail() + 1)
go_on()
given(until(lambda: held_bytes() > 28 * MIB, 30), "the held records weren't copied")
time.sleep(2)
c.stop("storage0", how=signal.SIGTERM)
[path] = c.files("storage0", "held-*")
given(os.path.getsize(path) % 4096 != 0, "the file ends with a whole block")
disk.reboot(path, spoil=not CONTROL)
c.start("storage0")
given(c.healthy(), "storage0 didn't come back")

log.append("new", b"x" * 1000, hold=True)
log.trim(log.tail() + 1)
end, checks = time.monotonic() + option("--seconds", 40), []
while time.monotonic() < end:
    go_on()
    time.sleep(2)
    checks.append(c.cli("status", "--check")[0] == 0)
restarts = [line for line in c.log("storage0").splitlines() if "starting again" in line]
verdict(
    len(restarts) < 3,
    f"storage0's loop started again {len(restarts)} times ({restarts[-1:]}); bad sectors left: "
    f"{disk.disk('bad')};"
    f" `status --check` passed {sum(checks)} of {len(checks)} times",
)
