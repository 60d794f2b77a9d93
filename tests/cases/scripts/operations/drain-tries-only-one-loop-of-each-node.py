"""A drain is refused only if it would leave another node more than 90% full. Here four storage nodes have two
loops each, and two of four shards each take 55% of a loop's room. So every node has a nearly empty loop for
a large shard that it lacks. Each node is drained in turn, and added again. --control: one shard is large.
"""

import time
from pathlib import Path

from kit.case import CONTROL, MIB, given, option, scratch, verdict
from kit.nodes import Nodes, command, must
from metalog import Client

folder = scratch()
settings = ["--set", "storage.segment=1MiB", "--set", "storage.capacity=40MiB"]
must("up", "--dir", folder, "--storage", 4, "--storage-loops", 2, "--shards", 4, "--engines", 1, *settings)
command("down", "--dir", folder)
c = Nodes(folder + "/cluster.toml")
c.start()
given(c.healthy(), "the cluster didn't start")
log, tags = Client([c.nodes["engine0"]["address"]], timeout=30), {}
for number in range(100):
    before = [shard["records"] for shard in c.status()["shards"]]
    log.append(f"tag/{number}", "")
    grown = [shard["id"] for shard in c.status()["shards"] if shard["records"] > before[shard["id"]]]
    if len(grown) == 1:
        tags[grown[0]] = f"tag/{number}"
    if len(tags) == 4:
        break
for shard in option("--large", "12")[: 1 if CONTROL else 2]:
    for _ in range(22 * 16):
        log.append(tags[int(shard)], bytes(MIB // 16))
time.sleep(2)
for name in c.named("storage"):
    status, said = c.cli("member", "drain", name)
    if status != 0:
        sizes = {
            f"{loop.parent.name}/{loop.name}": sum(it.stat().st_size for it in loop.iterdir()) // MIB
            for loop in sorted(Path(folder).glob("storage?/*/"))
            if loop.is_dir()
        }
        homes = [shard["replicas"] for shard in c.status()["shards"]]
        verdict(False, f"draining {name}: {said}. Of 40 MiB, the loops have {sizes}. The shards: {homes}")
    given(c.cli("member", "add", name, "--config", c.file)[0] == 0, "the node wasn't added again")
verdict(True, "every node was drained")
