"""Slow bookings run under a limit of four. Each of two engines in turn is frozen until the other has taken
over. No call outlasts its timeout. Right: the carrier has at most four calls at once. --control: none is
frozen.
"""

import os
import signal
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
            os.kill(engine["pid"], signal.SIGSTOP)
        until(lambda: len(calls) > 4, 8)
        os.kill(engine["pid"], signal.SIGCONT)
        time.sleep(2)
    verdict(len(calls) <= 4, f"the carrier had {len(calls)} calls at once")
