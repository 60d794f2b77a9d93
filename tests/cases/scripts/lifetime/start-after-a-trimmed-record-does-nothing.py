"""A shipment's tag gets a record before its start: an order names it as a further tag, or a program appends a
signal with no option. The retention passes, and the shipment is started for the first time. `start` returns
false only "if the ID had already begun". Right: it runs, or the start fails with an error. --control: there
is no trim.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World
from metalog import MetalogError, workflow

SOURCE = """
async def ship(context, _):
    await context.step("deliver", lambda key: bank("deliver", key, context.id))
"""
with World() as w:
    w.serve("py", SOURCE)
    ids, findings = {"a further tag": "py/ship/1", "a plain signal": "py/ship/2"}, []
    w.client.append("order/1", "placed", also=["py/ship/1"])
    w.client.append("py/ship/2", '{"event": "paid", "value": 10}', id="signal/payment-1")
    if not CONTROL:
        w.trim()
    for label, id in ids.items():
        try:
            started = workflow.start(w.client, id)
        except MetalogError as error:
            findings.append((label, True, f"refused: {error}"))
            continue
        books = until(lambda id=id: w.bank.effects(id), 10)
        findings.append((label, bool(books), f"its first start gave {started}, and the books have {books}"))
    finish(findings)
