"""A client repeats an append whose record is held. It has its date while the record is kept, and its attempt
is 0.8 s late. Meanwhile an append releases the tag, and a trim passes that. The repeat must make no second
record: only a delay of 15 s lets a shard say that it can't tell. The trigger is that the trim before was 15 s
ago, so that the shard copies forward just then. In the control it was 5 s ago.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.callers import code_of
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of
from kit.proxies import Proxy

GRACE = 5 if CONTROL else 15

with Cluster(engines=1, shards=1, set="storage.index_postings=1024") as c, ThreadPoolExecutor() as pool:
    other = client_of(c)
    first = other.append("invoice", "12.50", id="charge", hold=True)
    other.append("invoice", "sent")
    # The log goes on and is trimmed, until only the held file has the record.
    for _ in range(4):
        for _ in range(25):
            last = other.append_batch("other", [metalog.Entry(b"")] * 1000).seq
        other.trim(last)
    time.sleep(16)
    last = other.append("other", "").seq
    way = Proxy(c.nodes("engine")[0]["address"], lambda message: b"12.50" in message)
    client = metalog.Client(way.address, silence_limit=5)
    trimmed_at = time.monotonic()
    other.trim(last + 1)
    time.sleep(trimmed_at + GRACE - 0.3 - time.monotonic())

    began = time.monotonic()
    repeat = pool.submit(client.append, "invoice", "12.50", id="charge")
    given(way.holding.wait(1), "the repeat wasn't sent")
    given(other.by_id("invoice", "charge").seq == first.seq, "the record is gone")
    other.trim(other.append("invoice", "paid", release=True).seq + 1)
    time.sleep(max(0, began + 0.8 - time.monotonic()))
    way.go.set()
    try:
        answer = repeat.result()
    except metalog.MetalogError as error:
        verdict(error.code == "trimmed", f"{code_of(error)}: {error}")
    verdict(
        False, f"the first call got {first}, and its repeat {answer} after {time.monotonic() - began:.1f} s"
    )
