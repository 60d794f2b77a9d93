"""docs/promises.md: after a start or a signal, a workflow's function is called "as long as the log and one
engine of the configuration work", also under partial partitions. There are six storage nodes and two engines.
engine0 loses its links to the three storage nodes that have half of the shards. engine1 reaches everything,
and all clients and the function use it. So every workflow that is started or signalled after the cut must
end. With --function, engine0 instead loses only its link to the function's host. The control cuts nothing.
"""

import sys
import time

from kit.case import CONTROL, given, sh, until, verdict
from kit.functions import serve, state_of
from kit.network import Net
from metalog import workflow

COUNT = 32
FUNCTIONS_HOST = "10.9.1.1"

with Net(routed=True, engines=2, storage=6) as net:
    client = net.client("engine1")
    functions = {"old/": lambda context, _: context.wait_for("go"), "new/": lambda context, _: "done"}
    workflow.register(client, "", serve(client, functions, FUNCTIONS_HOST), call_timeout=3)

    def stuck(ids):
        return [id for id in ids if state_of(client, id) != "completed"]

    def cut(peers, verb):
        if CONTROL:
            return
        if peers == "the function":
            sh(f"nsenter -t {net.holders['engine0'].pid} -n ip route {verb} blackhole {FUNCTIONS_HOST}")
        else:
            net.cut(["engine0"], peers, verb)

    # One group has the dispatchers' heartbeats, and losing that one does cause a takeover.
    groups = sorted({tuple(sorted(shard["replicas"])) for shard in net.status()["shards"]}, reverse=True)
    for turn, peers in enumerate(["the function"] if "--function" in sys.argv else groups):
        old, new = ([f"{kind}/{turn}/{n}" for n in range(COUNT)] for kind in ("old", "new"))
        for id in old:
            workflow.start(client, id)
        given(
            until(lambda old=old: all(state_of(client, id) == "waiting" for id in old), 30),
            "they don't all wait",
        )
        given(until(lambda: net.metric("engine0", "dispatcher_partitions")), "engine0 has no partitions")
        cut(peers, "add")
        time.sleep(3)
        for id in old:
            given(workflow.signal(client, id, "go"), f"{id} took no signal")
        for id in new:
            given(workflow.start(client, id), f"{id} didn't start")
        until(lambda new=new, old=old: not stuck(old + new), 60, 0.5)
        if left := stuck(old + new):
            given(net.serves_within(["engine1"], 10), "the log doesn't work through engine1")
            verdict(
                False,
                f"60 s after their start or signal, {len(left)} of {2 * COUNT} workflows haven't run, while "
                f"engine0 is cut from {peers} and engine1 works. `status --check` exits with "
                f"{net.cli('status', '--check').returncode}",
            )
        cut(peers, "del")
    verdict(True, "all workflows ended")
