"""A tag has 100,000 records, all in memory, and a writer adds to it. The cluster has 120 engines, 27 relays
and f = 2. Four readers on every engine begin to take large pages of the tag, each one page at a time with the
usual timeout of 10 s. There is no fault. Afterwards eight readers show what the machine can carry. Right: the
many got at least a quarter of the bytes a second that the eight get. With --control they ask for pages of
1,000 records.
"""

import collections
import contextlib
import random
import threading
import time

import metalog
from kit.backlogs import metrics
from kit.case import CONTROL, option, scratch, verdict
from kit.nodes import nodes_from_up
from kit.wire import Wire, read_body
from metalog import request

READ, PAGE, F = 5, 6, option("--f", 2)
TAG = option("--tag", "hot")  # An empty one makes the reads scans.
c = nodes_from_up(
    scratch(),
    *("--f", F, "--storage", 2 * F + 1, "--engines", option("--engines", 120)),
    *("--relays", option("--relays", 27), "--relay-loops", 1),
)
engines = c.named("engine")
client = metalog.Client([c.nodes["engine0"]["address"]], timeout=30)
for batch in range(100):
    client.call(request.append_batch("hot", [metalog.Entry(bytes(256), f"{batch}/{i}") for i in range(1000)]))


def read_for(seconds, names, limit):
    seen, end, readers = collections.Counter(), time.monotonic() + seconds, []

    def read(name):
        wire = Wire(int(c.nodes[name]["address"].rpartition(":")[2]), timeout=60)
        while time.monotonic() < end:
            kind, body = wire.ask(READ, read_body(TAG, after=random.randrange(80_000), limit=limit), 10_000)
            if time.monotonic() < end:
                seen.update({"pages": 1, "bytes": len(body)} if kind == PAGE else {"failures": 1})

    for name in names:
        readers.append(threading.Thread(target=read, args=(name,), daemon=True))
        readers[-1].start()
    for reader in readers:
        reader.join()
    return seen["bytes"] / seconds / 1e6, seen


def write():
    while True:
        with contextlib.suppress(metalog.MetalogError):
            client.append("hot", b"w", timeout=1)
        time.sleep(0.02)


threading.Thread(target=write, daemon=True).start()
rate, seen = read_for(option("--watch", 20), engines * option("--readers", 4), 1000 if CONTROL else 100_000)
usual, _ = read_for(2, engines[:8], 100_000)
print({it: metrics(c, "engine9").get(f"engine_{it}_total") for it in ("reads", "fetches", "hedges")})
verdict(
    rate >= usual / 4,
    f"eight readers got {usual:.0f} MB/s, and all of them {rate:.0f} MB/s, in {seen['pages']} pages. "
    f"{seen['failures']} reads failed",
)
