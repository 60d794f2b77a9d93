"""After a failure, a workflow may make a step, and then waits with no option. It is cancelled there, and its
signal comes afterwards. A handler must then refund, and an order that has carried on must not ship.
HANDLER_WAITS names the rule.
"""

import itertools
import time
from collections import Counter

from kit.case import given, until, verdict
from kit.workflows import World
from metalog import workflow

PYTHON = """
def refuse(key):
    raise workflow.TerminalError("refused")
async def fail(context, _):
    refuse(None)
async def order(context, plan):
    cause, has_step, last, mark = plan
    book = lambda what, mark=None: context.step(what, lambda key: bank(what, key, context.id), cancellable=mark)
    await book("charge")
    try:
        if cause == "step":
            await context.step("carrier", refuse)
        elif cause == "timeout":
            await context.wait_for("never", timeout=0.01)
        else:
            await context.child(context.id.replace("/order/", "/fail/"))
    except workflow.TerminalError:
        if has_step:
            await book("recall or fallback")
    await context.wait_for("news")
    await book(last, mark)
"""
TS = """
function refuse() { throw new workflow.TerminalError("refused"); }
async function fail(context) { refuse(); }
async function order(context, [cause, hasStep, last, mark]) {
  const book = (what, mark) => context.step(what, (key) => bank(what, key, context.id), { cancellable: mark ?? undefined });
  await book("charge");
  try {
    if (cause === "step") await context.step("carrier", refuse);
    else if (cause === "timeout") await context.waitFor("never", { timeoutMs: 10 });
    else await context.child(context.id.replace("/order/", "/fail/"));
  } catch {
    if (hasStep) await book("recall or fallback");
  }
  await context.waitFor("news");
  await book(last, mark);
}
"""
ENDS = ("refund", None), ("ship", None), ("ship", True)
with World() as w:
    plans = {}
    for sdk in "py", "aio", "ts":
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        for cause, has_step, end in itertools.product(("step", "timeout", "child"), (False, True), ENDS):
            plans[id := f"{sdk}/order/{len(plans)}"] = plan = [cause, has_step, *end]
            w.start(id, plan)
    for id in plans:
        w.await_waiting(id, "news")
        workflow.cancel(w.client, id)
    time.sleep(3)
    given(until(lambda: all(w.has_ended(id) or w.is_waiting(id) for id in plans)), "some are running")
    waited = {id for id in plans if not w.has_ended(id)}
    for id in plans:
        w.signal(id, "news")
    given(until(lambda: all(map(w.has_ended, plans))), "some haven't ended")
    counts = Counter()
    for id, (_, _, last, mark) in plans.items():
        kind = last + " marked" * bool(mark)
        counts[f"{kind}: wrong"] += (last in w.bank.effects(id)) != (last == "refund")
        counts[f"{kind}: waited"] += id in waited
    verdict(not any(n for kind, n in counts.items() if "wrong" in kind), str(dict(counts)))
