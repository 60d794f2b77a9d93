"""An SDK's append with `release` is held up on the way, and its call fails. Then another append holds the
tag and is acknowledged, and then the first arrives. It may make its record, but must not end the later
hold, whose record a trim must not take. The control gives the releasing append an `if_last`.
"""

import time

import metalog
from kit.callers import code_of, ids_of
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of
from kit.proxies import SlowWay


def case():
    with Cluster(shards=1) as c, client_of(c) as log:
        way = SlowWay(c.nodes("engine")[0]["address"])
        with metalog.Client([way.address]) as slow:
            opened = slow.append("account/7", b"", id="open", hold=True).seq
            way.hold()
            try:
                slow.append(
                    "account/7",
                    b"",
                    id="close",
                    release=True,
                    if_last=opened if CONTROL else None,
                    timeout=0.8,
                )
                given(False, "the append wasn't held up")
            except metalog.MetalogError as error:
                print("the releasing append:", code_of(error))
            later = log.append("account/7", b"deposit", id="reopen", hold=True).seq
            time.sleep(1)
            way.deliver()
        held = [h.tag for h in log.held("account/")]
        log.trim(log.tail() + 1)
        seen = ids_of(log, "account/7", later - 1)
        return (
            "reopen" in seen,
            f"after the late append the held tags are {held}, and after a trim the later hold's record "
            f"reads as {seen}",
        )


verdict(*case())
