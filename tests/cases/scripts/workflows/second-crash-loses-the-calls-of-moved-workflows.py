"""docs/managing-workflows.md: "The limited calls of an engine that stops or dies go on counting." One of two
engines is down while the other makes eight slow calls under a limit of eight. The first comes back, and takes
its share of the workflows. Later the second is killed. Right: the carrier gets no further call.
--control: the first is up all along.
"""

import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster
from metalog import workflow

LIMIT = 8
handler, calls = Handler(), []


def book(key):
    calls.append(key)
    threading.Event().wait()


with SecuredCluster(engines=2, secret=False, settings={"dispatcher.timeout": "5m"}) as c:
    client, (first, second) = c.client(), c.engines
    handler.serve(client, {"ship/": lambda context, _: context.step("book", book, limit="dhl")})
    workflow.register(client, "ship/", handler.url)
    workflow.set_limit(client, "ship/", "dhl", concurrency=LIMIT)
    if not CONTROL:
        first.stop()
    time.sleep(5)
    for number in range(40):
        workflow.start(client, f"ship/{number}")
    given(until(lambda: len(calls) == LIMIT), f"{len(calls)} bookings began")
    if not CONTROL:
        first.start()
    time.sleep(8)
    before = len(calls)
    second.stop()
    until(lambda: len(calls) > LIMIT, 10)
    time.sleep(1)
    seen = f"{before} calls before the kill, and then {len(calls)}, of {len(set(calls))} workflows"
    verdict(len(calls) <= LIMIT, seen)
