"""A shipment charges and ends, its tag is forgotten, and its ID is used for another order, with no option.
The bank honours the steps' keys. Right: it books both charges, or the second start is refused. --control:
each has a `key=`.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import MetalogError, workflow

SOURCE = """
async def ship(context, order):
    await context.step("charge", lambda key: bank(f"charge {order}", key, context.id))
"""
with World() as w:
    w.serve("py", SOURCE)
    id = "py/ship/1"
    for order in "a", "b":
        try:
            given(workflow.start(w.client, id, order, key=order if CONTROL else None), "it didn't start")
        except MetalogError as error:
            verdict(order == "b" and not error.retry, f"refused: {error}")
        given(until(lambda: w.has_ended(id), 30), w.describe(id))
        w.trim(forget=True)
    verdict(len(w.bank.effects(id)) == 2, f"two orders completed, and the bank booked {w.bank.effects(id)}")
