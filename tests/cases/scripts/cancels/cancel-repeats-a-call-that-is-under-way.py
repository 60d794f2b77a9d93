"""A gateway gives a run up while its charge is on the way to the bank, and the order is cancelled. Right: no
further charge is sent after the cancel. Today one is, with the same key, to learn the first one's outcome.
--control: the bank has declined the charge, so no run is making it.
"""

import threading

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def order(context, _):
    await context.step("charge", lambda key: bank("charge", key, context.id), cancellable=True)
"""
ID = "py/order/1"


class Impatient(World):
    def route(self, id, headers, body):
        if CONTROL or self.calls[id] > 1:
            return super().route(id, headers, body)
        threading.Thread(target=super().route, args=(id, headers, body), daemon=True).start()
        slow.reached.wait(30)
        return 504, {}, b"gateway timeout"


with Impatient() as w:
    w.serve("py", PYTHON)
    retries = w.allow_one_run(ID)
    if CONTROL:
        w.bank.fail("charge", ID, 1000)
    else:
        slow = w.bank.delay("charge", ID)
    w.start(ID)
    retries.await_it("the first call's end", 30)
    given(CONTROL or slow.reached.is_set(), "the charge wasn't sent")
    given(workflow.cancel(w.client, ID), "the cancel was refused")
    before = w.bank.calls["charge", ID]
    retries.open()
    until(lambda: w.has_ended(ID) or w.bank.calls["charge", ID] > before, 15)
    further = w.bank.calls["charge", ID] - before
    verdict(not further, f"{further} further charges were sent after the cancel: {w.describe(ID)}")
