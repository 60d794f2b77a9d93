"""docs/lifetime.md: the log keeps the room free that held tags' copies and releases will need. Here four
loops share each disk of 96 MiB. Tags with 20 bytes are held until `disk_full` comes, and plain records fill
the rest. The operator trims and releases every tag. If that stalls, he trims again and restarts the storage
nodes. Right: every tag gets released, and every shard takes appends again. --control: each disk has one loop.
"""

import signal
import time

from kit.case import CONTROL, given, until, verdict
from kit.lifetime import attempt
from kit.rooms import SmallDisks
from metalog import MetalogError, request

disks = SmallDisks(storage=3, shards=4, mib=96, loops=1 if CONTROL else 4)
c, log = disks.nodes, disks.log


def errors_of(requests):
    return [it for it in log.gather(requests) if isinstance(it, MetalogError)]


def trim():
    attempt(lambda: log.trim(log.tail() + 1))


def release(tags):
    began, restarted = time.monotonic(), False
    while errors_of([request.release(tag, timeout=5) for tag in tags]):
        trim()
        if time.monotonic() > began + 60:
            return False
        if time.monotonic() > began + 20 and not restarted:
            restarted = True
            for name in c.named("storage"):
                c.stop(name, how=signal.SIGTERM)
                c.start(name)
    return True


def takes_appends():
    trim()
    return not errors_of([request.append(tag, "x", timeout=2) for tag in disks.tags.values()])


batches, errors = [], []
while not errors:
    batches.append([f"parcel/{len(batches)}/{n}" for n in range(500)])
    errors = errors_of([request.append(tag, bytes(20), hold=True, timeout=10) for tag in batches[-1]])
given(errors[0].code == "disk_full", f"a hold failed with {errors[0]!r}")
plain, errors = [*disks.tags.values()] * 32, []
while len(errors) < len(plain):
    errors = errors_of([request.append(tag, bytes(32768), timeout=1) for tag in plain])
print(f"{500 * len(batches)} tags are held, with {disks.percent_used()} percent used", flush=True)

trim()
time.sleep(25)
while batches and release(batches[-1]):
    batches.pop()
verdict(
    not batches and until(takes_appends, 60, 2),
    f"{500 * len(batches)} tags are left, and the disks are {disks.percent_used()} percent full: "
    f"{c.cli('status')[1].splitlines()[0]}",
)
