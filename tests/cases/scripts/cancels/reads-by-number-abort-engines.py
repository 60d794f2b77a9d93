"""Four Python AsyncClients make 10,000 reads by number at once, on a sound cluster of 4,096 shards. Right:
the engine stays up, and makes reads wait or refuses them. --control reads the same records by tag. The
engine takes about 3 GB first: the case stops it at 6 GB.
"""

import time

from kit.case import CONTROL, verdict
from kit.network import Net
from metalog import request

with Net(shards=4096, engines=1) as c:
    c.client("engine0", timeout=30).gather(request.append(f"t/{i}", b"x") for i in range(15000))
    peak = c.flood(
        "engine0",
        [request.latest(f"t/{i}") if CONTROL else request.by_seq(i % 1000 + 1) for i in range(10000)],
        6000,
        55,
    )
    time.sleep(1)
    checks = [line[line.find("src/") :] for line in c.log("engine0").splitlines() if "CHECK" in line]
    verdict(
        not c.ended() and not checks and peak < 6000,
        f"the engine's peak was {peak} MiB; ended: {c.ended() or 'none'} {checks[-1] if checks else ''}",
    )
