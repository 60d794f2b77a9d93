"""A branch makes the step that it begins upon the cancel, even if another has passed `Cancelled` on. One
branch charges, waits, and refunds as its very next step after the cancel. Another only waits, and passes the
cancel on through `Promise.all`. The first hears of the error through `.catch`, through `Promise.allSettled`,
or in a `catch` block that awaits a pure async helper. Every charge must be refunded.
--control: the refund has `cancellable: false`.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

SDK, SHAPES = "ts", {"caught": 1, "settled": 1, "helped": 1}
SOURCE = """
const book = (context, what, options) => context.step(what, (key) => bank(what, key, context.id), options);
const markOf = (control) => (control ? { cancellable: false } : {});
const beside = (context, parcel) => Promise.all([parcel(), context.waitFor("invoice")]);
async function caught(context, control) {
  await beside(context, async () => {
    await book(context, "charge");
    const cleared = await context.waitFor("customs").catch(() => false);
    if (!cleared) await book(context, "refund", markOf(control));
  });
}
async function settled(context, control) {
  await beside(context, async () => {
    await book(context, "charge");
    const all = await Promise.allSettled([context.waitFor("customs")]);
    if (all.some((it) => it.status === "rejected")) await book(context, "refund", markOf(control));
  });
}
async function helped(context, control) {
  const nameOfRefund = async () => "refund";
  await beside(context, async () => {
    await book(context, "charge");
    try {
      await context.waitFor("customs");
    } catch (error) {
      await book(context, await nameOfRefund(), markOf(control));
      throw error;
    }
  });
}
"""
with World() as w:
    findings = []
    for sdk in sdks(SDK):
        w.serve(sdk, SOURCE)
        for name, refunds in SHAPES.items():
            # The order in which branches get the cancel goes by the ID.
            ids = [f"{sdk}/{name}/{n}" for n in range(20)]
            for id in ids:
                w.start(id, CONTROL)
            for id in ids:
                w.await_waiting(id)
                given(workflow.cancel(w.client, id), "the cancel was refused")
            given(until(lambda ids=ids: all(map(w.has_ended, ids)), 30), "they didn't all end")
            short = [id for id in ids if sum("refund" in it for it in w.bank.effects(id)) != refunds]
            seen = f"{len(short)} of 20 miss a refund" + "".join(
                f": {w.bank.effects(id)}" for id in short[:1]
            )
            findings.append((name, not short, seen))
    finish(findings)
