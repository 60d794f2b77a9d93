"""A single call never makes a second record, whatever is trimmed. An HTTP append's first attempt is held up
on the way. Its retry is acknowledged, the log is trimmed, and then the first attempt arrives. It must make
no record. Both attempts carry the `since` of an answer from before the call, which dates
them. The control delivers the attempt before the trim.
"""

import sys
import time

from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine, client_of, since_of
from kit.proxies import SlowWay


def case():
    with Cluster(shards=1) as c, client_of(c) as log:
        url = c.urls()[0]
        log.append("other", b"")
        way, since = SlowWay(url), None if "--undated" in sys.argv else since_of(url)
        way.hold()
        given(
            Engine(way.url, timeout=0.3).append("invoice/9", "charge", b"12.50", since=since)[0] == 0,
            "the attempt wasn't held up",
        )
        status, first = Engine(url).append("invoice/9", "charge", b"12.50", since=since)
        given(status == 201, f"the retry: {status} {first}")
        if CONTROL:
            way.deliver()
        log.trim(first["seq"] + 1)
        time.sleep(1)
        way.deliver()
        again = [r.seq for r in log.records("invoice/9", after=first["seq"])]
        return (
            not again,
            f"the call was acknowledged as record {first['seq']}, and its late attempt made "
            f"{again or 'nothing'}",
        )


verdict(*case())
