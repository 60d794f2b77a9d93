"""Slow bookings run under a limit of four. The only engine is killed, and started again at once. Right: the
carrier has at most four calls at once. --control: the engine isn't killed.
"""

import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.local import client_of, small_cluster
from metalog import workflow

handler, calls = Handler(), []


def book(key):
    calls.append(key)
    threading.Event().wait()


with small_cluster(engines=1, function=f"ship/={handler.url}") as c:
    client = client_of(c)
    handler.serve(client, {"ship/": lambda context, _: context.step("book", book, limit="dhl")})
    workflow.set_limit(client, "ship/", "dhl", concurrency=4)
    time.sleep(2)
    for number in range(30):
        workflow.start(client, f"ship/{number}")
    given(until(lambda: len(calls) == 4), f"{len(calls)} bookings began")
    if not CONTROL:
        c.kill(*c.nodes("engine"))
        c.run("up")
    until(lambda: len(calls) > 4, 15)
    verdict(len(calls) <= 4, f"the carrier had {len(calls)} calls at once, of {len(set(calls))} workflows")
