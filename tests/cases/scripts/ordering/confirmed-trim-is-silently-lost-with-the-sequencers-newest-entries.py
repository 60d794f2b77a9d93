"""docs/promises.md: if every sequencer loses the metalog's newest entries, "storage nodes give them back, or
the cluster stops if they [...] end in commands that it took while no such node answered". The storage nodes
are stalled, and a trim, an erasure and a quota are asked for. Then all machines fail, and the sequencers'
disks lack their last seconds. Right: each command that was confirmed is in force afterwards, or the cluster
doesn't serve. --control: the storage nodes aren't stalled, so they witness the commands.
"""

import shutil
import signal
import time

from kit.case import CONTROL, finish, given, scratch, until, verdict
from kit.nodes import nodes_from_up

c = nodes_from_up(scratch(), "--storage", 3, "--sequencers", 3, "--shards", 1, "--engines", 1)
sequencers, stores = c.named("sequencer"), c.named("storage")
c.put("old", "1", b"obsolete")
person = c.put("person", "1", b"personal")
time.sleep(1.5)

c.send(signal.SIGSTOP, *sequencers)
for name in sequencers:
    shutil.copytree(f"{c.dir}/{name}", f"{c.dir}/{name}.synced")
c.send(signal.SIGCONT, *sequencers)
if not CONTROL:
    c.send(signal.SIGSTOP, *stores)
    time.sleep(2.5)
commands = {
    "the trim": (["trim", "--before", person], lambda: "obsolete" not in c.cli("read", "old")[1]),
    "the quota": (["quota", "set", "acme", "--rate", 10], lambda: "acme" in c.cli("quota", "list")[1]),
    "the erasure": (["erase", "person"], lambda: "personal" not in c.cli("read", "person")[1]),
}
confirmed = [name for name, (words, _) in commands.items() if c.cli(*words, "--timeout", 3)[0] == 0]
print("confirmed:", confirmed)
given(not CONTROL or len(confirmed) == 3, "a command failed on a healthy cluster")

c.stop()
for name in sequencers:
    shutil.rmtree(f"{c.dir}/{name}")
    shutil.move(f"{c.dir}/{name}.synced", f"{c.dir}/{name}")
c.start()
if not confirmed or not until(lambda: c.cli("append", "new", "x", "--timeout", 2)[0] == 0, 20):
    verdict(not CONTROL, "nothing was confirmed, or the cluster has stopped")
health = "passes" if c.healthy() else "fails"
findings = [(name, commands[name][1]()) for name in confirmed]
finish(
    [
        (name, holds, f"{'in force' if holds else 'gone'}, and `status --check` {health}")
        for name, holds in findings
    ]
)
