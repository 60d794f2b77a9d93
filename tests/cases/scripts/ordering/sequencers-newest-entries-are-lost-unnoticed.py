"""Every node is killed within a second of some appends, and every sequencer's disk loses the entries that
ordered them, as drives that lie about syncs do. The storage nodes' files are untouched. Right: the records
keep their numbers, or the cluster refuses to serve. The control waits two seconds before the kill.
"""

import shutil
import signal
import time

from kit.case import CONTROL, scratch, until, verdict
from kit.disks import read
from kit.nodes import nodes_from_up

c = nodes_from_up(scratch() + "/c", "--engines", 1, "--shards", 4, "--set", "sequencer.file=1MiB")
stores, sequencers, engine = c.named("storage"), c.named("sequencer"), c.engine()
acked = {}


def append():
    name = f"r{len(acked)}"
    acked[c.put(name, name, b"x", engine)] = name


def anchors():
    return [read(f"{c.dir}/{name}/loop-0/anchor") for name in stores]


def stop_soon_after_appends():
    """Copies the sequencers' folders before those. True if no storage node has saved its anchor since."""
    before = anchors()
    append()
    until(lambda: all(old != new for old, new in zip(before, anchors(), strict=True)), 2, 0.001)
    before = anchors()
    c.send(signal.SIGSTOP, *sequencers)
    for name in sequencers:
        shutil.copytree(f"{c.dir}/{name}", f"{c.dir}/{name}.old", dirs_exist_ok=True)
    c.send(signal.SIGCONT, *sequencers)
    for _ in range(8):
        append()
    time.sleep(2 if CONTROL else 0)
    c.send(signal.SIGSTOP, *stores)
    return CONTROL or anchors() == before


for tries_left in reversed(range(8)):
    time.sleep(1.5)
    if stop_soon_after_appends() or not tries_left:
        break
    c.send(signal.SIGCONT, *stores)
c.stop()
for name in sequencers:
    shutil.copytree(f"{c.dir}/{name}.old", f"{c.dir}/{name}", dirs_exist_ok=True)
c.start()

until(lambda: len(c.halted()) >= 2 or c.healthy(0), 25)
status, reply = c.engine().append("new", "new", b"x", timeout=5)
if status not in (200, 201):
    verdict(True, f"the cluster refuses to serve: {c.halted() or reply}")


def numbers_of(name):
    status, page = c.engine().get(tag=name, timeout=3)
    return [record["seq"] for record in page["records"]] if status == 200 else None


changed = {name: (seq, now) for seq, name in acked.items() if (now := numbers_of(name)) not in ([seq], None)}
verdict(
    not changed and reply["seq"] not in acked,
    f"{len(acked)} appends were acknowledged, and a new one gets {reply['seq']}; then and now: {changed}",
)
