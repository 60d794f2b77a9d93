"""`cancel_all(idle_for=1800)` is for workflows that have been idle for half an hour. One of two engines has a
clock that is an hour ahead. All other clocks are right, and so is the log's. Right: through that engine too,
the call spares workflows that have just begun to wait.
--control: that engine's clock is right.
"""

import metalog
from kit.case import CONTROL, given, scratch, until, verdict
from kit.clocks import an_hour_ahead
from kit.functions import serve, state_of
from kit.nodes import nodes_from_up
from metalog import workflow

IDS = [f"order/{number}" for number in range(5)]

c = nodes_from_up(scratch(), "--engines", 2, "--shards", 4, start=False)
c.start(*(name for name in c.nodes if name != "engine1"))
c.start("engine1", under=[] if CONTROL else ["env", "LD_PRELOAD=" + an_hour_ahead()["LD_PRELOAD"]])
given(c.healthy(), "the cluster didn't start")
right, fast = (metalog.Client(c.nodes[name]["address"]) for name in ("engine0", "engine1"))
workflow.register(right, "order/", serve(right, {"order/": lambda context, _: context.wait_for("paid")}))
for id in IDS:
    workflow.start(right, id)
given(until(lambda: all(state_of(right, id) == "waiting" for id in IDS), 30), "they don't wait")

listed = [row.id for row in workflow.list(fast, "order/", idle_for=1800)]
cancelled = workflow.cancel_all(fast, "order/", idle_for=1800)
verdict(
    not listed and not cancelled,
    f"seconds after their start, {len(listed)} are listed as idle, and {cancelled} were cancelled",
)
