"""A bundler gives error classes short or numbered names, which change from build to build. Each class also
sets its own `name`. A deploy must not change the branch that a replay takes, and a class that sets none must
stop the run. --control: nothing is minified.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World

SOURCE = """
class CARD extends workflow.TerminalError { name = "CardDeclined" }
class STOCK extends workflow.TerminalError { name = "OutOfStock" }
class z extends workflow.TerminalError {}
async function order(context, problem) {
  const type = { card: CARD, stock: STOCK, nameless: z }[problem];
  const failure = await context.step("take", () => { throw new type("no"); }).catch((error) => error);
  await context.waitFor("reviewed");
  return failure instanceof CARD ? "card" : failure instanceof STOCK ? "stock" : "shipped";
}
"""
BUILDS = [("CardError", "StockError"), ("a", "b"), ("b", "c"), ("CardError", "StockError")]
BUILDS += [("CardError2", "_StockError"), ("CardError", "StockError")]
with World() as w:
    findings, waiting = [], []
    for n, (card, stock) in enumerate(BUILDS[:1] * 2 if CONTROL else BUILDS):
        w.serve("ts", SOURCE.replace("CARD", card).replace("STOCK", stock))
        for id, problem in waiting:
            w.signal(id, "reviewed")
            until(lambda id=id: w.has_ended(id), 60)
            findings.append((id, w.show(id).result == problem, w.describe(id)))
        waiting = [(f"ts/order/{problem}{n}", problem) for problem in ("card", "stock")]
        for id, problem in waiting:
            w.start(id, problem)
            w.await_waiting(id)
    w.start(id := "ts/order/nameless", "nameless")
    until(lambda: w.show(id).state != "running", 60)
    finish([*findings, (id, "may be minified" in w.describe(id), w.describe(id))])
