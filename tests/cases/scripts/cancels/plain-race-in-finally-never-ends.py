"""A workflow's `finally` block gives a notice one second, by a race of a plain step with a timer. The
notice's service is down. Right: the workflow ends once the timer has won. --control: the step is cancellable.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

TS = """
async function ship(context, control) {
  const book = (what, options) => context.step(what, (key) => bank(what, key, context.id), options);
  try {
    await book("ship");
  } finally {
    await Promise.race([book("notify", control ? { cancellable: true } : {}), context.sleep("limit", 1)]);
  }
  await book("close");
}
"""
with World() as w:
    w.serve("ts", TS)
    w.bank.fail("notify", id := "ts/ship/1", 10**9)
    w.start(id, CONTROL)
    given(until(lambda: "close" in w.bank.effects(id), 60), f"no timer won: {w.describe(id)}")
    enough = w.bank.calls["notify", id] + 12  # The calls of three runs.
    given(until(lambda: w.has_ended(id) or w.bank.calls["notify", id] >= enough, 90), "it doesn't retry")
    verdict(w.has_ended(id), f"{w.describe(id)}, after {w.bank.calls['notify', id]} calls of the notice")
