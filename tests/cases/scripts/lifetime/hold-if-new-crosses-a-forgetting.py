"""A tag's only record is trimmed. An append with hold="if_new" overlaps `trim --forget`. If the append
comes first, the tag isn't forgotten and reads as trimmed. If the trim does, the record is the tag's
first, and is held. So a tag that reads as just that record must keep it through a later trim. The shard's
followers pause for a moment, to make them overlap. The control forgets before it appends.
"""

import time

from kit.callers import Background, ids_of
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of


def case():
    with Cluster(shards=1, set="retention.ids=0") as c, client_of(c) as log:
        old = log.append("cart/7", b"old", id="old").seq
        log.trim(old + 1)
        storage = c.nodes("storage")
        followers = [n for n in storage if not n["primaries"]]
        given(len(followers) == 2, f"no two followers: {storage}")
        if CONTROL:
            log.trim(old + 1, forget=True)
        c.pause(*followers)
        append = Background(lambda: log.append("cart/7", b"new", id="new", hold="if_new"))
        time.sleep(0.03)
        log.trim(old + 1, forget=True)
        c.resume()
        new = append.result().seq
        before, held = ids_of(log, "cart/7"), [h.tag for h in log.held()]
        log.trim(new + 1)
        after = ids_of(log, "cart/7")
        return (
            before == after,
            f"the tag read as {before}, the held tags were {held}, and after a trim it reads as {after}",
        )


verdict(*case())
