"""docs/managing-workflows.md: a limit bounds how many steps call an outside system at once, and a call stops
counting only if it "outlasts the function's timeout", which is five minutes here. A gateway before the
function answers 504 after two seconds, and the function goes on, as behind API Gateway or nginx. Right: a
carrier with a limit of two has at most two calls at once. --control: the gateway waits.
"""

import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World, _serve
from metalog import workflow

PYTHON = """
async def ship(context, url):
    await context.step("book", lambda key: urllib.request.urlopen(url, key.encode()).status, limit="dhl")
"""
calls = []


def carrier(_, key):
    calls.append(key)
    threading.Event().wait()


def gateway(_id, headers, body):
    answers = []
    call = threading.Thread(target=lambda: answers.append(w.forward(function, headers, body)), daemon=True)
    call.start()
    call.join(None if CONTROL else 2)
    return answers[0] if answers else (504, {}, b"Endpoint request timed out")


with World(set="dispatcher.timeout=5m") as w:
    function, url = w.serve("py", PYTHON), _serve(carrier)
    w.route = gateway
    workflow.set_limit(w.client, "py/", "dhl", concurrency=2)
    time.sleep(2)
    for number in range(10):
        w.start(f"py/ship/{number}", url)
    given(until(lambda: len(calls) >= 2, 30), f"{len(calls)} bookings began")
    until(lambda: len(calls) > 6, 10)
    verdict(len(calls) <= 2, f"the carrier had {len(calls)} calls at once, of {len(set(calls))} workflows")
