"""docs/managing-workflows.md: a call stops counting for its limit only if it "outlasts the function's
timeout" or its "engine dies, freezes or is cut off". The limit is one at a time. While a step of 10 s runs,
an operator cancels its workflow by force, which doesn't stop that call. No second call may begin until the
first has ended. --control cancels without `--force`.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster
from metalog import workflow

running, seen = [], []


def shipment(context, name):
    def label(_key):
        running.append(name)
        seen.append(list(running))
        time.sleep(10 if len(seen) == 1 else 0.2)
        running.remove(name)

    context.step("label", label, limit="dhl")


handler = Handler()
with SecuredCluster() as c:
    client = c.client()
    handler.serve(client, {"shipment/": shipment})
    workflow.register(client, "", handler.url)
    workflow.set_limit(client, "shipment/", "dhl", concurrency=1)
    time.sleep(2)
    workflow.start(client, "shipment/a", "a")
    given(until(lambda: running), "the step wasn't called")
    workflow.start(client, "shipment/b", "b")
    time.sleep(2)
    given(len(seen) == 1, f"before the cancel, these ran together: {seen}")
    c.cli("workflows", "cancel", "shipment/a", *["--force"] * (not CONTROL), *c.target())
    given(until(lambda: len(seen) > 1, 30), f"the second never ran: {seen}")
    verdict(max(map(len, seen)) == 1, f"under a limit of 1, the calls under way at each start were {seen}")
