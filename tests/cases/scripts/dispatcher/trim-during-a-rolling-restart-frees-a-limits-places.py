"""docs/managing-workflows.md: "The limited calls of an engine that stops or dies go on counting", and the
changelog: "Limits hold through trims, a full function and a rolling restart". Slow bookings run under a
limit of four. Two engines are stopped and started in turn, and the log is trimmed in between. Right:
the carrier has at most four calls at once. --control: no trim.
"""

import signal
import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster
from metalog import workflow

handler, calls = Handler(), []


def book(key):
    calls.append(key)
    threading.Event().wait()


def restart(engine):
    engine.stop(signal.SIGTERM)
    engine.start()
    given(until(engine.healthy, 30), f"{engine.name} didn't come back")
    time.sleep(4)


with SecuredCluster(engines=2, secret=False, settings={"dispatcher.timeout": "5m"}) as c:
    client = c.client()
    handler.serve(client, {"ship/": lambda context, _: context.step("book", book, limit="dhl")})
    workflow.register(client, "ship/", handler.url)
    workflow.set_limit(client, "ship/", "dhl", concurrency=4)
    time.sleep(3)
    for number in range(30):
        workflow.start(client, f"ship/{number}")
    given(until(lambda: len(calls) == 4), f"{len(calls)} bookings began")
    # Either may have made the calls.
    for engine in c.engines:
        restart(engine)
        if not CONTROL:
            client.trim(client.tail() + 1)
    restart(c.engines[0])
    until(lambda: len(calls) > 4, 8)
    verdict(len(calls) <= 4, f"the carrier had {len(calls)} calls at once, of {len(set(calls))} workflows")
