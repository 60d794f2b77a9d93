"""docs/managing-workflows.md: "Each `NAME/KEY` has the limit `NAME` to itself", "one customer's backlog
delays no other", and workflows whose steps keep blocking are called one at a time, "so that the others get
through". The limit "customer" is 2. The step `notify` hangs for 100 customers, and the function's timeout is
2 s. Another customer's workflow, with its own limit key and fair key, must still end within 30 s, since the
function has 63 of its 64 places free. --control: no limit is set.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

TYPESCRIPT = """
async function ship(context, customer) {
  const notify = () => (customer === "healthy" ? "sent" : new Promise(() => {}));
  return await context.step("notify", notify, { limit: `customer/${customer}` });
}
"""
with World(set="dispatcher.timeout=2s") as w:
    w.serve("ts", TYPESCRIPT)
    if not CONTROL:
        workflow.set_limit(w.client, "ts/", "customer", concurrency=2)
    hung = [f"ts/ship/{n}" for n in range(100)]
    for n, id in enumerate(hung):
        w.start(id, str(n), fair_key=str(n))

    def have_hung_twice():
        return sum(sum(it.startswith("call/") for it in w.ids(id)) >= 2 for id in hung)

    given(until(lambda: have_hung_twice() >= 64, 40, 0.5), f"only {have_hung_twice()} steps have hung twice")
    time.sleep(6)
    w.start(id := "ts/ship/healthy", "healthy", fair_key="healthy")
    began = time.monotonic()
    has_ended = until(lambda: w.has_ended(id), 30)
    verdict(
        has_ended,
        f"after {time.monotonic() - began:.1f} s, the healthy customer's workflow is {w.describe(id)}",
    )
