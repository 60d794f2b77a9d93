"""A queue has a leased job, and a later one that is acknowledged. Its engine dies, the disks fill up, and the
queue is released and trimmed. Right: the acknowledged job isn't delivered again, and a job that was put after
the queue's last use is. --control: the disks have room.
"""

import signal

import metalog
from kit.case import CONTROL, given, scratch, sh, until, verdict
from kit.lifetime import attempt
from kit.nodes import nodes_from_up

flags = ["--set", "retention.ids=1s", "--set", "storage.segment=1MiB"]
c = nodes_from_up(scratch(), "--storage", 3, "--engines", 2, "--shards", 1, *flags, start=False)
for name in c.named("storage"):
    own, aside = f"{c.dir}/{name}", scratch()
    sh(f"mv {own}/* {aside} && mount -t tmpfs -o size=16m tmpfs {own} && mv {aside}/* {own}")
c.start()
given(c.healthy(), "the cluster didn't start")
first, log = (metalog.Client([c.nodes[name]["address"]], timeout=30) for name in ("engine1", "engine0"))
payouts = metalog.Queue(first, "payouts", lease=3600)
payouts.put("leased")
payouts.put("done")
payouts.take(2)[1].ack()
payouts.put("later")
c.stop("engine1", how=signal.SIGKILL)
for size in () if CONTROL else (100_000, 1000, 0):
    is_full = until(
        lambda size=size: attempt(lambda: log.append("filler", "x" * size, timeout=1)) == "disk_full", 60, 0
    )
    given(is_full, "the disks didn't fill")
log.release("payouts")
log.trim(log.tail() + 1)
given(until(lambda: not isinstance(attempt(lambda: log.append("filler", "", timeout=1)), str), 60), "no room")
again = [job.body for job in metalog.Queue(log, "payouts").take(3, wait=1)]
verdict(again == ["later"], f"the deleted queue delivered {again}")
