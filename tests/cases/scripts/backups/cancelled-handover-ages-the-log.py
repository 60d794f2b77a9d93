"""docs/lifetime.md: "Records age only while the whole cluster serves, so neither an outage nor a wrong clock
deletes anything." Records are kept for 20 s. A record is appended, and the operator begins a planned
promotion, which is interrupted. The log stays stopped for 30 s, until `promote --cancel`. Right: the record
is still there a few seconds later, since the cluster has served for less than 10 s. --control: the 30 s are
an outage of the only engine.
"""

import os
import signal
import subprocess
import time

from kit.case import BIN, CONTROL, Stopwatch, given, scratch, spawn, until, verdict
from kit.standby import Standby, backed_up_site, client_of
from metalog import MetalogError

root = scratch()
place = root + "/backup"
site = backed_up_site(root + "/site", place, "--set=retention.age=20s")
standby = Standby(root + "/standby", place)


def read():
    with client_of(site, timeout=1) as log:
        try:
            return [it.id for it in log.records("orders")]
        except MetalogError as error:
            return str(error)


served = Stopwatch()
client_of(site).append("orders", "paid", id="order-1")
if CONTROL:
    os.kill(site.node("engine0")["pid"], signal.SIGKILL)
else:
    promote = spawn(BIN, "promote", place, "--dir", standby.dir, stdout=subprocess.PIPE, text=True)
    given(any("is asked to stop" in line for line in promote.stdout), "the promotion didn't begin")
    promote.send_signal(signal.SIGINT)
    given(until(lambda: "unavailable" in read()), "the log didn't stop")
served.pause()
time.sleep(30)
served.resume()
site.must("up") if CONTROL else standby.must("promote", place, "--cancel")
given(until(lambda: "unavailable" not in read()), "the log didn't go on")
time.sleep(3)
seen = read()
served.given_under(12)
verdict(seen == ["order-1"], f"three seconds after the log went on, a read gives: {seen}")
