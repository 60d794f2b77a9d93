"""A held tag's only record lies below a `trim --forget`. A release overlaps an append on another shard
that has it as a further tag. A strong read gives both records, so the release takes effect after that
append, and both must stay until a trim passes the new one. The tag must not read as just the new record,
as if that were its whole history. Each shard's followers pause for a moment, to order the steps. The
control lets the append finish before the release begins.
"""

import os
import signal
import time

from kit.callers import Background, ids_of
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of


def tag_on(c, log, shard):
    for n in range(100):
        before = c.status()["shards"][shard]["records"]
        log.append(f"probe/{shard}/{n}", b"")
        if c.status()["shards"][shard]["records"] > before:
            return f"probe/{shard}/{n}"


def case():
    with Cluster(shards=2, storage=6, set="retention.ids=0") as c, client_of(c) as log:
        cart, order = tag_on(c, log, 0), tag_on(c, log, 1)
        log.trim(log.tail() + 1, forget=True)
        log.trim(log.append(cart, b"", id="old", hold=True).seq + 1, forget=True)
        status = c.status()
        of_cart, of_order = (
            [n for n in status["nodes"] if n["name"] in s["replicas"] and n["name"] != s["primary"]]
            for s in status["shards"]
        )
        c.pause(*of_order)
        append = Background(lambda: log.append(order, b"", id="new", also=[cart]))
        time.sleep(0.2)
        if CONTROL:
            c.resume()
            append.result()
        c.pause(*of_cart)
        release = Background(lambda: log.release(cart))
        time.sleep(0.2)
        [os.kill(n["pid"], signal.SIGCONT) for n in of_order]
        given(not isinstance(append.result(), Exception), "the append failed")
        first = ids_of(log, cart)
        given(first == ["old", "new"], f"the tag read as {first} before the release had ended")
        c.resume()
        given(release.result() is None, "the release failed")
        then = ids_of(log, cart)
        return (
            then == first,
            f"the tag read as {first}, and after the release, with no further trim, as {then}",
        )


verdict(*case())
