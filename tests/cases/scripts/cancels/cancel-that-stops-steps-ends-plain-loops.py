"""Each workflow charges with an undo, and then does what no ordinary cancel ends: a loop of plain steps, such
a loop with checkpoints, plain charges at a limiter, a lost race's failing step, and a tracker that was left
behind. The first three get a cancel with `stop_steps`, and so do the others once they are stuck. Right: each
ends, books at most three more things, and is refunded if it ends as cancelled. --control: the steps are
cancellable, and the cancel is an ordinary one.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
def book(context, what, mark=None, **options):
    return context.step(what, lambda key: bank(what, key, context.id), cancellable=mark, **options)
def charge(context):
    return book(context, "charge", undo=lambda key, done: bank("refund", key, context.id))
async def loop(context, mark):
    await charge(context)
    for n in range(100_000):
        await book(context, f"poll {n}", mark)
async def rounds(context, mark):
    await charge(context)
    for n in range(5):
        await book(context, f"poll {n}", mark)
    return workflow.Checkpoint(mark)
"""
TS = """
const book = (context, what, mark, options) =>
  context.step(what, (key) => bank(what, key, context.id), { cancellable: mark ?? undefined, ...options });
const charge = (context) => book(context, "charge", null, { undo: (key) => bank("refund", key, context.id) });
async function loop(context, mark) {
  await charge(context);
  for (let n = 0; ; n++) await book(context, `poll ${n}`, mark);
}
async function rounds(context, mark) {
  await charge(context);
  for (let n = 0; n < 5; n++) await book(context, `poll ${n}`, mark);
  return new workflow.Checkpoint(mark);
}
async function limiter(context, mark) {
  await charge(context);
  let turn = book(context, "poll 0", mark).then(() => context.waitFor("scan"));
  const all = [turn];
  for (let n = 1; n < 9; n++)
    all.push((turn = turn.catch(() => {}).then(() => book(context, `poll ${n}`, mark))));
  await Promise.all(all);
}
async function race(context, mark) {
  await book(context, "poll 0");
  await Promise.race([book(context, "notify", mark), context.sleep("limit", 1)]);
}
async function tracker(context, mark) {
  void (async () => {
    for (let n = 0; ; n++) await context.step(`track ${n}`, () => n, { cancellable: mark ?? undefined });
  })();
  await book(context, "poll 0");
}
"""


def try_with(sdk, way):
    w.bank.fail("notify", id := f"{sdk}/{way}/1", 10**9)
    w.start(id, CONTROL or None)
    given(until(lambda: "poll 0" in w.bank.effects(id), 60), w.describe(id))
    if way in ("race", "tracker"):
        given(until(lambda: w.has_ended(id) or w.show(id).error, 60, 0.5), w.describe(id))
    workflow.cancel(w.client, id, stop_steps=not CONTROL)
    before = len(w.bank.effects(id))
    ended = until(lambda: w.has_ended(id), 30)
    later = w.bank.effects(id)[before:]
    # A checkpoint ends the undos of its round, and the next round's charge may be the step that is stopped.
    is_refunded = ended and (ended.state != "cancelled" or way == "rounds" or "refund" in w.bank.effects(id))
    return f"{sdk} {way}", bool(is_refunded) and len(later) <= 3, f"{w.describe(id)}, after {later[:5]}"


with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        ways = ["loop", "rounds"] + ["limiter", "race", "tracker"] * (sdk == "ts")
        findings += [try_with(sdk, way) for way in ways]
    finish(findings)
