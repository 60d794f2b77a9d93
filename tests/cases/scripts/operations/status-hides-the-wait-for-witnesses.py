"""Twelve hosts lose power. Two of their four groups of storage nodes don't come back, and the leader waits
for its witnesses, so the other groups' shards take no appends either. docs/monitoring.md: "`status` or the
log says why", and "Other shards keep working meanwhile". Right: those shards take appends, or else `status`,
a health check or a log names the witnesses. --control: the same storage nodes die, and the rest keep running.
"""

import re
import time
from pathlib import Path

from kit.case import CONTROL, given, scratch, verdict
from kit.hosts import Hosts, append
from kit.local import Engine

HOSTS = [f"127.0.0.{n}" for n in range(1, 13)]
SHAPE = ["--shards", 4, "--sequencers", 3, "--engines", 1, "--set", "storage.segment=4MiB"]
c = Hosts(scratch() + "/c", HOSTS, *SHAPE)
c.start()
given(c.healthy(60), "it didn't start")
given(len(append(c.url(), "r", 20)) == 20, "appends failed")
dead = set(re.findall(r"storage\d+", str([shard["replicas"] for shard in c.status()["shards"][:2]])))
given(len(dead) == 6, f"the first two shards are on {dead}")
if CONTROL:
    c.stop(*dead)
else:
    c.stop()
    c.start(*(name for name in c.nodes if name not in dead))
time.sleep(5)

taken = sum(Engine(c.url(), timeout=2).append(f"t{n}", "1", b"x")[0] == 201 for n in range(16))
status = c.cli("status")[1]
sequencers = [name for name in c.nodes if name.startswith("sequencer")]
health = [Engine(c.url(name)).get("/healthz") for name in [*sequencers, "engine0"]]
said = status + str(health) + "".join(Path(f"{c.dir}/{name}.log").read_text() for name in c.nodes)
print(status, *health, sep="\n")
verdict(
    taken > 0 or "witness" in said,
    f"{taken} of 16 tags took an append, the sequencers' health is {[it[0] for it in health[:3]]}, and "
    f"with 6 nodes down, status says: {status.splitlines()[0]}",
)
