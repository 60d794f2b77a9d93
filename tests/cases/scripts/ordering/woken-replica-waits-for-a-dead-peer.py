"""One storage node of three is paused for 5 s under load. It is woken, and a moment later another is killed,
so only one is ever down. The third has all that the woken one lacks. Right: appends to all shards work again
within 2.5 s. The kill must come while the woken node still reads old frames, so there are four rounds with
different gaps. In the control the first node is restarted instead of woken, so it lacks as much, and must
also boot.
"""

import signal
import subprocess
import time

from kit.case import BIN, CONTROL, given, spawn, until, verdict
from kit.network import Net

with Net(engines=1, shards=6, settings='local_transport = "tcp"') as c:
    tags = [tags[0] for tags in c.tags_by_shard("engine0")]
    flags = "--rate 150000 --record-bytes 64 --threads 2 --seconds 9 --warmup 0 --trim 0"
    waits = []
    for gap in 0.01, 0.005, 0.02, 0.01:
        load = spawn(
            BIN, "bench", "--endpoint", c.address("engine0"), *flags.split(), stdout=subprocess.DEVNULL
        )
        time.sleep(1)
        c.send("storage1", signal.SIGSTOP)
        time.sleep(5)
        given(load.poll() is None, "the load has ended")
        if CONTROL:
            c.stop("storage1")
            c.start("storage1")
        else:
            c.send("storage1", signal.SIGCONT)
        time.sleep(gap)
        c.stop("storage2")
        began = time.monotonic()
        load.kill()
        until(lambda: all(c.append("engine0", tag, timeout=1)[0] == 201 for tag in tags), 30, 0.01)
        waits.append(round(time.monotonic() - began, 1))
        if waits[-1] >= 2.5:
            break
        c.start("storage2")
        given(until(lambda: c.cli("status", "--check").returncode == 0, 30), "it didn't become whole")
        time.sleep(2.5)  # Until the primaries are spread again.
    verdict(max(waits) < 2.5, f"appends worked again after {waits} s")
