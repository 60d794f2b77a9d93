"""An order charges two people, and fills one dict again for the second. It is then cancelled. Right: each
gets one refund, or else the run fails before any undo, as it does if the same lines are in a loop or use a
plain variable. --control: the same lines are in a loop.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

CHARGE = """
        request["payer"] = %s
        await context.step(
            "charge " + request["payer"],
            lambda key: bank("charge " + request["payer"], key, context.id),
            undo=lambda key, done: bank("refund " + request["payer"], key, context.id),
        )"""
BODY = (
    '    for name in ("ann", "bob"):' + CHARGE % "name"
    if CONTROL
    else "    if True:" + CHARGE % '"ann"' + CHARGE % '"bob"'
)
PYTHON = f"""
async def order(context, _):
    request = {{}}
{BODY}
    await context.wait_for("delivered")
"""
ID = "py/order/1"

with World() as w:
    w.serve("py", PYTHON)
    w.start(ID)
    w.await_waiting(ID, "delivered")
    given(workflow.cancel(w.client, ID), "the cancel was refused")
    given(until(lambda: w.has_ended(ID) or w.show(ID).state == "retrying", 30), w.describe(ID))
    refunds = sorted(it for it in w.bank.effects(ID) if it.startswith("refund"))
    is_right = refunds == ["refund ann", "refund bob"] or (not refunds and not w.has_ended(ID))
    verdict(is_right, f"it is {w.describe(ID)}, and the bank has {w.bank.effects(ID)}")
