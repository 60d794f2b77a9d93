"""A shipment charges, with an undo, and then raises a KeyError outside any step, because its input lacks a
field. An operator cancels it. Right: it is refunded. --control: the error is inside a cancellable step.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
async def ship(context, order):
    undo = lambda key, done: bank("refund", key, context.id)
    await context.step("charge", lambda key: bank("charge", key, context.id), undo=undo)
    %s
""" % ('await context.step("a", lambda key: order["to"], cancellable=True)' if CONTROL else 'order["to"]')
with World() as w:
    w.serve("py", SOURCE)
    w.start(id := "py/ship/1", {})
    given(until(lambda: w.show(id).state == "retrying", 30), w.describe(id))
    given(workflow.cancel(w.client, id), "the cancel was refused")
    until(lambda: w.has_ended(id), 20)
    verdict(
        "refund" in w.bank.effects(id), f"the bank booked {w.bank.effects(id)}, and it is {w.describe(id)}"
    )
