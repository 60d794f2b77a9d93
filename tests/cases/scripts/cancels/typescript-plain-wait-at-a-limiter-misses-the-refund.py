"""Three parcels are charged, and take turns at p-limit for a wait that has no option. After a cancel, every
charge must be refunded. --control: the limiter has room for all. --safe: the waits are cancellable.
"""

from kit.case import CONTROL, SAFE, given, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
import { createRequire } from "node:module";
const pLimit = createRequire(process.cwd() + "/")("p-limit");
async function ship(context, room) {
  const limit = pLimit(room);
  const book = (what, cancellable) => context.step(what, (key) => bank(what, key, context.id),
      { cancellable });
  await Promise.all([0, 1, 2].map(async (n) => {
    await book(`charge ${n}`, true);
    try {
      await limit(() => context.waitFor(`customs ${n}`%s));
    } catch (error) {
      await book(`refund ${n}`, false);
      throw error;
    }
  }));
}
""" % (", { cancellable: true }" * SAFE)
with World() as w:
    w.serve("ts", SOURCE)
    w.start(id := "ts/ship/1", 3 if CONTROL else 1)
    w.await_waiting(id)
    given(workflow.cancel(w.client, id), "the cancel was refused")
    until(lambda: w.has_ended(id), 25)
    refunds = sum("refund" in it for it in w.bank.effects(id))
    verdict(refunds == 3, f"{refunds} of 3 charges were refunded, and it is {w.describe(id)}")
