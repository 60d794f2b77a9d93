"""An append with if_last=0 fails with `conflict` as `not_applied`, so it must never appear. The engine's
first copy of it sits in a paused relay. The tag is held below a `trim --forget`, and a release and
another make it new. Then the relay wakes. The control forgets only after the release.
"""

import time

import metalog
from kit.callers import ids_of
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of


def case():
    with Cluster(shards=1, relays=1, set="retention.ids=0") as c, client_of(c) as log:
        old = log.append("lock/7", b"first owner", id="first", if_last=0, hold=True).seq
        log.trim(old + 1, forget=not CONTROL)
        time.sleep(2)  # The engine settles on the relay.
        given(ids_of(log, "lock/7") == ["first"], "the held record isn't there")
        c.pause(*c.nodes("relay"))
        try:
            log.append("lock/7", b"second owner", id="second", if_last=0)
            given(False, "the append wasn't refused")
        except metalog.Conflict as error:
            outcome = str(getattr(error.outcome, "value", error.outcome))
        log.release("lock/7")
        log.trim(log.append("filler", b"").seq + 1, forget=True, wait=True)
        given(ids_of(log, "lock/7") == [], "the released tag isn't new")
        c.resume()
        time.sleep(2)
        seen = ids_of(log, "lock/7")
        return (
            seen == [] or outcome != "not_applied",
            f"the append failed with conflict, {outcome}, and after the relay's pause the tag reads as "
            f"{seen}",
        )


verdict(*case())
