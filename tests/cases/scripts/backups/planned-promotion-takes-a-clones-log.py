"""docs/standby.md: `metalog promote` "hands over with no loss". A copy of the cluster's folders has been
started for a drill in another network, with the same file, so it reaches the same backup. The original goes
on, with 100 further records. Its standby is then promoted. Right: the promotion is refused or cancelled, or
the new site has those records. --control: the copy's file has no `[backup]`.
"""

import os
import re
import shutil
import time
from pathlib import Path

from kit.case import BIN, CONTROL, given, must_run, scratch, spawn, until, verdict
from kit.s3_store import Site, Standby

place, clone = scratch() + "/backup", scratch() + "/clone"
site = Site(place)
site.must("append", "orders", "before the copy")
site.catch_up()
site.must("down")
shutil.copytree(site.dir, clone, ignore=shutil.ignore_patterns("*.sock", "*.pid"))
if CONTROL:
    file = Path(clone, "cluster.toml")
    file.write_text(re.sub(r"\[backup\]\n(.+\n)*", "", file.read_text()))
site.must("up")
began = time.monotonic()
with site.client() as client:
    for number in range(100):
        client.append("orders", f"real {number}")
site.catch_up()
standby = Standby(place)

network = spawn("unshare", "--net", "sleep", "infinity")
given(
    until(lambda: os.readlink(f"/proc/{network.pid}/ns/net") != os.readlink("/proc/self/ns/net")),
    "no network",
)
inside = ("nsenter", "--target", network.pid, "--net")
must_run(*inside, "ip", "link", "set", "lo", "up")
# Each cluster looks for a rival every 10 s. The copy starts just after such a look, so its turn is a long
# one.
time.sleep(10 - (time.monotonic() - began) % 10)
must_run(*inside, BIN, "up", "--dir", clone)
must_run(*inside, BIN, "append", "orders", "only a drill", "--dir", clone)
time.sleep(3)
# The command refuses while a full copy is unfinished, so the operator tries again.
for _ in range(40):
    status, said = standby.promote("--timeout", 20)
    if status == 0 or "asked to stop" in said:
        break
    time.sleep(0.5)
if status != 0:
    verdict(until(site.appends, 20), f"it wasn't promoted: {said}")
given(standby.process.wait(60) == 0, "the standby didn't finish")
standby.must("up")
log = standby.must("read", "orders")
verdict(
    log.count("real") == 100,
    f"'{said.splitlines()[2]}' The new site has {log.count('real')} of the 100 records, and"
    f" {log.count('only a drill')} of the drill's. The original serves: {site.appends()}",
)
