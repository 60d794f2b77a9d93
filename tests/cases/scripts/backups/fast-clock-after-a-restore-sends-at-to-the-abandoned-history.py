"""A restore takes back ten mistaken records. The nodes boot, one storage node with its clock an hour ahead,
and are soon started again with the right time. The cluster takes 30 orders, which are backed up while every
clock is right. Later `restore --at` names a moment after those. Right: it "takes the history that was backed
up at that time", as release 0.6.0 did, and not the abandoned one. --control: all clocks are right.
"""

import signal
import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.clocks import an_hour_ahead
from kit.hosts import Local
from kit.nodes import Nodes
from kit.standby import SMALL, backed_up_site, client_of, newest_backed_up

root = scratch()
place = root + "/backup"
site = backed_up_site(root + "/site", place, shards=3)


def append(name, count):
    with client_of(site, timeout=60) as log:
        last = [log.append("orders", name).seq for _ in range(count)][-1]
    given(until(lambda: newest_backed_up(place) == last, 60, 0.3), f"the backup didn't reach {last}")


def data_of(cluster):
    with client_of(cluster, timeout=60) as log:
        return [bytes(it.data).decode() for it in log.records("orders")]


append("real", 10)
append("mistake", 10)
site.must("down")
site.must("restore", place, "--upto", 10)

nodes = Nodes(site.file)
clock = [] if CONTROL else ["env", "LD_PRELOAD=" + an_hour_ahead()["LD_PRELOAD"]]
nodes.start("storage0", under=clock)
nodes.start(*(name for name in nodes.nodes if name != "storage0"))
given(nodes.healthy(60), "the restored cluster didn't start")
append("real", 1)
nodes.stop(how=signal.SIGTERM)
site.must("up")

append("real", 30)
time.sleep(2)
moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
copy = Local(root + "/copy", start=False)
said = copy.must("restore", place, "--at", moment, *SMALL)
copy.must("up")
got, log = data_of(copy), data_of(site)
verdict(
    got == log,
    f"--at {moment} gives {got.count('real')} of {len(log)} real records, and {got.count('mistake')} that "
    f"were taken back. {said.splitlines()[0]}",
)
