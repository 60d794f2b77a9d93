"""docs/state.md: `context.apply(name, state, key, op)` applies that operation exactly once. A workflow fills
one object for each line of an order, calls `context.apply` with it, and awaits all the calls together. Right:
each key loses its own line's count, as it does with `state.apply`, and as `context.child` and
`context.signal` take their values at the call. --control: each call gets an object of its own.
"""

import metalog
from kit.case import CONTROL, TS_SDK, given, until, verdict
from kit.workflows import World

TYPESCRIPT = """
const { State } = await import(%r);
const stock = new State(client, "stock/", (count, op) => [count - op.take, op.take], { initial: 100 });
async function order(context, { lines, copy }) {
  const op = { order: context.id };
  return await Promise.all(Object.entries(lines).map(([article, count]) => {
    op.take = count;
    return context.apply(`reserve ${article}`, stock, article, copy ? { ...op } : op);
  }));
}
"""
LINES = {"bolts": 1, "nuts": 2, "washers": 50}

with World() as w:
    w.serve("ts", TYPESCRIPT % TS_SDK)
    w.start("ts/order/1", {"lines": LINES, "copy": CONTROL})
    given(until(lambda: w.has_ended("ts/order/1"), 30), w.describe("ts/order/1"))
    stock = metalog.State(w.client, "stock/", None, initial=100)
    taken = {article: 100 - stock.get(article) for article in LINES}
    verdict(taken == LINES, f"the order was for {LINES}, and took {taken}; it {w.describe('ts/order/1')}")
