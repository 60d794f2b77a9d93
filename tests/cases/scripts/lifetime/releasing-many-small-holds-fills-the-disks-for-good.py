"""Once held records take half of a loop's space, a new hold fails with `disk_full`, and the remedy is to
release tags and trim. Here tags with one record of 20 bytes each are held until that error comes, on disks of
32 MiB. The operator then releases them all, and trims whenever the releases stop. If that doesn't help, he
also restarts the storage nodes. Every tag must get released, and appends must work again. --control: the
records have 2,000 bytes, so fewer tags bring the same error.
"""

import signal
import time

from kit.case import CONTROL, given, until, verdict
from kit.lifetime import attempt
from kit.rooms import SmallDisks
from metalog import MetalogError, request

disks = SmallDisks(storage=3, shards=1, mib=32)
c, log = disks.nodes, disks.log
data = bytes(2000 if CONTROL else 20)

held, refusal = [], None
while refusal is None:
    tags = [f"parcel/{len(held) + n}" for n in range(200)]
    answers = log.gather([request.append(tag, data, hold=True, timeout=2) for tag in tags])
    refusal = next((it for it in answers if isinstance(it, MetalogError)), None)
    held += tags
given(refusal.code == "disk_full", f"a hold failed with {refusal!r}")
print(f"after {len(held)} tags, with {disks.percent_used()} percent used: {refusal}", flush=True)

total, worked_at, restarted = len(held), time.monotonic(), False
while held and time.monotonic() < worked_at + 35:
    tags, held = held[:200], held[200:]
    answers = log.gather([request.release(tag, timeout=2) for tag in tags])
    failed = [tag for tag, it in zip(tags, answers, strict=False) if isinstance(it, MetalogError)]
    if len(failed) < len(tags):
        worked_at = time.monotonic()
    if failed:
        held = failed + held
        trimmed = attempt(lambda: log.trim(log.tail() + 1)) or "done"
        time.sleep(3)
        print(f"{len(held)} are still held; trim: {trimmed}; {disks.percent_used()} percent used", flush=True)
    if time.monotonic() > worked_at + 15 and not restarted:
        restarted = True
        for name in c.named("storage"):
            c.stop(name, how=signal.SIGTERM)
            c.start(name)

attempt(lambda: log.trim(log.tail() + 1))
appends = until(
    lambda: not isinstance(attempt(lambda: log.append("other", "x", timeout=2)), str), 5 if held else 40
)
verdict(
    not held and appends,
    f"{total - len(held)} of {total} tags were released, appends {'work' if appends else 'fail'}, "
    f"and the disks are "
    f"{disks.percent_used()} percent full: {c.cli('status')[1].splitlines()[0]}",
)
