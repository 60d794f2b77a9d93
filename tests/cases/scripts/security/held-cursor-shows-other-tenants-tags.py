"""A token for `shop/` lists its held tags, beside 2,000 held tags of another tenant. A tag's key is a hash
of its name and the cluster's public ID, so whoever sees one can test guesses of the name. Right: no cursor
has the key of another tenant's tag, and the list is whole. With --control the other tenant holds nothing.
"""

import hashlib

from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster
from metalog import request

with SecuredCluster(shards=1) as c, c.client() as root:
    own, foreign = {f"shop/{n}" for n in range(50)}, [f"patient/{n}" for n in range(2000)]
    appended = root.gather(
        request.append(tag, b"", hold=tag in own or not CONTROL) for tag in [*own, *foreign]
    )
    given(not any(isinstance(it, Exception) for it in appended), "appends failed")
    seed = int(c.id, 16).to_bytes(8, "little")
    guesses = {hashlib.sha256(seed + tag.encode()).hexdigest()[:16]: tag for tag in foreign}

    shop, cursor, listed, learned = c.engine.http(c.tenant("shop/")), "", [], []
    while cursor is not None:
        status, page = shop.call("GET", "/v1/held", prefix="shop/", **({"cursor": cursor} if cursor else {}))
        given(status == 200, f"listing: {status} {page}")
        cursor = page["cursor"]
        listed += [held["tag"] for held in page["tags"]]
        learned += [tag for key, tag in guesses.items() if key in (cursor or "")]
    verdict(
        not learned and sorted(listed) == sorted(own),
        f"the token listed {len(listed)} of its {len(own)} tags, and learned of {learned or 'no other'}",
    )
