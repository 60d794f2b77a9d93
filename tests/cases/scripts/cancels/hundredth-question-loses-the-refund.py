"""A shipment charges, with an undo, packs 150 parcels, and waits for the delivery. As a precaution it asks
`context.cancelled` after each parcel, and returns if so. It is cancelled during the first parcel. In 0.4.0
the wait raised `Cancelled`, and the charge was refunded, as it still is with 99 parcels. The same program
must not now end as completed, with the charge kept and a third of the parcels left.
--control: 99 parcels. --old runs the SDKs of METALOG_OLD_BINARY's checkout.
"""

import sys
from collections import Counter
from pathlib import Path

from kit import workflows
from kit.case import CONTROL, finish, given, old_binary, until
from metalog import workflow

PYTHON = """
async def ship(context, parcels):
    call = lambda what: lambda key, done=None: bank(what, key, context.id)
    await context.step("charge", call("charge"), undo=call("refund"))
    for n in range(parcels):
        await context.step(f"pack {n}", call("pack"))
        if context.cancelled:
            return
    await context.wait_for("delivered")
"""
TYPESCRIPT = """
async function ship(context, parcels) {
  const call = (what) => (key) => bank(what, key, context.id);
  await context.step("charge", call("charge"), { undo: call("refund") });
  for (let n = 0; n < parcels; n++) {
    await context.step(`pack ${n}`, call("pack"));
    if (context.cancelled) return;
  }
  await context.waitFor("delivered");
}
"""
if "--old" in sys.argv:
    clients = Path(old_binary("0.4.0")).parents[2] / "clients"
    workflows.PYTHON_SDK, workflows.TS_SDK = f"{clients}/python/src", f"{clients}/typescript/dist/index.js"


def try_with(sdk):
    w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
    gate = w.bank.delay("pack", id := f"{sdk}/ship/1")
    w.start(id, 99 if CONTROL else 150)
    given(gate.reached.wait(30) and workflow.cancel(w.client, id, "no longer needed"), "it wasn't cancelled")
    gate.open()
    given(until(lambda: w.has_ended(id), 60), w.describe(id))
    books = Counter(w.bank.effects(id))
    return sdk, books["refund"] == 1, f"it is {w.describe(id)}, with {dict(books)}"


with workflows.World() as w:
    finish([try_with(sdk) for sdk in workflows.sdks("py", "aio", "ts")])
