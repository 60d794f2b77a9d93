"""docs/limits.md allows a transaction 32 keys, and a state 64 KiB. Right: a transaction on 32 keys of 60 KB
works.
--control: they have 20 KB.
"""

import metalog
from kit.case import CONTROL, verdict
from kit.local import client_of, small_cluster

with small_cluster() as c:
    routes, keys = metalog.State(client_of(c, timeout=60), "routes/", initial=""), list(map(str, range(32)))
    route = "x" * (20_000 if CONTROL else 60_000)
    try:
        routes.transact(keys, lambda _: ([route] * 32, None))
    except metalog.MetalogError as error:
        verdict(False, error)
    verdict(routes.get_many(keys) == [route] * 32, "it was committed")
