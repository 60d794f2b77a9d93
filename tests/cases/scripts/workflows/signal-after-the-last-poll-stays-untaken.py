"""A till polls until it has no more deposits, and then books their sum in a step. A deposit is signalled
during that step. Right: it is refused, or it is in the sum. --control: it comes before the polls.
--safe: the till closes its signals first.
"""

from kit.case import CONTROL, SAFE, given, until, verdict
from kit.workflows import World

PYTHON = """
async def till(context, _):
    await context.step("open", lambda key: bank("open", key, context.id))
    %s
    total = 0
    try:
        while True:
            total += await context.wait_for("deposit", timeout=0)
    except workflow.WaitTimeout:
        pass
    await context.step("close", lambda key: bank("close", key, context.id))
    return total
""" % ("await context.close_signals()" * SAFE)
with World() as w:
    w.serve("aio", PYTHON)
    gate = w.bank.delay("open" if CONTROL else "close", id := "aio/till/1")
    w.start(id)
    gate.await_it("the step")
    accepted = w.signal(id, "deposit", 5)
    gate.open()
    status = until(lambda: w.has_ended(id), 60)
    given(status and status.state == "completed", w.describe(id))
    verdict(status.result == (5 if accepted else 0), f"`signal` gave {accepted}, and it {w.describe(id)}")
