"""A bulk load fills a cluster's only busy shard. Its primary's machine slows down over 4 s, until it runs for
only 1 ms in every 30. Both followers are sound, and have no requests of their own.

Right: within 5 s more a follower is the primary, as in 0.6.0. The control stops the primary altogether.
"""

import os
import signal
import time

from kit.case import BIN, CONTROL, given, scratch, spawn, verdict
from kit.nodes import nodes_from_up
from metalog import Client

c = nodes_from_up(
    scratch(),
    *("--storage", 3, "--engines", 1, "--shards", 1),
    *("--set", "retention.age=3s", "--set", "storage.segment=16MiB"),
)
address = c.nodes["engine0"]["address"]
client = Client([address], timeout=30)
spawn(
    *(BIN, "bench", "--endpoint", address, "--functions", 60_000, "--threads", 1),
    *("--record-bytes", 64, "fill", "--records", 10**8),
)


def primaries():
    return {node["name"]: node["primaries"] for node in c.status()["nodes"] if node.get("primaries")}


def rate_during(action, *words):
    began, first = time.monotonic(), client.tail()
    action(*words)
    return round((client.tail() - first) / (time.monotonic() - began))


def throttle(seconds, stop_s):
    pid, end = c.processes[weak].pid, time.monotonic() + seconds
    while time.monotonic() < end:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(seconds if CONTROL else stop_s)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.001)


time.sleep(2)
sound = rate_during(time.sleep, 2)
given(sound > 0, "there is no load")
before = primaries()
weak = next(iter(before))
for stop_s in 0.003, 0.006, 0.012, 0.02:
    throttle(1, stop_s)
weakened = rate_during(throttle, 5, 0.029)
for name in c.named("sequencer"):
    print(*(line for line in c.log(name).split("\n") if "fails over" in line or "another primary" in line))
after = primaries()
verdict(
    after.get(weak, 0) < before[weak],
    f"{weak} is weak. The primaries were {before}, and are {after}. "
    f"The appends a second were {sound}, and then {weakened}",
)
