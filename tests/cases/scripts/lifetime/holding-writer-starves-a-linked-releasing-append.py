"""One writer appends to a tag with `hold`, one call after another. A caller that is 20 ms from its engine
appends to the tag with `release`, and with further tags on other shards. The cluster is healthy, so that call
must succeed within its timeout. In the control it has no further tags.
"""

import time

import metalog
from kit.callers import code_of, python
from kit.case import CONTROL, given, later, option, until, verdict
from kit.local import Cluster
from kit.proxies import Link

ALSO = [] if CONTROL else [f"done/{n}" for n in range(4)]
ROUNDS = 3

with Cluster(engines=1, shards=8) as c:
    far = Link(c.nodes("engine")[0]["address"])
    far.watch = lambda is_request, message: time.sleep(0.02) if is_request else None
    client, failed, times = metalog.Client(far.address), [], []
    for _ in range(option("--writers", 1)):
        later(
            python(
                c.nodes("engine")[0]["address"], "while True:\n    c.append('busy', 'step', hold=True)"
            ).kill
        )
    given(until(lambda: client.tail() > 50), "the writer doesn't write")
    for _ in range(ROUNDS):
        began = time.monotonic()
        try:
            client.append("busy", "end", also=ALSO, release=True)
        except metalog.MetalogError as error:
            failed.append(f"{code_of(error)}: {error}")
        times.append(round(time.monotonic() - began, 2))
        time.sleep(1.1)
verdict(not failed, f"{len(failed)} of {ROUNDS} failed, after {times} s {failed[:1]}")
