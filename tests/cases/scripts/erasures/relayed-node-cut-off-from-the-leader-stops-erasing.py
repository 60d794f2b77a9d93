"""In a cluster with a relay, one storage node of three loses its link to the leading sequencer only. Right:
every shard's tags can be erased within 20 s. --control cuts it off from a follower.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.network import Net

with Net(routed=True, relays=1, engines=1, shards=6) as c:
    tags = [own[0] for own in c.tags_by_shard("engine0")]
    upto, leader = c.fill("engine0", 1), c.leader()
    c.cut(["storage0"], [next(n for n in c.of("sequencer") if n != leader) if CONTROL else leader])
    time.sleep(3)
    given(c.serves_within(["engine0"], 20), "the cluster takes no appends")
    left = list(tags)

    def erase_the_rest():
        for tag in list(left):
            if c.http("engine0").call("POST", "/v1/erase", tag=tag, upto=upto, timeout=2)[0] in (200, 202):
                left.remove(tag)
        return not left

    verdict(
        until(erase_the_rest, 20),
        f"{len(left)} of {len(tags)} tags can't be erased; the leader was {leader} and is {c.leader()}; "
        f"status --check gives {(check := c.cli('status', '--check')).returncode} {check.stderr[-200:]}",
    )
