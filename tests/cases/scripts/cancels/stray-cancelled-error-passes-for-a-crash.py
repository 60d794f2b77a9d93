"""docs/workflows.md: a step that raises any other error than a TerminalError is retried after 0.1 s, 0.2 s
and so on, and with `attempts` it then gives up. A library lets a CancelledError of its own inner task escape,
though nobody has cancelled the step. Right: the step falls back within seconds, and the booking beside it is
called once and not cut off. --control: the library raises OSError.
"""

import time

from kit.case import CONTROL, until, verdict
from kit.workflows import World

PYTHON = """
async def ship(context, is_control):
    async def quote(key):
        await asyncio.sleep(0.1)
        if is_control:
            raise OSError("the pool was closed")
        connecting = asyncio.ensure_future(asyncio.sleep(60))
        connecting.cancel()  # As a pool does when it drops a connection.
        await connecting
    async def book(key):
        await bank("begin", key + str(time.time()), context.id)
        await asyncio.sleep(0.5)
        return "booked"
    async def price():
        try:
            return await context.step("quote", quote, attempts=3)
        except workflow.TerminalError as error:
            return str(error)
    return await asyncio.gather(price(), context.step("book", book, attempts=3))
"""
ID = "aio/ship/1"

with World() as w:
    w.serve("aio", PYTHON)
    began = time.monotonic()
    w.start(ID, CONTROL)
    until(lambda: w.has_ended(ID), 90)
    seconds, calls = time.monotonic() - began, len(w.bank.effects(ID))
    right = seconds < 20 and calls == 1 and w.show(ID).state == "completed"
    verdict(right, f"after {seconds:.1f} s: {w.describe(ID)}; the booking began {calls} times")
