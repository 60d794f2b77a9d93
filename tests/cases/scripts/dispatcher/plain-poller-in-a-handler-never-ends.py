"""The first carrier declines. The handler books a second, tracks the parcel in the background by plain steps,
and returns. Right: the workflow ends, and its tracker with it. --control: the steps are cancellable.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

TS = """
const track = async (context, options) => {
  for (let n = 0; ; n++) await context.step(`track ${n}`, () => n, options);
};
async function ship(context, control) {
  try {
    await context.step("first carrier", () => { throw new workflow.TerminalError("no"); });
  } catch {
    void track(context, control ? { cancellable: true } : {});
    await context.step("second carrier", (key) => bank("booking", key, context.id));
  }
}
"""
with World() as w:
    w.serve("ts", TS)
    w.start(id := "ts/ship/1", CONTROL)
    given(until(lambda: w.bank.effects(id), 60), f"nothing was booked: {w.describe(id)}")
    until(lambda: w.has_ended(id) or w.show(id).error, 20, 0.5)
    verdict(w.show(id).state == "completed", f"{w.describe(id)}, with {len(w.ids(id))} records")
