"""A till closes its signals, which "stay closed for good", and makes a checkpoint. Its next round fails in a
step, and is restarted. The copy drains its payments, and then prints a report. A payment comes during that
step. Right: it is refused or taken, or the restart is refused. --control: there is no checkpoint.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import MetalogError, workflow

PYTHON = """
async def till(context, stage):
    if stage != "closed":
        await context.close_signals()
    if stage == "open":
        return workflow.Checkpoint("closed")
    async def count(key):
        if "~" not in context.id:
            raise workflow.TerminalError("the drawer is stuck")
    await context.step("count", count)
    payments = []
    try:
        while True:
            payments.append(await context.wait_for("payment", timeout=0))
    except workflow.WaitTimeout:
        await context.step("report", lambda key: bank("report", key, context.id))
    return payments
"""
ID = "py/till/1"

with World() as w:
    w.serve("py", PYTHON)
    w.start(ID, "one round" if CONTROL else "open")
    given(until(lambda: w.has_ended(ID), 30), w.describe(ID))
    gate = w.bank.delay("report", ID + "~2")
    try:
        copy = workflow.restart(w.client, ID)
    except MetalogError as error:
        verdict(True, f"the restart was refused: {error}")
    given(gate.reached.wait(30), w.describe(copy))
    is_accepted = w.signal(copy, "payment", 10)
    gate.open()
    given(until(lambda: w.has_ended(copy), 30), w.describe(copy))
    taken = workflow.result(w.client, copy)
    verdict(
        is_accepted == bool(taken),
        f"the payment was {'accepted' if is_accepted else 'refused'}, and it took {taken}",
    )
