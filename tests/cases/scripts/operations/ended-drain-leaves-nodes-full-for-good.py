"""docs/operations.md: to "empty a storage node for a while", run `member drain`, and later `member add`.
Four storage nodes are 85% full, so three can't hold the log. One is drained, which fills the others, and
the operator ends the drain. Right: the drain is refused, or the cluster is healthy again soon after it has
ended, since the same nodes held the same log before. In the control the nodes are half full, so the drain
fits.
"""

import os

import metalog
from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Hosts
from metalog import request

LOG_MIB = 30 if CONTROL else 54
TAGS = [f"parcel/{n}" for n in range(2048)]
SETTINGS = ["--set", "storage.segment=2MiB", "--set", "storage.capacity=50MiB"]

c = Hosts(scratch() + "/c", [f"127.0.0.{n}" for n in range(2, 6)], "--shards", 8, *SETTINGS)
c.start()
given(c.healthy(), "the cluster didn't become healthy")


def count_failures(tags, size, timeout):
    with metalog.Client([c.nodes["engine0"]["address"]], timeout=timeout) as client:
        results = client.gather(request.append(tag, os.urandom(size)) for tag in tags)
    return sum(isinstance(result, Exception) for result in results)


def summary():
    return c.cli("status")[1].splitlines()[0]


for number in range(LOG_MIB):
    given(count_failures(TAGS[number % 4 :: 4], 2048, 30) == 0, "the log doesn't fit")
given(c.healthy(), "the cluster isn't healthy with its data")
print("MiB on each node:", [n["stored_bytes"] >> 20 for n in c.status()["nodes"] if n["role"] == "storage"])

c.cli("member", "drain", "storage0", timeout=20)
print("after the drain:", summary())
status, said = c.cli("member", "add", "storage0", "--config", c.file)
print(f"member add exits with {status}:", said.splitlines()[-1])
healthy = until(lambda: count_failures(TAGS[:64], 1, 3) == 0 and c.healthy(1), 120, gap=5)
print(c.cli("status")[1])
verdict(healthy, f"{'after' if healthy else 'two minutes after'} the drain has ended: {summary()}")
