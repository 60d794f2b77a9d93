"""Storage0 is full, and the log is quiet. If `status` marks storage1 as safe to stop, appends must work
after it is stopped. In the control, storage0 has room.
"""

import signal

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Hosts, append

root = scratch()
c = Hosts(
    root + "/c", ["127.0.0.1", "127.0.0.2", "127.0.0.3"], "--shards", 2, "--set", "storage.segment=2MiB"
)
c.start()
given(c.healthy() and len(append(c.url(), "r", 300, size=100_000, seconds=40)) == 300, "appends failed")
c.stop("storage0", number=signal.SIGTERM)
c.start("storage0", flags=[] if CONTROL else ["--set", "storage.capacity=20MiB"])


def nodes():
    return {n["name"]: n for n in c.status()["nodes"]}


given(
    until(lambda: nodes()["storage0"]["up"] and nodes()["storage0"]["disk_full"] != CONTROL, 20),
    "storage0 isn't as wanted",
)
if not until(lambda: nodes()["storage1"]["safe_to_stop"], 5):
    verdict(True, "storage1 isn't marked safe to stop")
print(c.cli("status")[1])
c.stop("storage1", number=signal.SIGTERM)
acked = append(c.url(), "after", 10, seconds=12)
verdict(
    len(acked) == 10,
    f"storage1 was marked safe to stop; after its stop {len(acked)} of 10 appends succeeded in 12 s: "
    f"{c.status()['problems']}",
)
