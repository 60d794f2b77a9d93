"""Five parcels are charged by plain steps, one at a time behind a limiter, in TypeScript. The workflow is
cancelled while the first waits for its scan. Right: no other is charged.
--control: the steps are cancellable.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

TS = """
async function order(context, control) {
  const queue = [];
  async function parcel(n) {
    if (n > 0) await new Promise((resolve) => queue.push(resolve));
    try {
      const options = control ? { cancellable: true } : {};
      await context.step(`charge ${n}`, (key) => bank(`charge ${n}`, key, context.id), options);
      if (n === 0) await context.waitFor("scan");
    } finally {
      queue.shift()?.();
    }
  }
  await Promise.allSettled([0, 1, 2, 3, 4].map(parcel));
}
"""
with World() as w:
    w.serve("ts", TS)
    w.start(id := "ts/order/1", CONTROL)
    w.await_waiting(id, "scan")
    given(workflow.cancel(w.client, id), "the cancel was refused")
    given(until(lambda: w.has_ended(id), 60), f"it didn't end: {w.describe(id)}")
    verdict(w.bank.effects(id) == ["charge 0"], f"the bank booked {w.bank.effects(id)}")
