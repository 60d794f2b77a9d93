"""Two shards live on separate groups of storage nodes. One group is down for longer than
`sequencer.rebuild_after`. The other group is then restarted node by node, on untouched disks.
docs/monitoring.md, of a shard that is down: "Other shards keep working meanwhile." Right: the restarted
group's own shard takes appends again. In the control, `sequencer.rebuild_after` hasn't passed.
"""

import signal
import time

from kit.case import CONTROL, given, until, verdict
from kit.network import Net

SETTINGS = f'[sequencer]\nrebuild_after = "{"10m" if CONTROL else "3s"}"'

with Net(storage=6, shards=2, engines=1, settings=SETTINGS) as c:
    tag = c.tags_by_shard("engine0")[1][0]
    down, sound = (shard["replicas"] for shard in c.status()["shards"])
    given(not set(down) & set(sound), "the shards share a node")

    def takes_appends():
        return c.append("engine0", tag)[0] in (200, 201)

    for name in down:
        c.stop(name)
    time.sleep(8)
    given(until(takes_appends), "the sound shard doesn't serve before the restart")
    print("the replicas of the shard that is down:", c.status()["shards"][0]["replicas"])
    for name in sound:
        c.stop(name, signal.SIGTERM)
        c.start(name)
        until(lambda name=name: c.healthy(name), 3)
        time.sleep(2)
    serves = until(takes_appends, 30)
    print(c.cli("status").stdout)
    verdict(
        serves, f"an append gives {c.append('engine0', tag)}; {sound[0]}: {c.http(sound[0]).get('/healthz')}"
    )
