"""A held tag is released and trimmed, which frees its ID. The tag is then held and released again, with other
IDs. A new call with the freed ID begins, and a trim passes the second release while it is on its way. No
record had the ID during the call, so it is a new append. The control has no second hold.
"""

import time

from kit.case import CONTROL, scratch, verdict
from kit.local import since_of
from kit.nodes import nodes_from_up


def case():
    c = nodes_from_up(scratch(), "--storage", 3, "--shards", 1, "--engines", 1, "--set", "retention.ids=0")

    def live_and_end(first_id):
        first = c.put("t", first_id, b"x", hold="true")
        return c.put("t", first_id + "-end", b"x", release="true", if_last=first)

    c.cli("trim", "--before", live_and_end("open") + 1, "--forget")
    time.sleep(0.5)
    last = c.put("other", "x", b"x") if CONTROL else live_and_end("again")
    since = since_of("http://" + c.nodes["engine0"]["http"])
    c.cli("trim", "--before", last + 1)
    status, answer = c.engine().append("t", "open", b"new", since=since)
    return status == 201 or answer.get("retry", False), f"{status} {answer}"


verdict(*case())
