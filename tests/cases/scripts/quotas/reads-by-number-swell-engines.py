"""Four Python AsyncClients make 30,000 reads by number at once, on a sound cluster of 1,024 shards. Right:
the engine stays within twice engine.memory (512 MiB), by making reads wait or refusing them. --control
reads the same records by tag.
"""

from kit.case import CONTROL, verdict
from kit.network import Net
from metalog import request

with Net(shards=1024, engines=1) as c:
    c.client("engine0", timeout=20).gather(request.append(f"t/{i}", b"x") for i in range(12000))
    before = c.peak_mib("engine0")
    peak = c.flood(
        "engine0",
        [
            request.latest(f"t/{i % 10000}") if CONTROL else request.by_seq(i % 10000 + 1)
            for i in range(30000)
        ],
        1000,
        30,
    )
    verdict(
        peak <= 512 and not c.ended(),
        f"the engine's peak went from {before} to {peak} MiB (the case stops at 1,000); ended: "
        f"{c.ended() or 'none'}",
    )
