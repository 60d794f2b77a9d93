"""`charge` and `"charge"`, with the quotes in it, are two IDs. An SDK appends with the second. An HTTP
append with the quoted key `"charge"`, which docs/http.md says is the ID `charge`, must then make its own
record, and be found by that ID. `--control` sends the key bare.
"""

import metalog
from kit.case import CONTROL, scratch, verdict
from kit.nodes import nodes_from_up


def case(root):
    c = nodes_from_up(root + "/c", "--storage", 3, "--shards", 1, "--engines", 1)
    engine, key = c.engine(), "charge" if CONTROL else '"charge"'
    with metalog.Client([c.nodes["engine0"]["address"]]) as client:
        for tag in ("same", "other"):
            client.append(tag, b"10 euros", id='"charge"')
    same, other = engine.append("same", key, b"10 euros"), engine.append("other", key, b"20 euros")
    by_id = engine.get(tag="same", id="charge")
    bare = engine.append(
        "same", "charge", b"10 euros"
    )  # The same call, as another HTTP library would spell it.
    is_right = same[0] == other[0] == 201 and bare[0] == 200 and bare[1]["seq"] == same[1]["seq"]
    return (
        is_right,
        f"with equal data it got {same}, with other data {other[0]} {other[1].get('error')}; a read by "
        f"its ID got {by_id[0]} {by_id[1].get('records')}; its bare repeat got {bare}",
    )


verdict(*case(scratch()))
