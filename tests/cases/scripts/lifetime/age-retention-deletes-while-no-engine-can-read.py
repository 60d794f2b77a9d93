"""The engines reach only the leading sequencer, which loses the others, for longer than retention.age. So
every strong read fails, though those others elect a leader. Right: "an outage deletes nothing", so a record
that was new when it began is there after it. The control cuts the engines off from all sequencers.
"""

import time

from kit.case import CONTROL, Stopwatch, given, verdict
from kit.network import Net

AGE = 20

with Net(routed=True, settings=f'[retention]\nage = "{AGE}s"') as c:
    engines, leader = c.of("engine"), c.leader()
    sequencers = [name for name in c.of("sequencer") if CONTROL or name != leader]
    side = engines if CONTROL else [*engines, leader]
    age = Stopwatch()
    c.fill("engine0", 5, "parcel")
    c.cut(side, sequencers)
    age.pause()
    end, answers = time.monotonic() + AGE + 6, []
    while time.monotonic() < end:
        answers += [c.http(engine).get(tag="parcel", timeout=0.5)[0] for engine in engines]
    given(200 not in answers, "it was no outage")
    age.resume()
    c.heal(side, sequencers)
    given(c.serves_within(["engine0"], 8), "it didn't serve again")
    status, page = c.http("engine0").get(tag="parcel")
    age.given_under(AGE / 2)
    verdict(
        status == 200 and len(page["records"]) == 5,
        f"all {len(answers)} reads of the outage failed, and then one got {status} {str(page)[:100]}",
    )
