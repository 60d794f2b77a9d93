"""docs/managing-workflows.md: a call stops counting for its limit only if it "outlasts the function's
timeout" or its "engine dies, freezes or is cut off". The limit is one at a time. While a step of 12 s runs,
the engine is stopped with SIGTERM and started again, as in a deploy. Then that workflow gets a signal, which
it will wait for later. No second call may begin until the first has ended. --control sends no signal.
"""

import signal
import threading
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
        threading.Event().wait(12 if len(seen) == 1 else 0.2)
        running.remove(name)

    context.step("label", label, limit="dhl")
    return context.wait_for("paid")


handler = Handler()
with SecuredCluster(secret=False) as c:
    client = c.client()
    handler.serve(client, {"shipment/": shipment})
    workflow.register(client, "", handler.url)
    workflow.set_limit(client, "shipment/", "dhl", concurrency=1)
    time.sleep(1)
    workflow.start(client, "shipment/a", "a")
    given(until(lambda: running), "the step wasn't called")
    workflow.start(client, "shipment/b", "b")
    c.engine.stop(signal.SIGTERM)
    c.engine.start()
    time.sleep(3)
    given(len(seen) == 1, f"without a signal, these ran together: {seen}")
    if not CONTROL:
        workflow.signal(client, "shipment/a", "paid")
    given(until(lambda: any("b" in it for it in seen), 30), f"the second never ran: {seen}")
    verdict(max(map(len, seen)) == 1, f"under a limit of 1, the calls under way at each start were {seen}")
