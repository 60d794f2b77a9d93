"""The cluster keeps working while no more than f replicas of each shard are down. Nine storage nodes stand in
zones of five, two and two, so each shard has one replica in each. All nodes are killed, and all but the
storage nodes of the largest zone start again. Right: an append succeeds.
--control: a small zone's storage nodes stay down.
"""

import re
import shutil
from pathlib import Path

from kit.case import CONTROL, given, scratch, verdict
from kit.core_log import attempt, client_of
from kit.nodes import nodes_from_up

ZONES = {f"storage{n}": zone for n, zone in enumerate("aaaaabbcc")}
small = ["--set", "storage.segment=1MiB", "--set", "sequencer.file=1MiB"]
c = nodes_from_up(scratch(), "--storage", len(ZONES), "--engines", 1, *small, start=False)
file = Path(c.file)
text = re.sub(r"domain = .*\n", "", file.read_text())
file.write_text(re.sub(r'name = "(storage\d)"', lambda m: f'{m[0]}\ndomain = "{ZONES[m[1]]}"', text))
for name in c.nodes:
    shutil.rmtree(f"{c.dir}/{name}", ignore_errors=True)
c.start()
given(c.healthy(), f"the cluster didn't start: {c.log('sequencer0')[-300:]}")
down = {name for name, zone in ZONES.items() if zone == ("b" if CONTROL else "a")}
shards = c.status()["shards"]
given(all(len(down & set(shard["replicas"])) == 1 for shard in shards), "a zone has two replicas of a shard")
client_of(c).append("order", "before")
c.stop()
c.start(*(set(c.nodes) - down))
answer = attempt(lambda: client_of(c, timeout=40).append("order", "after"))
verdict(not isinstance(answer, Exception), f"{answer!r}. Status: {c.cli('status')[1].splitlines()[0]}")
