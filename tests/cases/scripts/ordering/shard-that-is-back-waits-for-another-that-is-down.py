"""Six storage nodes form two groups. The first group goes down, two seconds later the second does, and then
the first comes back with its disks. docs/monitoring.md: "Bringing the nodes back with their disks always
ends this", and "Other shards keep working meanwhile". Right: the first group's shards take appends again.
--control: the same nodes go down at the same moment.
--storage 12: three of four groups go down in turn, and the fourth, which never stops, is asked. The control
takes down the last three in turn.
"""

import time

from kit.case import CONTROL, given, option, scratch, until, verdict
from kit.nodes import nodes_from_up
from kit.shard_probes import groups_of, probe, tags_by_shard

STORAGE = option("--storage", 6)
c = nodes_from_up(
    scratch(), "--storage", STORAGE, "--shards", 4, "--engines", 1, "--set", "storage.segment=4MiB"
)
tags, groups = tags_by_shard(c), groups_of(c)
given(len(groups) == STORAGE // 3, f"the groups are {groups}")

if STORAGE == 6:
    (shard, asked), (_, other) = groups
    if CONTROL:
        c.stop(*asked[:2], *other[:2])
    else:
        c.stop(*asked[:2])
        time.sleep(2)
        c.stop(*other[:2])
    time.sleep(2)
    c.start(*asked[:2])
else:
    shard, asked = groups.pop(0 if CONTROL else -1)
    for _, other in groups:
        c.stop(*other[:2])
        time.sleep(2)

until(lambda: probe(c, tags[shard], 0.1)[0] > 0, 20)
appends, reads, failure = probe(c, tags[shard], 3)
print(c.cli("status", "--timeout", 2)[1][:3000])
verdict(
    appends > 0,
    f"20 s on, shard {shard} on {asked}, which all run, took {appends} appends. Last failure: {failure}",
)
