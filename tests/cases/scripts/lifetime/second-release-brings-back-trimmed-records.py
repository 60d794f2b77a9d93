"""A held record below the trim point is released, and reads as trimmed. It must stay trimmed when the tag
is held and released a second time. The control has a record of another tag before the second hold, so the
two releases differ in their point.
"""

from kit.callers import ids_of
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of


def case():
    with Cluster(shards=1) as c, client_of(c) as log:
        old = log.append("cart/7", b"old", id="old", hold=True).seq
        log.trim(old + 1)
        log.release("cart/7")
        given(ids_of(log, "cart/7") == "trimmed", "the released record doesn't read as trimmed")
        if CONTROL:
            log.append("other", b"")
        log.append("cart/7", b"new", id="new", hold=True)
        given(ids_of(log, "cart/7") == "trimmed", "the second hold alone changed the answer")
        log.release("cart/7")
        seen = ids_of(log, "cart/7")
        return (
            seen == "trimmed",
            f"the tag read as trimmed, and after a second hold and release it reads as {seen}",
        )


verdict(*case())
