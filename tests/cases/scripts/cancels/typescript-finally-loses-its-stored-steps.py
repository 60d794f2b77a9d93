"""A `finally` block begins its steps in one statement, and awaits them in the next. A cancel must stop none.
In `shipping` it comes during a step of the `try` block. In `waiting` it comes at a wait there, and another
branch passes it on. --control: one statement begins and awaits the steps.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World
from metalog import workflow

SOURCE = """
async function parcel(book, control, work) {
  await book("reserve");
  try {
    await work();
  } finally {
    if (control) {
      await Promise.all([1, 2].map((n) => book(`free ${n}`)));
    } else {
      const jobs = [1, 2].map((n) => book(`free ${n}`));
      await Promise.all(jobs);
    }
  }
}
const booker = (context) => (what) => context.step(what, (key) => bank(what, key, context.id));
async function shipping(context, control) {
  await parcel(booker(context), control, () => booker(context)("ship"));
}
async function waiting(context, control) {
  const shipped = parcel(booker(context), control, () => context.waitFor("customs"));
  await Promise.all([shipped, context.waitFor("invoice")]);
}
"""
with World() as w:
    w.serve("ts", SOURCE)
    shipping, waiting = "ts/shipping/1", "ts/waiting/1"
    slow = w.bank.delay("ship", shipping)
    w.start(shipping, CONTROL)
    w.start(waiting, CONTROL)
    slow.await_it("the shipping")
    w.await_waiting(waiting, "customs")
    given(all(workflow.cancel(w.client, id) for id in (shipping, waiting)), "a cancel was refused")
    slow.open()
    findings = []
    for id in shipping, waiting:
        given(until(lambda id=id: w.has_ended(id), 60), f"it didn't end: {w.describe(id)}")
        booked = w.bank.effects(id)
        is_right = {"free 1", "free 2"} <= set(booked)
        findings.append((id, is_right, f"{w.describe(id)}, and the bank booked {booked}"))
    finish(findings)
