"""docs/operations.md, on `member replace`: "A storage node's pins pass to the new one", and in a local
cluster the command creates the new node. Shard 0 is pinned to three nodes, and one of them is replaced.
Right: after `down` and `up` the shard still has three replicas, and so outlives the loss of one, or else
`status --check` fails. A refusal of the command is right too. The control does the same without any pins.
"""

import os
import signal

from kit.case import CONTROL, given, must_run, scratch, until, verdict
from kit.hosts import Local, append


def replicas():
    return sorted(c.status()["shards"][0]["replicas"])


c = Local(scratch() + "/c", "--storage", 6, "--shards", 2, "--engines", 1, "--set", "storage.segment=1MiB")
c.must("down")
must_run("sh", "-c", f"rm -r {c.dir}/s*/loop-*")  # So it is founded with its pins.
for name in [] if CONTROL else ["storage3", "storage4", "storage5"]:
    c.edit(f'name = "{name}"\n', f'name = "{name}"\npinned_shards = [0]\n')
c.must("up")
given(len(append(c.url(), "before", 30)) == 30, "appends failed")
status, said = c.run("member", "replace", replicas()[0], "fresh")
if status != 0:
    verdict(status is not None and len(replicas()) == 3, f"the command was refused: {said}")
given("fresh" in replicas() or CONTROL, "the new node didn't get the shard")
replaced = replicas()
c.must("down")
c.must("up")
until(lambda: len(replicas()) < 3, 15)
healthy = until(lambda: c.run("status", "--check")[0] == 0, 15)
restarted = replicas()
os.kill(c.node(restarted[-1])["pid"], signal.SIGKILL)
acked = append(c.url(), "after", 30, seconds=15)
verdict(
    len(restarted) >= 3 or not healthy,
    f"shard 0 was on {replaced} after the command, and is on {restarted} after a restart. status --check "
    f"{'passes' if healthy else 'fails'}. With {restarted[-1]} killed, {len(acked)} of 30 appends "
    f"in a row succeeded",
)
