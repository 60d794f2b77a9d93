"""Three storage nodes in three domains are full. The operator adds a fourth in storage1's domain. "A shard's
replicas are spread over domains", so every shard must still have one in each. In the control they have room.
"""

import time
from pathlib import Path

from kit.case import BIN, CONTROL, must_run, until, verdict
from kit.network import Net

with Net(sequencers=1, engines=1, shards=6, settings='[storage]\nsegment = "2MiB"\ncapacity = "40MiB"') as c:
    for _ in range(50 if CONTROL else 1000):
        if c.append("engine0", data=bytes(100_000))[0] not in (200, 201):
            break
    time.sleep(2)
    c.names.append("storage3")
    c.prepare("storage3")
    c.write_file()
    Path(c.file).write_text(Path(c.file).read_text().replace('domain = "storage3"', 'domain = "storage1"'))
    c.start("storage3", "--config", c.file, "--name", "storage3", "--set", "storage.capacity=400MiB")
    must_run(BIN, "member", "add", "storage3", "--config", c.file, "--endpoint", c.address("engine0"))
    time.sleep(4)

    def placed():
        return [{r["node"] for r in shard["replica_status"]} for shard in c.status()["shards"]]

    until(lambda: all(len(nodes) == 3 for nodes in placed()))  # A moving replica is on both its nodes.
    crowded = [sorted(nodes) for nodes in placed() if {"storage1", "storage3"} <= nodes]
    verdict(not crowded, f"{len(crowded)} of 6 shards have two replicas in one domain: {crowded}")
