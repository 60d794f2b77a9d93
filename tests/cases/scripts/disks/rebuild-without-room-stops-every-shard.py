"""docs/promises.md: the cluster keeps working while no more than f replicas of each shard are faulty. Four
storage nodes are 80% full, and one is killed. Each shard still has two replicas with room. Right: appends
go on after `sequencer.rebuild_after` too, so the cluster begins no rebuild that fills the healthy nodes, or
takes it back. In the control that time isn't reached.
"""

import os
import time

import metalog
from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Hosts
from metalog import request

TAGS = [f"parcel/{n}" for n in range(2048)]
SETTINGS = ["--set", "storage.segment=2MiB", "--set", "storage.capacity=50MiB"]
SETTINGS += ["--set", f"sequencer.rebuild_after={'1h' if CONTROL else '10s'}"]

c = Hosts(scratch() + "/c", [f"127.0.0.{n}" for n in range(2, 6)], "--shards", 8, *SETTINGS)
c.start()
given(c.healthy(), "the cluster didn't become healthy")


def count_failures(tags, size, timeout):
    with metalog.Client([c.nodes["engine0"]["address"]], timeout=timeout) as client:
        results = client.gather(request.append(tag, os.urandom(size)) for tag in tags)
    return sum(isinstance(result, Exception) for result in results)


for number in range(52):
    given(count_failures(TAGS[number % 4 :: 4], 2048, 30) == 0, "the log doesn't fit")
given(c.healthy(), "the cluster isn't healthy with its data")
print("MiB on each node:", [n["stored_bytes"] >> 20 for n in c.status()["nodes"] if n["role"] == "storage"])

c.stop("storage0")
given(count_failures(TAGS[:64], 1, 8) == 0, "appends fail right after the kill")
time.sleep(25)
serves = until(lambda: count_failures(TAGS[:64], 1, 3) == 0, 60, gap=2)
failed = count_failures(TAGS[:64], 1, 3)
verdict(serves, f"with one node down, {failed} of 64 appends fail: {c.cli('status')[1].splitlines()[0]}")
