"""Every step is marked as the manual advises. Three parcels are charged, and take turns at p-limit for a wait
(customs, or a pause before shipping). After a cancel every charge must be refunded, and the workflow must
end. asyncio does that for a `Semaphore`. --control: the limiter has room for all.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World
from metalog import workflow

SOURCE = """
import { createRequire } from "node:module";
const pLimit = createRequire(process.cwd() + "/")("p-limit");
const book = (context, what, cancellable) =>
  context.step(what, (key) => bank(what, key, context.id), { cancellable });
const parcels = (context, control) => {
  const limit = pLimit(control ? 3 : 1);
  return [0, 1, 2].map(async (n) => {
    await book(context, "charge " + n, true);
    try {
      await limit(async () => {
        await context.waitFor("customs " + n, { cancellable: true });
        await book(context, "ship " + n, true);
      });
    } catch (error) {
      await book(context, "refund " + n, false);
      throw error;
    }
  });
};
async function all(context, control) { await Promise.all(parcels(context, control)); }
async function settled(context, control) { await Promise.allSettled(parcels(context, control)); }
"""
with World() as w:
    w.serve("ts", SOURCE)
    findings = []
    for name in ("all", "settled"):
        ids = [f"ts/{name}/{n}" for n in range(10)]
        for id in ids:
            w.start(id, CONTROL)
        for id in ids:
            w.await_waiting(id)
            given(workflow.cancel(w.client, id), "the cancel was refused")
        until(lambda ids=ids: all(map(w.has_ended, ids)))
        short = [id for id in ids if sum("refund" in it for it in w.bank.effects(id)) != 3]
        seen = f"{len(short)} of 10 miss a refund" + "".join(
            f": {w.bank.effects(id)}, {w.describe(id)}" for id in short[:1]
        )
        findings.append((name, not short, seen))
    finish(findings)
