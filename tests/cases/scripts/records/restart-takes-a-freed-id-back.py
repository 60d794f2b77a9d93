"""A tag is released, and a forgetting frees its request IDs. They must stay free when the storage nodes
restart: a new call with such an ID is a new append. The control has no restart.
"""

from kit.case import CONTROL, given, scratch, verdict
from kit.nodes import nodes_from_up
from metalog import Client, MetalogError


def case():
    c = nodes_from_up(scratch(), "--storage", 3, "--shards", 1, "--engines", 1, "--set", "retention.ids=1s")
    with Client([c.nodes["engine0"]["address"]]) as log:
        for tag in ("before", "after"):
            log.append(tag, b"first", id="open", hold=True)
        log.trim(log.append("other", b"").seq + 1)
        last = log.append("other", b"").seq
        log.release("before")
        log.release("after")
        log.trim(last + 1, forget=True, wait=True)
        given(not log.append("before", b"second", id="open").duplicate, "the trim freed no ID")
        if not CONTROL:
            c.stop(*c.named("storage"))
            c.start(*c.named("storage"))
            given(c.healthy(), "the cluster didn't come back")
        try:
            return True, repr(log.append("after", b"second", id="open"))
        except MetalogError as error:
            return False, f"an ID that was free before the restart is refused: {error!r}"


verdict(*case())
