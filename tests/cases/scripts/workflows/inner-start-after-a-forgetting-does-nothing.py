"""The cluster has once forgotten tags. A record names a shipment as a further tag, and a trim passes. Then an
order starts that shipment for the first time. Right: it runs, or the order shows an error that names
it. --control: nothing was ever forgotten.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
async def order(context, shipment):
    return await context.start(shipment)
async def ship(context, _):
    pass
"""
with World() as w:
    w.serve("py", SOURCE)
    w.trim(forget=not CONTROL)
    w.client.append("orders", "placed", also=[shipment := "py/ship/1"])
    w.trim()
    w.start(id := "py/order/1", shipment)
    given(until(lambda: w.has_ended(id) or workflow.show(w.client, id).error, 30), w.describe(id))
    status = workflow.show(w.client, id)
    verdict(status.result is True or shipment in (status.error or ""), f"the order has {w.describe(id)}")
