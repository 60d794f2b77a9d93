"""A shipment waits while a backup is taken. Then it charges, and waits for customs. The backup is restored,
and the customer cancels. docs/cancelling.md: "the undo of each step that may have had its effect runs". The
manual has operators check only workflows that were cancelled or failed before the restore. Right: the charge
is refunded, or the workflow doesn't end as if all were well. --control: the backup is taken after the charge.
"""

import metalog
from kit.backups import back_up, restore
from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
async def ship(context, _):
    call = lambda what: lambda key, done=None: bank(what, key, context.id)
    await context.wait_for("packed")
    await context.step("charge", call("charge"), undo=call("refund"))
    await context.wait_for("customs")
"""
with World() as w:
    function = w.serve("py", SOURCE)
    w.start(id := "py/ship/1")
    w.await_waiting(id, "packed")
    backup = back_up(w)
    w.signal(id, "packed")
    w.await_waiting(id, "customs")
    function.kill()
    restore(w, back_up(w) if CONTROL else backup)
    w.client = metalog.Client(w.addresses)
    w.serve("py", SOURCE)
    w.cli("functions", "resume")  # A paused function would end nothing, and so pass.
    given(workflow.cancel(w.client, id, "no longer needed"), "it wasn't cancelled")
    ended, books = until(lambda: w.has_ended(id), 30), w.bank.effects(id)
    verdict(
        "refund" in books or not ended or ended.state == "failed", f"it is {w.describe(id)}, with {books}"
    )
