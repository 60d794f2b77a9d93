"""docs/configuration.md: "A storage node with a list holds only these shards". A dead node that has
pinned_shards is replaced by the steps of docs/operations.md, with a new node that has the same list. The
command must succeed, and the new node must hold shard 0 and no other, at the latest after a restart of
all nodes. The control does the same without any list.
"""

import os
import signal
import time

from kit.case import CONTROL, given, must_run, scratch, verdict
from kit.hosts import Local, append

root = scratch()


def pin(names, shards):
    for name in names:
        c.edit(f'name = "{name}"\n', f'name = "{name}"\npinned_shards = {shards}\n')


def placement():
    return [sorted(shard["replicas"]) for shard in c.status()["shards"]]


c = Local(root + "/c", "--storage", 6, "--shards", 4, "--engines", 1)
c.must("down")
must_run("sh", "-c", f"rm -r {c.dir}/s*/loop-*")  # So it is founded with its pins.
pin([] if CONTROL else ["storage3", "storage4", "storage5"], [0])
c.must("up")
given(len(append(c.url(), "before", 30)) == 30, "appends failed")
os.kill(c.node("storage3")["pid"], signal.SIGKILL)
with open(c.file, "a") as file:
    file.write(
        '\n[[node]]\nname = "fresh"\nrole = "storage"\naddress = "127.0.0.1:9000"\ndomain = "fresh"\ndir '
        '= "fresh"\npid_file = "run/fresh.pid"\n'
    )
pin([] if CONTROL else ["fresh"], [0])
status, out = c.run("member", "replace", "storage3", "fresh", timeout=30)
c.must("down")
c.must("up")
time.sleep(5)
held = [shard for shard, nodes in enumerate(placement()) if "fresh" in nodes]
verdict(
    status == 0 and (CONTROL or held == [0]),
    f"member replace ended with {status} ({out.splitlines()[-1]}). After a restart of all nodes, "
    f"the new node holds the shards {held}, and status --check ends with {c.run('status', '--check')[0]}",
)
