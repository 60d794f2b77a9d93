"""A held record lies below the trim point. A release, dated as docs/http.md advises, waits 0.3 s in a
paused engine, and meanwhile another client appends with `hold`. If the release is acknowledged, the old
record must be gone, since a trim has passed it, and the new one must stay held. A refusal of the release is
right too. With --control the second `hold` comes after the release.
"""

import sys
import threading
import time

from kit.case import CONTROL, given
from kit.local import Cluster, Engine


def kept(engine):
    status, page = engine.get(tag="job/7")
    if status == 410:
        status, page = engine.get(tag="job/7", after=page["trimmed_before"] - 1)
    given(status == 200, f"a read failed: {page}")
    return [r["id"] for r in page["records"]]


def trim_all(engine):
    tail = engine.append("other", f"filler-{time.time()}", b"")[1]["seq"]
    given(engine.call("POST", "/v1/trim", before=tail, upto=tail)[0] == 200, "a trim failed")
    return tail


control = CONTROL
with Cluster(engines=2) as c:
    first, second = c.nodes("engine")
    live, slow, answers = Engine(second["http"], timeout=15), Engine(first["http"], timeout=15), []
    given(live.append("job/7", "old", b"first run", hold="true")[0] == 201, "the first append failed")
    tail = trim_all(live)
    given(kept(slow) == ["old"], "the hold didn't keep its record")

    def hold_again():
        return given(
            live.append("job/7", "new", b"second run", hold="true")[0] == 201, "the second append failed"
        )

    c.pause(first)
    release = threading.Thread(
        target=lambda: answers.append(slow.call("POST", "/v1/release", tag="job/7", upto=tail))
    )
    release.start()
    time.sleep(0.3)
    control or hold_again()
    c.resume()
    release.join()
    control and hold_again()
    status, answer = answers[0]
    given(status != 0, "the release got no answer")
    at_once = kept(live)
    trim_all(live)
    later = kept(live)
    print(f"the release got {status} {answer}; the tag then had {at_once}, and after another trim {later}")
    sys.exit(0 if "new" in later and (status != 200 or at_once == later == ["new"]) else 1)
