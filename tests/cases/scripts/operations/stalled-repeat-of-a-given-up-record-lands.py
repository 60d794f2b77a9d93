"""If a record with an append's ID existed at any time during the call, the append makes no second record.
A repeat of a held record's append stalls on its way to the engine. Meanwhile the record is read and given up,
two trims come, and the shard copies forward for the first. The control doesn't wait for that. With --plain
the tag's last record doesn't release it.
"""

import sys
import time

from kit.callers import Background, ids_of
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of, configured_engine
from kit.proxies import Proxy
from metalog import Client, MetalogError

settings = ["retention.ids=2s"] if "--short-window" in sys.argv else []
with Cluster(engines=1, shards=1, set=settings) as c, client_of(c) as log:
    first = log.append("order", "12.50", id="charge", hold=True).seq
    log.trim(first + 1)
    time.sleep(16)  # The pass for this trim is over, so the next trim gets its own.
    log.append("other", "")
    summary = log.append("order", "summary").seq
    last = log.append("order", "close", release="--plain" not in sys.argv).seq
    proxy = Proxy(configured_engine(c), lambda message: b"charge" in message)

    def repeat():
        try:
            return Client([proxy.address], timeout=120).append("order", "12.50", id="charge")
        except MetalogError as error:
            return error

    call = Background(repeat)
    given(proxy.holding.wait(30), "the repeat wasn't sent")
    given("charge" in ids_of(log, "order"), "the record didn't exist during the call")
    log.release("order", before=summary)
    log.trim(summary)
    log.trim(last + 1)
    time.sleep(0 if CONTROL else 17)
    proxy.go.set()
    answer = call.result()
refused = isinstance(answer, MetalogError)
given(not refused or answer.code == "trimmed", f"the repeat failed otherwise: {answer!r}")
verdict(refused, f"the first record was {first}, and its repeat got {answer!r}")
