"""A tag gives a record up and is then released, and the next trim frees that record's request ID. It must
stay free when the storage nodes restart, though no trim has yet passed the tag's last record. The control
has no restart.
"""

import time

from kit.case import CONTROL, given, scratch, verdict
from kit.nodes import nodes_from_up
from metalog import Client, MetalogError


def case():
    c = nodes_from_up(scratch(), "--storage", 3, "--shards", 1, "--engines", 1)
    with Client([c.nodes["engine0"]["address"]], timeout=30) as log:
        for id in ("before", "after"):
            log.append("order", b"first", id=id, hold=True)
        point = log.append("other", b"").seq
        log.append("other", b"")
        summary = log.append("order", b"summary").seq
        log.trim(point)
        log.release("order", before=summary)
        log.release("order")
        time.sleep(18)  # The replicas copy forward, with the IDs and the releases' date.
        log.trim(point + 1)
        given(not log.append("order", b"second", id="before").duplicate, "the trim freed no ID")
        if not CONTROL:
            c.stop(*c.named("storage"))
            c.start(*c.named("storage"))
            given(c.healthy(), "the cluster didn't come back")
        try:
            return True, repr(log.append("order", b"second", id="after"))
        except MetalogError as error:
            given(error.code == "trimmed", f"the append failed otherwise: {error!r}")
            return False, f"an ID that was free before the restart is refused: {error!r}"


verdict(*case())
