"""A dead node's replicas are rebuilt unless that would leave a node more than 90% full, and only then is its
removal refused. Here an idle shard has held records that a trim has passed, and after the rebuild no disk
would be four fifths full. --control: the same records are neither held nor trimmed.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.rooms import SmallDisks

disks = SmallDisks(storage=4, shards=4)
c = disks.nodes
disks.fill([0], 100) if CONTROL else disks.fill_and_trim(0, 100)
disks.fill([1, 2, 3], 23)
given(c.healthy(), f"the cluster isn't healthy: {disks.percent_used()}")
time.sleep(2)
at_first = disks.percent_used()
c.stop(dead := disks.replicas(0)[0])


def left():
    return [shard["id"] for shard in c.status()["shards"] if dead in shard["replicas"]]


until(lambda: not left(), 45, 0.5)
stuck = left()
verdict(
    not stuck,
    f"shards {stuck} are still on the dead {dead}. The disks had {at_first} percent, and have "
    f"{disks.percent_used()}. `member remove` says: {c.cli('member', 'remove', dead)[1][-150:]}",
)
