"""A tombstone is known only by the ID `$erased` and no data. So an append with that ID must be refused, or
else read back as something that no reader takes for an erased record. `--control` takes the ID `erased`.
"""

from kit.case import CONTROL, given, scratch, verdict
from kit.nodes import nodes_from_up


def case(root):
    c = nodes_from_up(root + "/c", "--storage", 3, "--shards", 1, "--engines", 1)
    engine = c.engine()
    status, answer = engine.append("person/1", "erased" if CONTROL else "$erased", b"", also="audit")
    if 400 <= status < 500:
        return True, f"refused: {answer}"
    given(status == 201, f"{status} {answer}")
    seq = c.put("person/2", "address", b"Main Street", also="audit")
    given(engine.call("POST", "/v1/erase", tag="person/2", upto=seq)[0] == 200, "the erase failed")
    appended, erased = [
        {k: v for k, v in r.items() if k not in ("seq", "time", "tag")}
        for r in engine.get(tag="audit")[1]["records"]
    ]
    return (
        appended != erased,
        f"the appended record reads as {appended}, and the erased one as {erased}; its own tag has "
        f"{c.ids('person/1')}",
    )


verdict(*case(scratch()))
