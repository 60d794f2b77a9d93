"""An HTTP caller awaits the result of a workflow that has made a checkpoint. A trim takes its first round.
Right: `GET workflows/result` answers 202 until the workflow has ended (docs/http.md), and then the result.
--control: the workflow loops without a checkpoint.
"""

from kit.case import CONTROL, given, until, verdict
from kit.local import Engine
from kit.workflows import World

SOURCE = """
async def rounds(context, balance):
    amount = await context.wait_for("deposit")
    return workflow.Checkpoint(balance + amount) if amount else balance
async def loop(context, balance):
    while amount := await context.wait_for("deposit"):
        balance += amount
    return balance
"""

with World() as w:
    w.serve("py", SOURCE)
    id, engine = "py/loop/1" if CONTROL else "py/rounds/1", Engine(w.urls()[0])
    w.signal(id, "deposit", 5)
    w.start(id, 0)
    w.await_waiting(id, "deposit")
    w.trim()
    w.trim()
    status, answer = engine.get("/v1/workflows/result", id=id, wait=1)
    w.signal(id, "deposit", 0)
    ended = until(lambda: w.has_ended(id))
    given(ended and ended.result == 5, f"the workflow didn't go on: {w.describe(id)}")
    verdict(status == 202, f"while it waited, the answer was {status} {answer}. It then {w.describe(id)}")
