"""The engines are cut off from the hosts of the storage nodes and relays for longer than retention.age, and
still reach the sequencers. No append and no read works. Right: "an outage deletes nothing", so a record that
was new when it began is there after it. --control has the same partition in a cluster without relays.
"""

import time

from kit.case import CONTROL, given, verdict
from kit.network import Net

AGE = 20

with Net(routed=True, relays=0 if CONTROL else 2, settings=f'[retention]\nage = "{AGE}s"') as c:
    engines, hosts = c.of("engine"), c.of("storage") + c.of("relay")
    time.sleep(2)
    c.fill("engine1", 40)
    c.fill("engine0", 5, "parcel")
    c.cut(engines, hosts)
    end, answers = time.monotonic() + AGE + 8, []
    while time.monotonic() < end:
        for engine in engines:
            answers += [c.append(engine, timeout=0.5)[0], c.http(engine).get(tag="parcel", timeout=0.5)[0]]
    given(not {200, 201} & set(answers), f"it was no outage: {answers}")
    said = c.cli("status").stdout.split("\n")[0][:90]
    healthy = [engine for engine in engines if c.healthy(engine)]
    c.heal(engines, hosts)
    given(c.serves_within(["engine0"], 8), "it didn't serve again")
    status, page = c.http("engine0").get(tag="parcel")
    verdict(
        status == 200 and len(page["records"]) == 5,
        f"all {len(answers)} calls of the outage failed, status said '{said}', {healthy} were healthy, "
        f"and then the read got {status} {str(page)[:100]}",
    )
