"""An asyncio branch sends an offer and waits for the payment, with `gather`. It loses a race against a
deadline while the offer is still being sent, and is cancelled. "A dropped wait takes no signal", so a payment
that comes after that must go to the workflow's next wait.

- `later`: the workflow makes a step before it waits again. - `at once`: it waits again right away.

In the control the offer has been sent before the deadline.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

SOURCE = """
async def sell(context, reminds):
    id = context.id
    async def offer():
        await asyncio.gather(context.step("offer", lambda key: bank("offer", key, id)),
            context.wait_for("paid"))
    race = [asyncio.create_task(offer()), asyncio.create_task(context.wait_for("deadline"))]
    await asyncio.wait(race, return_when=asyncio.FIRST_COMPLETED)
    for task in race:
        task.cancel()
    if reminds:
        await context.step("remind", lambda key: bank("remind", key, id))
    try:
        return await context.wait_for("paid", timeout=8)
    except workflow.WaitTimeout:
        return "never paid"
"""

with World() as w:
    w.serve("aio", SOURCE)
    findings = []
    for way, reminds in ("later", True), ("at once", False):
        id = f"aio/sell/{int(reminds)}"
        offer, remind = w.bank.delay("offer", id), w.bank.delay("remind", id)
        w.start(id, reminds)
        given(offer.reached.wait(30), "it made no offer")
        if CONTROL:
            offer.opened.set()
            w.await_waiting(id, "deadline")
        w.signal(id, "deadline")
        given(not reminds or remind.reached.wait(30), "it didn't drop the branch")
        given(w.signal(id, "paid", 100), "the payment was refused")
        offer.opened.set()
        until(lambda id=id: "step/offer" in w.ids(id), 3)
        remind.opened.set()
        status = until(lambda id=id: w.has_ended(id), 20) or w.show(id)
        findings.append(
            (way, status.result == 100, f"it is {w.describe(id)}, with {status.untaken_count} untaken")
        )
    finish(findings)
