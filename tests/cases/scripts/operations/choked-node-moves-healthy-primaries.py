"""One storage node of three gets no large packets, under appends with further tags. Right: once its shards
have moved, they stay put: no shard changes its primary more than twice in 25 s. --control: no further tags.
"""

import itertools
import random
import threading
import time

from kit.case import CONTROL, option, sh, verdict
from kit.network import Net

with Net(routed=True, shards=6, engines=1) as c:
    tags = [found[0] for found in c.tags_by_shard("engine0")]

    def load(caller, size):
        for i in itertools.count():
            home, further = random.sample(tags, 2)
            more = {} if CONTROL else {"also": further}
            c.http("engine0", 3).append(home, f"{caller}-{i}", bytes(size), timeout=1, **more)
            time.sleep(0.05)

    def epochs():
        return [shard["epoch"] for shard in c.status()["shards"]]

    for args in enumerate([4096, option("--size", 1050)] * 4):
        threading.Thread(target=load, args=args, daemon=True).start()
    time.sleep(1)
    sh(f"tc qdisc add dev v{c.number['storage0']} root tbf rate 100mbit burst 1400 limit 1000000")
    time.sleep(10)
    before = epochs()
    time.sleep(25)
    moves = [now - then for now, then in zip(epochs(), before, strict=True)]
    verdict(max(moves) <= 2, f"moves by shard: {moves}; {c.cli('status').stdout.splitlines()[0]}")
