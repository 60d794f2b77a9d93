"""docs/workflows.md: "Erasing a workflow ends it, and a parent that awaits it gets a `TerminalError`". A
waiting child's input has personal data, and is erased with `erase --upto` its number. Afterwards the child
must either go on when it is signalled, or be given up. Either way its parent must end.
--control: `--upto` is one higher.
"""

from kit.case import CONTROL, until, verdict
from kit.workflows import World

PYTHON = """
async def order(context, _):
    return await context.child("py/ship/1", "Ada's address")
async def ship(context, address):
    return await context.wait_for("scan")
"""
with World() as w:
    w.serve("py", PYTHON)
    w.start(parent := "py/order/1")
    w.await_waiting(child := "py/ship/1", "scan")
    w.await_waiting(parent)
    seq = next(it.seq for it in w.client.records(child) if it.id == "input")
    w.run("erase", child, "--upto", seq + CONTROL)
    was_taken = w.signal(child, "scan")
    if not until(lambda: w.has_ended(parent), 10):
        w.trim()  # After a trim, the dispatcher looks for lost workflows again.
    verdict(
        until(lambda: not list(w.client.held("py/")), 20),
        f"the signal returned {was_taken}. The parent is {w.describe(parent)}, the child is "
        f"{w.describe(child)}, "
        f"and {[it.tag for it in w.client.held('py/')]} are held",
    )
