"""An idle, healthy cluster has the least `storage.recent`. One caller appends records of 1 MiB with eight
further tags, one at a time. Each must land. The control leaves the setting at its default.
"""

import os

from kit.case import CONTROL, MIB, scratch, verdict
from kit.nodes import nodes_from_up
from metalog import Client, MetalogError

setting = [] if CONTROL else ["--set", "storage.recent=8MiB"]
c = nodes_from_up(scratch(), "--engines", 1, "--shards", 8, "--set", "storage.segment=1MiB", *setting)
log = Client(c.nodes["engine0"]["address"], timeout=10)


def stored_mib():
    return max(node.get("stored_bytes") or 0 for node in c.status()["nodes"]) // MIB


for number in range(10):
    before = stored_mib()
    try:
        log.append(
            f"home/{number}",
            os.urandom(MIB),
            also=[f"also/{number}/{i}" for i in range(8)],
        )
    except MetalogError as error:
        verdict(
            False,
            f"append {number} failed with {error}, and took {stored_mib() - before} MiB a node",
        )
verdict(True, "all landed")
