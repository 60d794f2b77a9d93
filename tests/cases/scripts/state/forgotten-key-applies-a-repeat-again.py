"""An operation with `after`, as `context.apply` makes it, stores a person's address. The key is erased,
released, trimmed and forgotten, and then the operation is repeated with the same `after`. Right: that fails
with `trimmed`, and so does a read by its ID from there. --control: the trim forgets nothing.
"""

import metalog
from kit.case import CONTROL, finish
from kit.local import client_of, small_cluster
from kit.secured import refused
from metalog import request

with small_cluster(set=["retention.ids=1s"]) as c:
    client = client_of(c)
    people = metalog.State(client, "people/", lambda addresses, new: ([*addresses, new], None), initial=[])
    after = client.append("filler", "").seq

    def move():
        people.apply("ada", "1 Park Row", id="move-1", after=after)

    move()
    people.erase("ada")
    client.release("people/ada")
    for _ in range(2):
        client.trim(client.append("filler", "").seq + 1, forget=not CONTROL, wait=True)
    read = refused(lambda: client.call(request.by_id("people/ada", "$op/move-1", after=after)))
    repeat, state = refused(move), people.get("ada")
    finish(
        [
            ("the repeat", state == [], f"its error was {repeat}, and the erased key has {state}"),
            ("the read by ID", read is not None, f"its error was {read}"),
        ]
    )
