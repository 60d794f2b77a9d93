"""docs/managing-workflows.md: "The limited calls of an engine that stops or dies go on counting." Eight slow
calls run under a limit of eight. Both engines are killed, and started at the same moment. That is tried up to
twelve times, each with a new limit. Right: no limit gets a further call.
--control: they start a second apart.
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


def has_further_calls(prefix):
    calls.clear()
    workflow.set_limit(client, prefix, "dhl", concurrency=LIMIT)
    time.sleep(1.5)
    for number in range(40):
        workflow.start(client, f"{prefix}{number}")
    given(until(lambda: len(calls) == LIMIT), f"{len(calls)} bookings began")
    time.sleep(1)
    for engine in c.engines:
        engine.stop()
    time.sleep(0.3)
    for engine in c.engines:
        engine.start()
        time.sleep(CONTROL)
    time.sleep(4)
    return len(calls) > LIMIT


with SecuredCluster(engines=2, secret=False, settings={"dispatcher.timeout": "5m"}) as c:
    client = c.client()
    handler.serve(client, {"ship/": lambda context, _: context.step("book", book, limit="dhl")})
    workflow.register(client, "ship/", handler.url)
    failed = next((it for it in range(1, 13) if has_further_calls(f"ship/{it}/")), None)
    verdict(not failed, f"after restart {failed or 12}, the carrier had {len(calls)} calls at once")
