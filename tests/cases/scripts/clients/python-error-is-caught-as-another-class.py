"""A step raises a subclass of TerminalError, and the workflow handles it by its class. Every run must see the
class that was raised, and no other.

- `nested`: one module has `Bank.Refused` and `Carrier.Refused`. The carrier refuses after the charge, so the
carrier's handler must refund. - `lazy`: the class's module is imported on first use, to keep cold starts
short. The workflow handles the error, waits, and is resumed by a new process.

In the control the nested classes have different names, and the module is imported at the top.
"""

import os

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

SOURCE = f"""
{"import payments" if CONTROL else ""}
class Bank:
    class {"Declined" if CONTROL else "Refused"}(workflow.TerminalError): pass
class Carrier:
    class Refused(workflow.TerminalError): pass
async def nested(context, _):
    def book(key):
        raise Carrier.Refused("too heavy")
    try:
        await context.step("charge", lambda key: bank("charge", key, context.id))
        await context.step("book", book)
    except Bank.{"Declined" if CONTROL else "Refused"}:
        return "not paid"
    except Carrier.Refused:
        return await context.step("refund", lambda key: bank("refund", key, context.id))
async def lazy(context, _):
    def book(key):
        import payments
        raise payments.Expired("too late")
    await context.step("charge", lambda key: bank("charge", key, context.id))
    try:
        await context.step("book", book)
    except workflow.TerminalError as error:
        import payments
        refunds = isinstance(error, payments.Expired)
    await context.wait_for("returned")
    return await context.step("refund",
        lambda key: bank("refund", key, context.id)) if refunds else "no refund"
"""

with World() as w:
    with open(os.path.join(w.dir, "payments.py"), "w") as file:
        file.write("from metalog import workflow\nclass Expired(workflow.TerminalError): pass\n")
    findings = []
    for sdk in sdks("py", "aio"):
        w.serve(sdk, SOURCE)
        ids = {way: f"{sdk}/{way}/1" for way in ("nested", "lazy")}
        for id in ids.values():
            w.start(id)
        w.await_waiting(ids["lazy"], "returned")
        w.serve(sdk, SOURCE)
        w.signal(ids["lazy"], "returned")
        for way, id in ids.items():
            until(lambda id=id: w.has_ended(id), 15)
            books = w.bank.effects(id)
            is_refused = w.show(id).state == "retrying"
            right = is_refused or books == ["charge", "refund"]
            findings.append((f"{sdk} {way}", right, f"it is {w.describe(id)}, and the bank has {books}"))
    finish(findings)
