"""Shard 2 is paused. Once a second, a caller appends a record with tags on shards 0, 1 and 2, and waits, as
it may. Another caller appends with if_last to the tag on shard 1 alone. Right: that is answered as usual,
since it has no tag of the paused shard. --control leaves the first caller out.
"""

import signal
import threading
import time

from kit.case import CONTROL, verdict
from kit.network import Net

with Net(shards=3, f=0, pinned={f"storage{i}": [i] for i in range(3)}) as c:
    (a,), (b,), (down,) = [tags[:1] for tags in c.tags_by_shard("engine0")]
    last = c.fill("engine0", 1, b)
    c.send("storage2", signal.SIGSTOP)

    def keep_appending():
        while not CONTROL:
            threading.Thread(
                target=lambda: c.append("engine0", a, also=[b, down], timeout=10), daemon=True
            ).start()
            time.sleep(1)

    threading.Thread(target=keep_appending, daemon=True).start()
    time.sleep(1.5)
    began = time.monotonic()
    status, answer = c.append("engine1", b, if_last=last, timeout=15)
    took = time.monotonic() - began
    verdict(
        status in (200, 201) and took < 3,
        f"the conditional append on a sound shard gave {status} {answer} after {took:.1f} s; a plain one "
        f"gave {c.append('engine1', b)[0]}",
    )
