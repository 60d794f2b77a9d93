"""A held tag is released, and reads as trimmed. A replica is rebuilt, and is cut off from its peers when it
has only the release and other shards' records. Later it catches up, and becomes the primary. Right: the tag
still reads as trimmed. In the control the shard gets a record of its own after the release.
"""

import signal
import time

from kit.case import CONTROL, given, sh, until, verdict
from kit.network import Net
from metalog import Trimmed

GRACE = 15
SETTINGS = '[storage]\nsegment = "1MiB"'

with (
    Net(routed=True, sequencers=1, engines=1, shards=2, settings=SETTINGS) as c,
    c.client("engine0", timeout=30) as log,
):

    def shard():
        return c.status()["shards"][0]

    def is_whole():
        return all(replica["healthy"] for s in c.status()["shards"] for replica in s["replica_status"])

    def link(count):
        for _ in range(count):
            log.append(elsewhere, bytes(250_000), also=[filler])

    def ids():
        try:
            return [record.id for record in log.records(account)]
        except Trimmed:
            return "trimmed"

    (account, filler, *_), (elsewhere, *_) = c.tags_by_shard("engine0", 2)
    log.append(account, b"100", id="deposit", hold=True)
    log.trim([log.append(filler, bytes(250_000)).seq for _ in range(16)][-1] + 1)
    stored = {name: c.metric(name, "log_stored_bytes") for name in c.of("storage")}
    has_freed = until(lambda: all(c.metric(n, "log_stored_bytes") < stored[n] - 1e6 for n in stored), 40)
    given(has_freed, "the first trim freed nothing")

    primaries = [s["primary"] for s in c.status()["shards"]]
    lost = next(name for name in c.of("storage") if name not in primaries)
    peers = [name for name in c.of("storage") if name != lost]
    c.stop(lost)
    sh(f"find {c.path(lost)} -mindepth 1 -delete")
    log.release(account)
    if CONTROL:
        log.append(filler, b"")
    trim_point = log.append(elsewhere, b"").seq + 1
    link(16)
    log.trim(trim_point)
    given(ids() == "trimmed", "the release took nothing")

    def pulled_bytes():
        return c.metric(lost, "storage_pulled_bytes_total") or 0

    sh(f"tc qdisc add dev v{c.number[lost]} root tbf rate 16mbit burst 64kb latency 50ms")
    c.start(lost)
    given(until(lambda: pulled_bytes() > 1e6, 20, 0.02), "the rebuild didn't begin")
    given("shard 0 starts again" in c.log(lost), "its peers still had the whole log")
    c.cut([lost], peers)
    link(120)
    c.heal([lost], peers)
    given(until(lambda: pulled_bytes() > 14e6, 60), "the rebuild stands still")
    c.cut([lost], peers)
    time.sleep(GRACE + 2)
    c.heal([lost], peers)
    sh(f"tc qdisc del dev v{c.number[lost]} root")
    for _ in range(6):
        given(until(is_whole, 60), "the replicas didn't catch up")
        if (primary := shard()["primary"]) == lost:
            break
        c.stop(primary, signal.SIGTERM)
        c.start(primary)
    given(shard()["primary"] == lost, "the rebuilt replica didn't become the primary")
    verdict((now := ids()) == "trimmed", f"the released tag read as trimmed, and now gives: {now}")
