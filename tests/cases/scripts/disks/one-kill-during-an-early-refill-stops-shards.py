"""The cluster keeps working while no more than f replicas of each shard have a fault. Three nodes are 78%
full, and a fourth is added. Once the replicas have moved, one node is killed. The network carries 40 Mbit/s
from then on, so that a small log stands in for a large one. Right: every append succeeds within 5 s.
--control: the nodes have twice the room, so none empties its folder.
"""

import os
import shutil
import signal

from kit.callers import send_all
from kit.case import BIN, CONTROL, given, needs, scratch, sh, spawn, until, verdict
from kit.hosts import Local
from metalog import Client, request

needs(shutil.which("tc"), "tc")
OLD = ["storage0", "storage1", "storage2"]
capacity = f"storage.capacity={300 if CONTROL else 150}MiB"
settings = "storage.segment=1MiB", "sequencer.file=1MiB", "cluster.local_transport=tcp", capacity
c = Local(scratch() + "/c", "--shards", 12, "--engines", 1, *(f"--set={it}" for it in settings))
log = Client(c.node("engine0")["address"], timeout=60)
for first in range(0, 117 * 64, 64):
    send_all(log, [request.append(f"t{first + i}", os.urandom(16384)) for i in range(64)])
pids = {name: c.node(name)["pid"] for name in OLD}


def emptied():
    return [name for name in OLD if len(os.listdir(f"{c.dir}/{name}/loop-0")) < 60]


adding = spawn(BIN, "member", "add", "storage3", "--role", "storage", "--dir", c.dir)
given(until(lambda: emptied() or adding.poll() == 0, 90, 0.005), "the node wasn't added")
refilling = until(emptied, 5, 0.005)
sh("ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 40mbit burst 128k latency 20ms")
os.kill(next(pid for name, pid in pids.items() if name not in refilling), signal.SIGKILL)
failures = []
for _ in range(6):
    answers = log.gather([request.append(f"n{i}", "x", timeout=5) for i in range(48)])
    failures.append(sum(isinstance(it, Exception) for it in answers))
status = c.run("status")[1].splitlines()[0]
verdict(not any(failures), f"{refilling} emptied its folder. Of 48 appends, {failures} failed. {status}")
