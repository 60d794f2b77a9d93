"""Slow bookings run under a limit of four. One of two engines is stopped cleanly, as in a rolling restart. No
engine dies, and no call outlasts its timeout. Right: the carrier has at most four calls at once. --control:
none is stopped.
"""

import os
import signal
import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.local import client_of, small_cluster
from metalog import workflow

handler, calls = Handler(), set()


def book(key):
    calls.add(key)
    threading.Event().wait()


with small_cluster(engines=2, function=f"ship/={handler.url}") as c:
    handler.serve(
        client := client_of(c), {"ship/": lambda context, _: context.step("book", book, limit="dhl")}
    )
    workflow.set_limit(client, "ship/", "dhl", concurrency=4)
    time.sleep(2)
    for number in range(30):
        workflow.start(client, f"ship/{number}")
    given(until(lambda: len(calls) == 4), f"{len(calls)} bookings began")
    for engine in c.nodes("engine"):
        if not CONTROL:
            os.kill(engine["pid"], signal.SIGTERM)
        until(lambda: len(calls) > 4, 12)
        c.run("up")
    verdict(len(calls) <= 4, f"the carrier had calls of {len(calls)} workflows at once")
