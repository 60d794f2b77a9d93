"""One tenant replays 20,000 old histories at once from the disk, and another four at a time.
Right: the second one's median read takes at most 20 times as long as in calm.
"""

import time

from kit.case import given, verdict
from kit.strain import Strained

c = Strained({"storage.recent": "32MiB", "storage.live": "16MiB"})
loud, quiet = (c.token("--all", "--tenant", name) for name in ("loud", "quiet"))
few, many = "--records 400000 --per-tag 20 --name quiet", "--records 5000000 --per-tag 20 --name loud"
for data in (few, many):
    c.bench(f"fill {data} --functions 4000 --threads 3")


def replay(count, seed):
    return c.bench(f"replay {few} --replays {count} --seed {seed} --functions 4 --threads 1", quiet)[
        "read_ms"
    ]


calm = replay(200, 1)
c.start_bench(f"replay {many} --replays 2500000 --functions 20000 --threads 2", loud)
time.sleep(2)
beside = replay(40, 2)
given(sum(node.metric("storage_queued_fetches") for node in c.storage) > 0, "the flood ended too soon")
verdict(
    beside["p50"] <= 20 * calm["p50"],
    f"its median read took {calm['p50']} ms in calm, then {beside['p50']}, and the longest {beside['max']}",
)
