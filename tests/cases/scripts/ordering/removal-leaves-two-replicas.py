"""Of four storage nodes, storage3 is dead and its replicas have been rebuilt. `member remove storage0`
waits, and `member remove storage3` follows. One of them must be refused or keep waiting, so that every
shard keeps three replicas. The control removes the dead one first.
"""

import os
import signal
import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local, append

root = scratch()
c = Local(root + "/c", "--storage", 4, "--engines", 1, "--shards", 4, "--set", "sequencer.rebuild_after=2s")
append(c.url(), "r", 20)
os.kill(c.node("storage3")["pid"], signal.SIGKILL)
given(until(lambda: c.node("storage3")["replicas"] == 0, 40), "no rebuild")
for name in ("storage3", "storage0") if CONTROL else ("storage0", "storage3", "storage0"):
    print(f"member remove {name}:", *c.run("member", "remove", name, timeout=6))
time.sleep(2)
counts = [len(s["replicas"]) for s in c.status()["shards"]]
verdict(
    min(counts) >= 3,
    f"replicas by shard: {counts}, and status --check exits with {c.run('status', '--check')[0]}",
)
