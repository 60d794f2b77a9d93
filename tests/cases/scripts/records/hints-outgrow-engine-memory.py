"""An engine with two loops and engine.memory of 64 MiB, on a cluster of 2,048 shards, has 500 blocking
reads at a time, of changing tags, while small records are appended. Right: it grows by no more than twice
engine.memory. --control reads without a wait.
"""

import threading
import time

from kit.case import CONTROL, verdict
from kit.network import Net
from metalog import request

with Net(shards=2048, engine_loops=2, settings='[engine]\nmemory = "64MiB"') as c:
    writer, readers = c.client("engine1", timeout=20), [c.client("engine0", timeout=20) for _ in range(2)]
    before = c.peak_mib("engine0")
    for turn in range(24):
        tags = [f"t/{turn}/{i}" for i in range(500)]
        waits = [
            threading.Thread(
                target=r.gather, args=([request.read(t, wait=0 if CONTROL else 5) for t in tags[i::2]],)
            )
            for i, r in enumerate(readers)
        ]
        for thread in waits:
            thread.start()
        time.sleep(0.15)
        writer.gather(request.append(t, b"x") for t in tags)
        for thread in waits:
            thread.join()
    peak = c.peak_mib("engine0")
    verdict(
        peak - before <= 128,
        f"with engine.memory = 64 MiB, the engine's peak went from {before} to {peak} MiB",
    )
