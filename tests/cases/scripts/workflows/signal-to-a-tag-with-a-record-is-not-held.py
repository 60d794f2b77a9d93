"""An accepted signal is never dropped, even before the start, and a workflow holds its tag from its first
signal. The shipment's tag has one earlier record: an order that names it as a further tag. A payment is
signalled, a trim passes, and the shipment is started. It must get the payment, or the signal must have been
refused. --control: the tag has no earlier record.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def ship(context, _):
    return await context.wait_for("paid")
"""
with World() as w:
    w.serve("py", PYTHON)
    id = "py/ship/1"
    w.client.append("order/1", b"ordered", id="placed", also=[] if CONTROL else [id])
    accepted = w.signal(id, "paid", 100, name="payment-1")
    held = [it.tag for it in w.client.held(id)]
    w.trim()
    started = workflow.start(w.client, id)
    status = until(lambda: w.has_ended(id))
    finish(
        [
            (
                "any SDK",
                not accepted or (status and status.result == 100),
                f"signal gave {accepted}, held tags were {held}; after the trim start gave {started}, and "
                f"the shipment is {w.describe(id)}",
            )
        ]
    )
