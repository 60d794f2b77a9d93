"""docs/monitoring.md: reads go on while the disks are full. A list with `idle_for` appends a record to learn
the log's time. Right: on a full log it still names the idle workflow, and no other.
--control: the log isn't full.
"""

import time

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster
from metalog import workflow

with small_cluster(shards=1, set=["storage.capacity=64MiB"], engines=1) as c, client_of(c) as client:
    workflow.start(client, "order/1")
    time.sleep(3)
    try:
        while not CONTROL:
            client.append("filler", b"x" * 500_000, timeout=2)
    except metalog.MetalogError as error:
        given(error.code == "disk_full", f"an append failed: {error}")
    try:
        listed = [[row.id for row in workflow.list(client, "order/", idle_for=idle)] for idle in (2, 600)]
    except metalog.MetalogError as error:
        listed = error
    verdict(listed == [["order/1"], []], f"the lists for two seconds and ten minutes gave {listed}")
