"""A shipment charges, books 150 parcels with plain steps, and then waits for the delivery, with a refund in
that wait's handler. Each booking runs beside a shorter sleep that paces it, and a checkpoint follows every
ten. It is cancelled at its third parcel. Right: it doesn't end as cancelled and keep its charge.
--control: there are no sleeps.
"""

from collections import Counter

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, state):
    at, is_paced = state
    async def book(key):
        await asyncio.sleep(0.25)
        await bank("parcel", key, context.id)
    if at == 0:
        await context.step("charge", lambda key: bank("charge", key, context.id))
    if at < 150:
        for n in range(10):
            booking = context.step(f"book {n}", book)
            await asyncio.gather(booking, *[context.sleep(f"pace {n}", 0.05)] if is_paced else [])
        return workflow.Checkpoint([at + 10, is_paced])
    try:
        await context.wait_for("delivered")
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id))
        raise
"""
TYPESCRIPT = """
async function ship(context, [at, isPaced]) {
  async function book(key) {
    await new Promise((resolve) => setTimeout(resolve, 250));
    await bank("parcel", key, context.id);
  }
  if (at === 0) await context.step("charge", (key) => bank("charge", key, context.id));
  if (at < 150) {
    for (let n = 0; n < 10; n++)
      await Promise.all([context.step(`book ${n}`, book), isPaced && context.sleep(`pace ${n}`, 50)]);
    return new workflow.Checkpoint([at + 10, isPaced]);
  }
  try {
    await context.waitFor("delivered");
  } catch (error) {
    if (error instanceof workflow.Cancelled)
      await context.step("refund", (key) => bank("refund", key, context.id));
    throw error;
  }
}
"""


def begin(sdk):
    w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
    w.start(id := f"{sdk}/ship/1", [0, not CONTROL])
    given(until(lambda: len(w.bank.effects(id)) > 2, 60), w.describe(id))
    w.run("workflows", "cancel", id)
    return sdk, id


def judge(sdk, id):
    given(until(lambda: w.has_ended(id), 200), w.describe(id))
    books = Counter(w.bank.effects(id))
    return sdk, books["refund"] == 1, f"it is {w.describe(id)}, with {dict(books)}"


with World() as w:
    begun = [begin(sdk) for sdk in sdks("aio", "ts")]
    finish([judge(*it) for it in begun])
