"""`hold_if_new` holds only if its record is the tag's first. Here a plain append and then one with
`hold_if_new` wait for a shard whose followers are paused, while the log is trimmed with --forget. The second
record isn't the tag's first in any order, so the tag must not be held. The control trims without --forget.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from kit.case import CONTROL, given, scratch, verdict
from kit.nodes import nodes_from_up
from metalog import Client, MetalogError

c = nodes_from_up(scratch(), "--storage", 6, "--shards", 2, "--engines", 1, "--set", "retention.ids=0")
address = c.nodes["engine0"]["address"]
log, shards = Client(address), c.status()["shards"]
followers = [r["node"] for r in shards[0]["replica_status"] if r["node"] != shards[0]["primary"]]
given(not {r["node"] for r in shards[1]["replica_status"]} & set(followers), "the shards share a node")


def answers(tag):
    try:
        return bool(Client(address, timeout=0.5).append(tag, "probe"))
    except MetalogError:
        return False


with ThreadPoolExecutor(16) as pool:
    c.send(signal.SIGSTOP, *followers)
    works = dict(zip(tags := [f"t{n}" for n in range(12)], pool.map(answers, tags), strict=True))
    c.send(signal.SIGCONT, *followers)
    given(len(set(works.values())) == 2 and c.healthy(), "no tag on each shard")
    tag, other = min(works, key=works.get), max(works, key=works.get)
    log.trim(log.append(tag, "earlier life").seq + 1, forget=True)
    given(log.latest(tag) is None, "the tag isn't new")

    shard = c.status()["shards"][0]
    followers = [r["node"] for r in shard["replica_status"] if r["node"] != shard["primary"]]
    c.send(signal.SIGSTOP, *followers)
    first = pool.submit(Client(address).append, tag, "first")
    time.sleep(0.03)
    second = pool.submit(Client(address).append, tag, "second", hold="if_new")
    time.sleep(0.03)
    log.append(other, "x")
    trim = pool.submit(log.trim, log.append(other, "x").seq + 1, forget=not CONTROL)
    time.sleep(0.05)
    c.send(signal.SIGCONT, *followers)
    trim.result()
    given(first.result().seq < second.result().seq, "the second came first")
held = list(log.held(tag))
verdict(not held, f"the records are {[(r.seq, r.data) for r in log.records(tag)]}, and held is {held}")
