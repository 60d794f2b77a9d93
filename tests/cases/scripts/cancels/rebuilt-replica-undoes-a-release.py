"""Held tags are released, and a trim follows. A replica is rebuilt at once, and stays a little behind, while
its shard gets further releases and no record. Then it becomes the primary. Right: no released tag is held.
In the control its peers' packets aren't delayed.
"""

import shutil
import signal
import socket
import threading
import time

from kit.case import CONTROL, given, sh, until, verdict
from kit.network import Net
from metalog import request

GRACE = 15
TAGS = [f"order/{i}" for i in range(4000)]
EARLY = 100

with (
    Net(routed=True, sequencers=1, engines=1, shards=2, settings='[storage]\nsegment = "1MiB"') as c,
    c.client("engine0", timeout=30) as log,
):

    def shards():
        return c.status()["shards"]

    def is_whole():
        return all(replica["healthy"] for shard in shards() for replica in shard["replica_status"])

    def crowd_the_link():
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
            while not done.is_set():
                sender.sendto(bytes(1400), ("10.8.0.2", 9))

    def go_on_releasing():
        for first in range(EARLY, len(TAGS), 4):
            if done.wait(0.025):
                return
            log.gather([request.release(tag) for tag in TAGS[first : first + 4]])

    log.gather([request.append(tag, b"x", hold=True) for tag in TAGS])
    log.trim([log.append(f"filler/{i}", bytes(250_000)).seq for i in range(40)][-1] + 1)
    stored = {name: c.metric(name, "log_stored_bytes") for name in c.of("storage")}
    has_freed = until(lambda: all(c.metric(n, "log_stored_bytes") < stored[n] - 1e6 for n in stored), 40)
    given(has_freed, "the first trim freed nothing")

    log.gather([request.release(tag) for tag in TAGS[:EARLY]])
    records = [shard["records"] for shard in shards()]
    last = log.append("other", b"").seq
    quiet = next(i for i, shard in enumerate(shards()) if shard["records"] == records[i])
    lost = next(name for name in c.of("storage") if all(shard["primary"] != name for shard in shards()))
    c.stop(lost)
    shutil.rmtree(c.path(lost))
    # Its peers reach it by a link of their own, whose queue is kept long.
    holder = c.holders[lost].pid
    sh(f"ip link add slow type veth peer name eth1 netns {holder} && ip link set slow up")
    sh(f"nsenter -t {holder} -n sh -c 'ip addr add 10.8.0.2/24 dev eth1 && ip link set eth1 up'")
    sh("ip addr add 10.8.0.1/24 dev slow && tc qdisc add dev slow root tbf rate 8mbit burst 4kb latency 5s")
    sh(f"ip route add {c.ip(lost)} via 10.8.0.2 table 9")
    for name in c.of("storage"):
        sh(f"ip rule add from {c.ip(name)} table 9")
    done = threading.Event()
    if not CONTROL:
        threading.Thread(target=crowd_the_link, daemon=True).start()
    log.trim(last + 1)
    (releasing := threading.Thread(target=go_on_releasing)).start()
    c.start(lost)
    has_begun = until(lambda: f"shard {quiet} starts again" in c.log(lost), 10)
    time.sleep(GRACE + 8)
    done.set()
    releasing.join()
    given(has_begun, "its peers still had the whole log")

    before = {held.tag for held in log.held("order/")}
    given(before.isdisjoint(TAGS[:EARLY]), "the releases had no effect")
    for _ in range(8):
        given(until(is_whole, 30), "the replicas didn't catch up")
        if (primary := shards()[quiet]["primary"]) == lost:
            break
        third = next(name for name in c.of("storage") if name not in (lost, primary))
        c.stop(third)
        time.sleep(1)
        c.stop(primary, signal.SIGTERM)
        c.start(primary)
        until(lambda: shards()[quiet]["primary"] == lost, 3)
        c.start(third)
    given(shards()[quiet]["primary"] == lost, "the rebuilt replica didn't become the primary")
    again = sorted({held.tag for held in log.held("order/")} - before)
    back = [record.seq for record in log.records(again[0])] if again else []
    verdict(not again, f"{len(again)} released tags are held again, and records that are back: {back}")
