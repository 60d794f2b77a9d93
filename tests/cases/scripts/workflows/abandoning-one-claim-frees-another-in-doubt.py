"""docs/managing-workflows.md: a workflow halts if a step "has been called and has no outcome, and the
deployed code no longer reaches it". A charge loses its answer in eight runs, and a mail beside it fails too.
A deploy removes the mail. The workflow halts at that step alone, and the operator checks it and uses
`--abandon-claims`. The next deploy renames the charge, which nobody was asked to check. Right: the workflow
halts again, and the bank has one charge.

In the control the mail succeeds and stays in the code, so that nothing is abandoned.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
async def ship(context, _):
    async def charge(key):
        await bank("charge", key, context.id)
        raise TimeoutError("no answer")
    steps = [context.step("%s", charge, retries=0)]
    if %s:
        steps.append(context.step("mail", lambda key: bank("mail", key, context.id), retries=0))
    await asyncio.gather(*steps)
"""

with World() as w:
    id = "aio/ship/1"

    def runs_until(test, seconds=30):
        return until(lambda: test() or not workflow.retry(w.client, id), seconds, 0.2)

    w.serve("aio", SOURCE % ("charge", True))
    w.bank.fail("mail", id, 0 if CONTROL else 10**6)
    w.start(id)
    given(runs_until(lambda: w.bank.calls["charge", id] > 9), w.describe(id))
    w.serve("aio", SOURCE % ("charge", CONTROL))
    if not CONTROL:
        given(runs_until(lambda: "has begun 'step/mail'" in w.describe(id)), w.describe(id))
        halts = [it for it in w.cli("workflows", "show", id).stdout.splitlines() if it.startswith("halts")]
        given(halts and not any("charge" in it for it in halts), f"it shows {halts}")
        given(w.cli("workflows", "retry", id, "--abandon-claims").returncode == 0, "it wasn't freed")
    calls = w.bank.calls["charge", id]
    given(runs_until(lambda: w.bank.calls["charge", id] > calls + 1), w.describe(id))
    w.serve("aio", SOURCE % ("charge v2", CONTROL))
    runs_until(lambda: "has begun 'step/charge'" in w.describe(id), 5)
    charges = w.bank.effects(id).count("charge")
    verdict(charges == 1, f"the bank has {charges} charges, and the workflow is {w.describe(id)}")
