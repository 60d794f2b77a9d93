"""docs/managing-workflows.md: "A paused schedule skips the times of its pause", and docs/promises.md has only
the windows for repeats depend on a clock. One of two engines has a clock that is an hour ahead. All other
clocks are right, and so is the log's. Through that engine, one schedule is paused, one gets a new input, and
one is made. Right: once it is resumed, the first has skipped the times of its pause, and the others go on at
once with what they were given.
--control: that engine's clock is right.
"""

import time

import metalog
from kit.case import CONTROL, finish, given, scratch, until
from kit.clocks import an_hour_ahead
from kit.functions import serve
from kit.nodes import nodes_from_up
from metalog import workflow

EACH_SECOND = "* * * * * *"


def inputs_after(prefix, after, before=1 << 32):
    low, high = (prefix + time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(it)) for it in (after, before))
    return [input for id, input in sorted(ran.copy().items()) if low < id < high]


c = nodes_from_up(scratch(), "--engines", 2, "--shards", 4, start=False)
c.start(*(name for name in c.nodes if name != "engine1"))
c.start("engine1", under=[] if CONTROL else ["env", "LD_PRELOAD=" + an_hour_ahead()["LD_PRELOAD"]])
given(c.healthy(), "the cluster didn't start")
right, fast = (metalog.Client(c.nodes[name]["address"]) for name in ("engine0", "engine1"))
ran = {}
workflow.register(right, "bill/", serve(right, {"bill/": lambda context, it: ran.update({context.id: it})}))
for prefix in "bill/paused/", "bill/edited/":
    workflow.schedule(right, prefix, EACH_SECOND, "old")
    given(until(lambda prefix=prefix: inputs_after(prefix, 0), 30), f"{prefix} starts nothing")

workflow.pause_schedule(fast, "bill/paused/")
for prefix in "bill/edited/", "bill/made/":
    workflow.schedule(fast, prefix, EACH_SECOND, "new")
changed = time.time() + 1
given(until(lambda: len(inputs_after("bill/edited/", changed)) >= 6, 30), "the edited one has stopped")
resumed = time.time() - 1
workflow.resume_schedule(right, "bill/paused/")
given(until(lambda: len(inputs_after("bill/paused/", resumed)) >= 3, 30), "the resumed one has stopped")
paused = inputs_after("bill/paused/", changed, resumed)
edited, made = inputs_after("bill/edited/", changed), inputs_after("bill/made/", changed)
finish(
    [
        ("the pause", not paused, f"{len(paused)} times of the pause got a workflow"),
        ("the edit", set(edited) == {"new"}, f"later times got the inputs {edited}"),
        ("the new one", bool(made), f"it has started {len(made)} workflows"),
    ]
)
