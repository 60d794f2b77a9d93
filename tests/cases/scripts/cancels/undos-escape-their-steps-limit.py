"""docs/managing-workflows.md: a limit "bounds how many steps call an outside system at once", and
docs/cancelling.md: "An undo is a step". Twenty shipments have booked a carrier under a limit of two, and are
cancelled together. An undo takes no options, and a step inside it may have no limit. Right: the carrier gets
two calls at once.
--control: they are cancelled one after another.
"""

import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.local import client_of, small_cluster
from metalog import workflow

handler, lock, calls, counts = Handler(), threading.Lock(), set(), []


def carrier(key, done=None):
    with lock:
        calls.add(key)
        counts.append(len(calls))
    time.sleep(0.5)
    calls.discard(key)


def ship(context, _):
    context.step("book", carrier, undo=carrier, limit="dhl")
    context.wait_for("customs")


with small_cluster(function=f"ship/={handler.url}") as c:
    handler.serve(client := client_of(c), {"ship/": ship})
    workflow.set_limit(client, "ship/", "dhl", concurrency=2)
    time.sleep(2)
    ids = [f"ship/{number}" for number in range(20)]

    def are(state, *ids):
        return until(lambda: all(workflow.show(client, id).state == state for id in ids), 60, 0.3)

    for id in ids:
        workflow.start(client, id)
    given(
        until(lambda: len(counts) >= 20 and not calls, 60) and max(counts) <= 2, f"the bookings made {counts}"
    )
    for id in ids if CONTROL else ():
        workflow.cancel(client, id)
        are("cancelled", id)
    workflow.cancel_all(client, "ship/")
    given(are("cancelled", *ids), "they didn't end")
    verdict(max(counts) <= 2, f"the carrier had {max(counts)} calls at once")
