"""All nodes run for a moment with their clocks an hour ahead, as on one host, and take an order. They start
again with the right time, and take ten more. Right: `restore --at` a moment after those gives "the newest
point that is no later than this time", or refuses. --control: all clocks are right.
"""

import signal
import time

from kit.case import CONTROL, given, scratch, verdict
from kit.clocks import an_hour_ahead
from kit.nodes import Nodes
from kit.standby import await_backup, backed_up_site, client_of

root = scratch()
place = root + "/backup"
site = backed_up_site(root + "/site", place)


def take_orders(count):
    with client_of(site, timeout=60) as log:
        last = [log.append("orders", "").seq for _ in range(count)][-1]
    await_backup(place, last)
    return last


take_orders(5)
site.must("down")
nodes = Nodes(site.file)
nodes.start(under=[] if CONTROL else ["env", "LD_PRELOAD=" + an_hour_ahead()["LD_PRELOAD"]])
given(nodes.healthy(60), "the cluster didn't start")
take_orders(1)
nodes.stop(how=signal.SIGTERM)
site.must("up")

last = take_orders(10)
time.sleep(2)
moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
status, said = site.run("restore", place, "--check", "--at", moment)
verdict(
    f"through record {last}" in said if status == 0 else "a clock was wrong" in said,
    f"the log had {last} records at {moment}. {said}",
)
