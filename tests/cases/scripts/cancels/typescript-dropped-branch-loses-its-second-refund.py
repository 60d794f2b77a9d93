"""A workflow drops a branch by its signal, and returns. The branch undoes an upgrade in one `catch` block.
Its next wait has the same signal, and the `catch` block around that refunds. Right: both steps are made.
--control: the refund has `cancellable: false`.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
async function trip(context, control) {
  const race = new AbortController(), { signal } = race;
  const book = (what, options) => context.step(what, (key) => bank(what, key, context.id), options);
  async function travel() {
    try {
      try {
        await context.waitFor("upgrade", { signal });
      } catch {
        await book("undo upgrade");
      }
      await context.waitFor("seat", { signal });
    } catch {
      await book("refund", control ? { cancellable: false } : {});
    }
  }
  await book("charge");
  await Promise.race([travel(), context.sleep("patience", 0)]);
  race.abort();
}
"""
with World() as w:
    w.serve("ts", SOURCE)
    w.start(id := "ts/trip/1", CONTROL)
    given(until(lambda: w.has_ended(id), 60), w.describe(id))
    verdict("refund" in w.bank.effects(id), f"{w.describe(id)}, and the bank has {w.bank.effects(id)}")
