"""A workflow drops 150 branches and returns. Each goes on to a step with the aborted signal, and then refunds
with `cancellable: false`. All the refunds must be made. --control: there are 50 branches.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
async function order(context, count) {
  const race = new AbortController();
  const { signal } = race;
  const book = (what, options) => context.step(what, (key) => bank(what, key, context.id), options);
  async function ship(n) {
    try {
      await Promise.allSettled([context.waitFor(`address ${n}`, { signal })]);
      await book(`ship ${n}`, { signal });
    } catch {
      await book(`refund ${n}`, { cancellable: false });
    }
  }
  const parcels = Array.from({ length: count }, (_, n) => ship(n));
  await Promise.race([Promise.all(parcels), context.sleep("patience", 200)]);
  race.abort();
}
"""
with World() as w:
    w.serve("ts", SOURCE)
    w.start(id := "ts/order/1", count := 50 if CONTROL else 150)
    given(until(lambda: w.has_ended(id), 120), w.describe(id))
    refunds = len(w.bank.effects(id))
    verdict(refunds == count, f"{w.describe(id)}, after {refunds} of {count} refunds")
