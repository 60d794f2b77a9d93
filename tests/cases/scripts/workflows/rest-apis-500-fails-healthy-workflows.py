"""API Gateway's REST APIs answer 500 when Lambda throttles. A function has ten instances, and 600 healthy
workflows start together. Right: hardly any gets a record of a failure. --control: the gateway answers 429.
"""

import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

PYTHON = """
async def ship(context, _):
    await context.step("pack", lambda key: time.sleep(0.2))
"""
instances = threading.Semaphore(10)


def gateway(_id, headers, body):
    if not instances.acquire(blocking=False):
        return 429 if CONTROL else 500, {}, b'{"message": "Internal server error"}'
    try:
        return w.forward(function, headers, body)
    finally:
        instances.release()


with World() as w:
    function, w.route = w.serve("py", PYTHON), gateway
    ids, began = [f"py/ship/{number}" for number in range(600)], time.monotonic()
    for id in ids:
        w.start(id)
    given(until(lambda: not w.cli("workflows", "list").stdout.count("py/"), 120, 0.5), "they didn't end")
    took = time.monotonic() - began
    failures = sum(it.startswith("workflow/failure/") for id in ids for it in w.ids(id))
    verdict(
        failures < 20,
        f"600 workflows took {took:.0f} s and {w.calls.total()} calls, and got {failures} failures",
    )
