"""The manual: "No record that is appended after the call began loses anything, even if the call timed out".
An HTTP erase, a release and a cancel, all without `upto`, are held up on the way and time out. Then a
record, a hold and a workflow are acknowledged, and then the three arrive. They must touch none of those. To
refuse a call that has no `upto` is right too. The control passes `upto`.
"""

import time

from kit.callers import ids_of
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine, client_of
from kit.proxies import SlowWay


def case():
    with Cluster(shards=1) as c, client_of(c) as log:
        url = c.urls()[0]
        http, way = Engine(url), SlowWay(url)
        log.append("person/7", b"old address", id="old")
        log.append("account/7", b"", id="old", hold=True)
        upto = log.tail() if CONTROL else None
        way.hold()
        for path, query in [
            ("erase", {"tag": "person/7"}),
            ("release", {"tag": "account/7"}),
            ("workflows/cancel", {"id": "order/7", "force": "true"}),
        ]:
            given(
                Engine(way.url, timeout=0.3).call("POST", "/v1/" + path, upto=upto, **query)[0] == 0,
                "it wasn't held up",
            )
        log.erase("person/7")  # The callers' retries.
        log.release("account/7")
        address = log.append("person/7", b"new address", id="new").seq
        deposit = log.append("account/7", b"deposit", id="new", hold=True).seq
        status, body = http.call("POST", "/v1/workflows/start", b"{}", id="order/7", name="order")
        given(status == 201, f"the start: {status} {body}")
        history = ids_of(log, "order/7")
        time.sleep(1)
        way.deliver()
        taken = []
        if ids_of(log, "person/7", address - 1) != ["new"]:
            taken.append("the erase took a later record")
        if (now := ids_of(log, "order/7")) != history:
            taken.append(f"the cancel ended a later workflow ({now})")
        log.trim(log.tail() + 1)
        if ids_of(log, "account/7", deposit - 1) != ["new"]:
            taken.append("the release ended a later hold, and a trim took its record")
        return not taken, "; ".join(taken) or "the late calls touched nothing later"


verdict(*case())
