"""The cluster works with f replicas of each shard failed. A storage node once fails to write its `owner`
file (a passing write error at the first boot of its folder), and goes on serving. A fourth node is added,
so a shard moves away from it. Later one other node is down, and the first is restarted. Right: appends to
every shard work within 25 s. --control: no write error.
"""

import os
import shutil
import signal
import time

from kit.case import CONTROL, given, until, verdict
from kit.disks import Disks
from kit.local import Engine

with Disks(shards=4) as c:
    node = c.stores[0]
    c.stop(node)
    shutil.rmtree(f"{c.dir}/{node}/loop-0")
    obstacle = f"{c.dir}/{node}/loop-0/owner.new"
    os.makedirs(os.path.dirname(obstacle) if CONTROL else obstacle)  # Stands in for one failed write or sync.
    c.run("up")
    c.settle()
    if not CONTROL:
        given(until(lambda: "can't label its folder" in c.log(node), 5), "the label was written")
        os.rmdir(obstacle)
    tags = [f"t/{i}" for i in range(32)]
    for tag in tags:
        c.put(tag, "first", b"x")
    c.run("member", "add", "storage3", "--role", "storage")

    def shards():
        return c.status()["shards"]

    given(
        until(
            lambda: (
                all(len(s["replicas"]) == 3 for s in shards())
                and sum("storage3" in s["replicas"] for s in shards()) == 3
            ),
            30,
        ),
        "no moves",
    )
    c.settle()
    time.sleep(5)
    gone = [s for s in shards() if node not in s["replicas"]]
    given(gone, "no shard has left the node")
    down = next(name for name in gone[0]["replicas"] if name != "storage3")
    c.stop(node)
    c.stop(down, how=signal.SIGKILL)
    c.start(node)

    def all_work():
        return all(c.engine(1).append(tag, "second", b"y")[0] in (200, 201) for tag in tags)

    works = until(all_work, 25)
    stalled = [s["id"] for s in shards() if "needs" in s["problem"]]
    said = Engine(c.known[node]["http"]).get("/healthz")[1]
    verdict(
        works,
        f"only {down} is down, and "
        + (
            "every shard takes appends"
            if works
            else f"shards {stalled} take no appends after 25 s; {node} says: {said}"
        ),
    )
