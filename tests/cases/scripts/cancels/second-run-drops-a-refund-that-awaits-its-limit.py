"""docs/cancelling.md: a cancelled task "finishes its plain steps". A plain refund waits for its place under a
limit when its `TaskGroup` fails. Another branch is in a slow step, so the gateway answers 504, and a second
run takes that branch further. Then the first run's step ends. Right: the refund is made. --control: the
gateway is patient.
"""

import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
async def busy(context, _):
    await context.step("charge", lambda key: bank("charge", key, context.id), limit="bank")
def decline(key):
    raise workflow.TerminalError("declined")
async def take_back(context, _):
    step = lambda what, **options: context.step(what, lambda key: bank(what, key, context.id), **options)
    async def restock():
        await step("inspect")
        await step("shelve")
    async def settle():
        async with asyncio.TaskGroup() as group:
            group.create_task(step("refund", limit="bank"))
            group.create_task(context.step("claim from the insurer", decline))
    await asyncio.gather(restock(), settle())
"""
with World() as w:
    id, route = "aio/take_back/1", w.route

    def gateway(*call):
        if CONTROL or call[0] != id or w.calls[id] > 1:
            return route(*call)
        threading.Thread(target=route, args=call, daemon=True).start()
        until(lambda: "step/claim from the insurer" in w.ids(id) and inspection.reached.is_set(), 30)
        return 504, {}, b"timed out"

    w.route = gateway
    w.serve("aio", SOURCE)
    workflow.set_limit(w.client, "aio/", "bank", concurrency=1)
    time.sleep(2)
    charge, inspection = w.bank.delay("charge", "aio/busy/1"), w.bank.delay("inspect", id)
    w.start("aio/busy/1")
    charge.await_it("the other workflow's charge")
    w.start(id)
    inspection.await_it("the inspection")
    given(CONTROL or until(lambda: "step/shelve" in w.ids(id), 30), w.describe(id))
    time.sleep(1)
    inspection.open()
    until(lambda: w.has_ended(id), 5)
    charge.open()
    until(lambda: w.has_ended(id), 40)
    verdict("refund" in w.bank.effects(id), f"it is {w.describe(id)}, with {w.bank.effects(id)}")
