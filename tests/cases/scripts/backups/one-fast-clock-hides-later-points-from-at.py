"""One storage node boots with its clock an hour ahead, and soon starts again with the right time.
The cluster then takes 50 orders, which are backed up while every clock is right. An operator trims them by
mistake, and `restore --at` names a moment just before the trim. Right: it gives "the newest point that is no
later than this time", which has the orders, as release 0.6.0 did. --control: the node's clock is right.
"""

import os
import signal
import subprocess
import time

from kit.case import BIN, CONTROL, given, scratch, spawn, until, verdict
from kit.clocks import an_hour_ahead
from kit.hosts import Local
from kit.standby import SMALL, await_backup, backed_up_site, client_of

root = scratch()
place = root + "/backup"
site = backed_up_site(root + "/site", place, shards=3)


def take_orders(count):
    with client_of(site, timeout=60) as log:
        last = [log.append("orders", "").seq for _ in range(count)][-1]
    await_backup(place, last)
    return last


def stop(pid):
    os.kill(pid, signal.SIGTERM)
    given(until(lambda: not os.path.exists(f"/proc/{pid}/fd/0"), 60), "storage2 didn't stop")


def is_healthy():
    return site.run("status", "--check")[0] == 0


take_orders(5)
stop(site.node("storage2")["pid"])
words = [BIN, "node", "--config", site.file, "--name", "storage2"]
node = spawn(*words, env=os.environ | ({} if CONTROL else an_hour_ahead()), stderr=subprocess.DEVNULL)
given(until(lambda: site.node("storage2").get("primaries") and is_healthy(), 60), "storage2 didn't come back")
time.sleep(3)
stop(node.pid)
site.must("up")
given(until(is_healthy, 60), "storage2 didn't come back again")

for _ in range(5):
    last = take_orders(10)
time.sleep(2)
before_the_trim = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(1)
with client_of(site, timeout=60) as log:
    log.trim(last + 1)

copy = Local(root + "/copy", start=False)
said = copy.must("restore", place, "--at", before_the_trim, *SMALL)
copy.must("up")
with client_of(copy, timeout=60) as log:
    seen = sum(1 for _ in log.records("orders"))
verdict(seen == last, f"--at {before_the_trim} gives {seen} of {last} orders. {said.splitlines()[0]}")
