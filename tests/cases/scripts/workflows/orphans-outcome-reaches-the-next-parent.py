"""docs/workflows.md: `context.child` "starts another workflow, and returns its result", and an ID can be used
again once its tag is forgotten, if each start has a `key=` of its own. Ada's order is cancelled, its payment
goes on, and the order's tag is forgotten. Bob's order is started under that ID, with another key, and waits.
Ada's payment then ends, by itself ("completed") or by `cancel --force` ("forced"), and is forgotten too.
Bob's order must get its own payment's result. --control: Ada's payment ends before her order is forgotten.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World
from metalog import MetalogError, workflow

PYTHON = """
async def order(context, buyer):
    await context.wait_for("confirmed")
    return await context.child(context.id.replace("order", "payment"), buyer)
async def payment(context, buyer):
    await context.wait_for("paid")
    return f"{buyer} has paid"
"""
WAYS = {
    "completed": lambda id: w.signal(id, "paid"),
    "forced": lambda id: w.run("workflows", "cancel", id, "--force"),
}


def forget(kind):
    def is_new(way):
        try:
            return not w.ids(f"py/{kind}/{way}")
        except MetalogError:
            return False

    given(until(lambda: w.trim(forget=True) or all(map(is_new, WAYS)), 45, 1), f"a {kind} isn't forgotten")


def end_payments():
    for way, end in WAYS.items():
        end(id := f"py/payment/{way}")
        given(until(lambda id=id: id not in [it.tag for it in w.client.held("py/")]), w.describe(id))


with World() as w:
    w.serve("py", PYTHON)
    for way in WAYS:
        w.start(id := f"py/order/{way}", "Ada", key="first")
        w.signal(id, "confirmed")
        w.await_waiting(f"py/payment/{way}", "paid")
        workflow.cancel(w.client, id)
        given(until(lambda id=id: w.has_ended(id)), w.describe(id))
    if CONTROL:
        end_payments()
    forget("order")
    for way in WAYS:
        w.start(f"py/order/{way}", "Bob", key="second")
    if not CONTROL:
        end_payments()
    forget("payment")
    findings = []
    for way in WAYS:
        w.signal(id := f"py/order/{way}", "confirmed")
        w.await_waiting(f"py/payment/{way}", "paid")
        w.signal(f"py/payment/{way}", "paid")
        until(lambda id=id: w.has_ended(id))
        findings.append((way, w.show(id).result == "Bob has paid", f"Bob's order is {w.describe(id)}"))
    finish(findings)
