"""One large entry, an `erase --upto` that spares many held records, once makes a witness's record longer than
usual. Later a sector in that unused rest of its file becomes unreadable on storage0. The node is restarted,
meets the bad sector and serves, and the cluster is called healthy. Then all machines lose power, and storage1
stays away.

Right: storage0 has mended the damage that it met, so the cluster serves with one node down. The control
leaves the bad sector out.
"""

import signal
import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.crash_fs import CrashDisk
from kit.nodes import nodes_from_up
from metalog import Client, Entry

c = nodes_from_up(scratch(), "--storage", 3, "--shards", 4, "--engines", 1, start=False)
disk = CrashDisk(f"{c.dir}/storage0")
c.start()
given(c.healthy(), "the cluster didn't start")


def use(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        c.put(f"tag/{time.monotonic_ns() % 50}", f"r{time.monotonic_ns()}", b"x")


with Client([c.nodes["engine0"]["address"]]) as log:
    first = log.append_batch("person", [Entry(f"line {i}") for i in range(1000)], hold=True).seq
    log.trim(log.tail() + 1)
    for _ in range(25):
        log.append_batch("filler", [Entry(b"")] * 1000)
    given(
        until(lambda: all(c.files(name, "held-*") for name in c.named("storage")), 25), "nothing was copied"
    )
    time.sleep(1)
    log.erase("person", upto=first, wait=True)
use(2)
if not CONTROL:
    given(sector := disk("rot", "witnessed-[01]", 2), "no witness's record has been longer than two blocks")
    print("unreadable:", sector)
c.stop("storage0", how=signal.SIGTERM)
c.start("storage0")
given(c.healthy(), "storage0 didn't come back")
use(12)
given(c.healthy(), "the cluster isn't healthy")
health, unmended = c.engine("storage0").get("/healthz")[0], disk("bad")

disk("cut")
c.stop()
disk("boot", 0)
c.start(*(name for name in c.nodes if name != "storage1"))
serves = until(lambda: c.engine().append("after", "after", b"x", timeout=1)[0] in (200, 201), 20)
verdict(
    serves,
    f"before the power cut: status was healthy, storage0's /healthz gave {health}, and it had {unmended} bad"
    f" sectors. After it: {c.cli('status', '--timeout', 2)[1].splitlines()[0]}",
)
