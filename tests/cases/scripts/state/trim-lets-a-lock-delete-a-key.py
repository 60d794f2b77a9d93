"""By mistake, a lock gets the name of the key that it guards, and an operator asks `metalog lock` about a
plain tag. Both are refused, since the tags are in use. Right: after a trim has taken the tags' older records,
these mistakes still do no harm. The key keeps its state, and the plain tag gets no record and no hold.
--control: there is no trim.
"""

import contextlib
import time

import metalog
from kit.case import CONTROL, finish
from kit.local import client_of, run_metalog, small_cluster

with small_cluster() as c:
    client = client_of(c)
    stock = metalog.State(client, "stock/", lambda count, more: (count + more, None), initial=0)
    for _ in range(100):
        stock.apply("leeds", 1)
    time.sleep(1)
    older = client.append("visit/1", "home").seq
    if not CONTROL:
        client.trim(older + 1)
    newer = client.append("visit/1", "basket").seq
    for _ in range(100):
        with contextlib.suppress(metalog.MetalogError), metalog.Lock(client, "stock/leeds"):
            pass
    run_metalog("lock", "visit/1", "--dir", c.dir)
    time.sleep(1)
    count, added = stock.get("leeds"), [record.id for record in client.records("visit/1", after=newer)]
    held = [it.tag for it in client.held("visit/")]
    finish(
        [
            ("the key", count == 100, f"after 100 operations, it has {count}"),
            (
                "the plain tag",
                not added and not held,
                f"it got the records {added}, and these are held: {held}",
            ),
        ]
    )
