"""Each of two parcels is charged beside a sleep, asks for a patch, and then waits, with a refund in the
wait's handler. The order is cancelled during the sleeps, which end while one charge is still slow. Right:
both are refunded.
--control: the code asks for no patch.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def order(context, _):
    async def parcel(name):
        await asyncio.gather(
            context.step(name, lambda key: bank(name, key, context.id)), context.sleep("pace " + name, 3)
        )
        event = "new scan " if ASKS else "scan "
        try:
            await context.wait_for(event + name)
        except workflow.Cancelled:
            await context.step("refund " + name, lambda key: bank("refund " + name, key, context.id))
            raise
    await asyncio.gather(parcel("slow"), parcel("fast"))
"""
TYPESCRIPT = """
async function order(context) {
  const call = (name) => context.step(name, (key) => bank(name, key, context.id));
  async function parcel(name) {
    await Promise.all([call(name), context.sleep("pace " + name, 3000)]);
    const event = ASKS ? "new scan " : "scan ";
    try {
      await context.waitFor(event + name);
    } catch (error) {
      if (error instanceof workflow.Cancelled) await call("refund " + name);
      throw error;
    }
  }
  await Promise.all([parcel("slow"), parcel("fast")]);
}
"""

with World() as w:
    effects = {}
    for sdk in sdks("aio", "ts"):
        code = TYPESCRIPT if sdk == "ts" else PYTHON
        w.serve(sdk, code.replace("ASKS", "1" if CONTROL else 'context.patched("scans")'))
        id = f"{sdk}/order/1"
        slow = w.bank.delay("slow", id)
        w.start(id)
        given(slow.reached.wait(20), "the slow charge wasn't called")
        given(until(lambda id=id: "fast" in w.bank.effects(id), 20), "the fast charge wasn't made")
        time.sleep(0.7)
        workflow.cancel(w.client, id)
        time.sleep(4)
        slow.open()
        given(until(lambda id=id: w.has_ended(id), 30), w.describe(id))
        effects[sdk] = sorted(w.bank.effects(id))
    right = ["fast", "refund fast", "refund slow", "slow"]
    verdict(all(it == right for it in effects.values()), f"the bank has {effects}")
