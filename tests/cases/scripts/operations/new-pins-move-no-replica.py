"""docs/configuration.md: "A storage node with a list holds only these shards, and they stay on the nodes
that list them". Three of six nodes get pinned_shards = [0], and all nodes are restarted. Shard 0 must
move to them and the others off them, or else status --check must fail. The control founds the cluster
with those pins.
"""

from kit.case import CONTROL, must_run, scratch, until, verdict
from kit.hosts import Local

root = scratch()


def pin(names, shards):
    for name in names:
        c.edit(f'name = "{name}"\n', f'name = "{name}"\npinned_shards = {shards}\n')


def placement():
    return [sorted(shard["replicas"]) for shard in c.status()["shards"]]


c = Local(root + "/c", "--storage", 6, "--shards", 4, "--engines", 1)
c.must("down")
if CONTROL:
    must_run("sh", "-c", f"rm -r {c.dir}/s*/loop-*")
PINNED, OTHERS = ["storage3", "storage4", "storage5"], ["storage0", "storage1", "storage2"]
pin(PINNED, [0])
c.must("up")
obeyed = until(lambda: placement() == [PINNED] + [OTHERS] * 3, 20)
check = c.run("status", "--check")[0]
verdict(obeyed or check != 0, f"the shards are on {placement()}, and status --check ends with {check}")
