"""After `trim --before N`, disk space returns within seconds. 200 MiB are appended, the storage nodes are
restarted one at a time, and 95% of the log is trimmed. Right: within 30 s each node's log is under half its
size. --control: no restart.
"""

from kit.case import CONTROL, MIB, given, until, verdict
from kit.disks import Disks

with Disks() as c:
    last = c.fill(200, size=512 << 10)
    if not CONTROL:
        c.restart(*c.stores)

    def sizes():
        return [round(c.metric(name, "log_stored_bytes") / MIB) for name in c.stores]

    before = sizes()
    given(min(before) > 0, "no log_stored_bytes")
    c.run("trim", "--before", last * 19 // 20)
    freed = until(lambda: max(sizes()) < max(before) / 2, 30)
    verdict(
        freed,
        f"the logs took {before} MiB, and take {sizes()} MiB {'' if freed else '30 s '}after a trim of "
        f"95% of the records",
    )
