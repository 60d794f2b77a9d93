"""A forgotten tag takes every ID again. A record is appended, and then its tag is trimmed and
forgotten through one engine. After the trim is acknowledged, a new HTTP call with the same ID goes to another
engine. It must make a record, or be told to send it again. It must not get a final `trimmed`. The case
tries 20 times at once with no fault, and 3 times with that engine paused for a moment. With --control the
second engine answers a strong read before each new call.
"""

import sys
import threading
import time

from kit.case import CONTROL, given
from kit.local import Cluster, Engine


def refused(tag, pause):
    status, first = one.append(tag, "visit", b"x")
    given(status == 201 and other.get("/v1/tail")[0] == 200, f"the first append failed: {first}")
    if pause:
        c.pause(node)
        threading.Timer(0.2, c.resume).start()
    given(
        one.call("POST", "/v1/trim", before=first["seq"] + 1, upto=first["seq"], forget="true")[0] == 200,
        "the trim failed",
    )
    if CONTROL:
        given(other.get("/v1/tail")[0] == 200, "the read failed")
        time.sleep(0.02)
    status, answer = other.append(tag, "visit", b"x")
    given(status in (201, 410) or (answer and answer.get("retry")), f"the new call got {status} {answer}")
    return answer if status == 410 and not answer["retry"] else None


with Cluster(engines=2, set="retention.ids=0") as c:
    one, other = (Engine(url, timeout=15) for url in c.urls())
    node = c.nodes("engine")[1]
    plain = list(filter(None, (refused(f"page/{n}", False) for n in range(20))))
    paused = list(filter(None, (refused(f"late/{n}", True) for n in range(3))))
    print(
        f"new calls after a trim that got a final 410: {len(plain)} of 20 with no fault, {len(paused)} of "
        f"3 at a paused engine",
        *(plain + paused)[:1],
    )
    sys.exit(bool(plain or paused))
