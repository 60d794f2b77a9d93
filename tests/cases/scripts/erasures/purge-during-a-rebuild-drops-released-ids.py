"""A repeat of a held record's append begins, and its attempt is held up. An append releases the tag, and a
trim takes its records. A replica is rebuilt over a slow link, another tag is erased meanwhile, and the
replica becomes the primary. Right: the attempt makes no second record. The control erases nothing.
"""

import shutil
import signal

from kit.case import CONTROL, given, in_time, sh, until, verdict
from kit.network import Net
from metalog import Entry, MetalogError, request

with (
    Net(routed=True, sequencers=1, engines=1, shards=1, settings='[storage]\nsegment = "1MiB"') as c,
    c.client("engine0", timeout=30) as log,
):

    def shard():
        return c.status()["shards"][0]

    def is_whole():
        return all(replica["healthy"] for replica in shard()["replica_status"])

    def fill(count):
        return [log.append("filler", bytes(250_000)).seq for _ in range(count)][-1]

    first = log.append("order", b"charge", id="charge", hold=True).seq
    log.trim(fill(16) + 1)
    repeat = request.append_batch("order", [Entry(b"charge", "charge")], since=log.call(request.date()))
    given(log.by_id("order", "charge").seq == first, "the record wasn't held when the repeat began")
    fill(120)
    log.trim(log.append("order", b"done", release=True).seq + 1)

    # The first trim's grace ends, and the second's begins.
    stored = {name: c.metric(name, "log_stored_bytes") for name in c.of("storage")}
    has_freed = until(lambda: all(c.metric(n, "log_stored_bytes") < stored[n] - 1e6 for n in stored), 40)
    given(has_freed, "the first trim freed nothing")

    lost = next(r["node"] for r in shard()["replica_status"] if r["node"] != shard()["primary"])
    c.stop(lost)
    shutil.rmtree(c.path(lost))
    sh(f"tc qdisc add dev v{c.number[lost]} root tbf rate 16mbit burst 64kb latency 50ms")
    c.start(lost)
    given(until(lambda: c.metric(lost, "storage_pulled_bytes_total"), 20), "the rebuild didn't begin")
    given("starts again" in c.log(lost), "its peers still had the whole log")
    if not CONTROL:
        log.append("person", b"")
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

    try:
        verdict(False, f"record {first} had the ID when the call began, and it got {log.call(repeat)}")
    except MetalogError as error:
        verdict(error.code == "trimmed", error)
