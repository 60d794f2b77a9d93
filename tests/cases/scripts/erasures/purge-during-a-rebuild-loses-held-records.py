"""A tag is released, and held again before a trim passes the release. Two replicas' disks hang just as they
act on that trim, and the third is rebuilt from them over a slow link. Another tag is erased meanwhile, and
the new replica becomes the primary. Right: the tag has all its records. The control erases nothing.
"""

import signal
import time

from kit.case import CONTROL, given, in_time, sh, until, verdict
from kit.network import Net
from metalog import MetalogError

GRACE = 15
SETTINGS = '[storage]\nsegment = "1MiB"'

with (
    Net(routed=True, sequencers=1, engines=1, shards=1, settings=SETTINGS, own_disks="storage") as c,
    c.client("engine0", timeout=30) as log,
):

    def shard():
        return c.status()["shards"][0]

    def is_whole():
        return all(replica["healthy"] for replica in shard()["replica_status"])

    def fill(count):
        return [log.append("filler", bytes(250_000)).seq for _ in range(count)][-1]

    def pulled_bytes():
        return c.metric(lost, "storage_pulled_bytes_total") or 0

    def ids():
        try:
            return [record.id for record in log.records("account")]
        except MetalogError as error:
            return error

    log.append("person", b"")
    log.append("account", b"100", id="deposit", hold=True)
    log.trim(fill(16) + 1)
    stored = {name: c.metric(name, "log_stored_bytes") for name in c.of("storage")}
    has_freed = until(lambda: all(c.metric(n, "log_stored_bytes") < stored[n] - 1e6 for n in stored), 40)
    given(has_freed, "the first trim freed nothing")

    log.append("account", b"", id="close", release=True)
    fill(120)
    log.trim(log.append("account", b"", id="reopen", hold=True).seq + 1)
    given((held := ids()) == ["deposit", "close", "reopen"], f"the tag has {held}")

    lost = next(r["node"] for r in shard()["replica_status"] if r["node"] != shard()["primary"])
    peers = [name for name in c.of("storage") if name != lost]
    c.stop(lost)
    sh(f"find {c.path(lost)} -mindepth 1 -delete")
    for name in peers:
        c.freeze(name)
    time.sleep(GRACE + 2)
    sh(f"tc qdisc add dev v{c.number[lost]} root tbf rate 16mbit burst 64kb latency 50ms")
    c.start(lost)
    given(until(pulled_bytes, 20), "the rebuild didn't begin")
    given("starts again" in c.log(lost), "its peers still had the whole log")
    for name in peers:
        c.thaw(name)
    given(until(lambda: pulled_bytes() > 8e6, 30), "the rebuild stands still")
    if not CONTROL:
        log.erase("person")
        # With a fix the purge may have to wait for the log, so this needn't come true.
        until(lambda: c.metric(lost, "storage_unpurged_erasures") == 1, 1, 0.01)
        until(lambda: c.metric(lost, "storage_unpurged_erasures") == 0, 4)
    in_time(not is_whole(), "the link wasn't slow")
    sh(f"tc qdisc del dev v{c.number[lost]} root")
    for _ in range(6):
        given(until(is_whole, 30), "the replicas didn't catch up")
        if (primary := shard()["primary"]) == lost:
            break
        c.stop(primary, signal.SIGTERM)
        c.start(primary)
    given(shard()["primary"] == lost, "the rebuilt replica didn't become the primary")
    verdict((now := ids()) == held, f"the held tag had {held}, and now gives: {now}")
