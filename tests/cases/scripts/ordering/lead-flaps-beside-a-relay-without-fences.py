"""A relay is cut off from both followers. Then the engines are cut off from the leader and from storage.
Right: the lead settles, and appends, strong reads and trims go on through the relay.
--control leaves the relay its links.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from kit.case import CONTROL, verdict
from kit.network import Net

with Net(routed=True, relays=1) as c:
    c.fill("engine0", 5)
    leader = c.leader()
    if not CONTROL:
        c.cut(["relay0"], [n for n in c.of("sequencer") if n != leader])
    time.sleep(5)
    c.cut(c.of("engine"), c.of("storage"))
    c.cut(c.of("engine"), [leader])
    time.sleep(8)

    def term():
        return max(c.metric(n, "sequencer_term") or 0 for n in c.of("sequencer"))

    def repeat(call, engine):
        while time.monotonic() < end:
            statuses.append(call(c.http(engine))[0])
            time.sleep(0.03)

    calls = (
        lambda http: http.append(f"t/{time.monotonic()}", "id", b"x", timeout=1),
        lambda http: http.get(tag="t/1", timeout=1),
        lambda http: http.call("POST", "/v1/trim", before=1, upto=5, timeout=1),
    )
    first, end, statuses = term(), time.monotonic() + 20, []
    with ThreadPoolExecutor() as pool:
        for each in [pool.submit(repeat, call, engine) for call in calls for engine in c.of("engine")]:
            each.result()
    elections = term() - first
    failed = sum(status not in (200, 201) for status in statuses)
    verdict(
        elections < 3 and not failed,
        f"{elections:.0f} elections in 20 s, and {failed} of {len(statuses)} calls failed",
    )
