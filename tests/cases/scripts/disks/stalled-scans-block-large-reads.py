"""Shard 1 is paused, and eight clients scan the log and wait for it, as they may. Right: a read of 2 MB of
a tag on shard 0 is answered as usual. --control leaves the scans out.
"""

import contextlib
import signal
import threading
import time

from kit.case import CONTROL, given, verdict
from kit.network import Net

with Net(shards=2, storage=2, f=0, pinned={f"storage{i}": [i] for i in range(2)}) as c:
    (sound,), (down,) = [tags[:1] for tags in c.tags_by_shard("engine0")]
    start = c.fill("engine0", 1, sound)
    for _ in range(100):
        for tag in (down, sound):
            given(c.append("engine0", tag, b"x" * 20000)[0] == 201, "an append failed")
    given(c.client("engine0").read(after=start).records, "the scan is empty")
    c.send("storage1", signal.SIGSTOP)

    def scan():
        with contextlib.suppress(Exception):
            c.client("engine0").read(after=start, timeout=30)

    for _ in range(0 if CONTROL else 8):
        threading.Thread(target=scan, daemon=True).start()
    time.sleep(2)
    began = time.monotonic()
    status, page = c.http("engine0").get(tag=sound, timeout=10)
    took = time.monotonic() - began
    verdict(
        status == 200 and took < 5,
        f"the read of a sound shard's tag gave {status} after {took:.1f} s: "
        f"{len(page['records']) if status == 200 else page}",
    )
