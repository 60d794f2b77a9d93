"""The cluster has once forgotten tags. A record names a shipment as a further tag, and a trim passes. Then an
order starts that shipment for the first time. Right: it runs, or the order isn't told that it had been
started. --control: nothing was ever forgotten.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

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
    given(ended := until(lambda: w.has_ended(id), 30), w.describe(id))
    verdict(ended.result is not False, f"the order has {w.describe(id)}")
