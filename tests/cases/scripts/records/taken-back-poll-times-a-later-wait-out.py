"""docs/workflows.md: "To leave no signal behind, wait with `timeout=0` until that times out, and then return
at once". A till drains its orders and then any stray payments so. For each order, it waits an hour for the
payment. An order comes just before the result, and is accepted. Right: if the till takes that order, it waits
for the payment, and doesn't give the order up at once.

In the control the order comes before the start.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

# The call of the bank outside a step only holds the run where a slow process would be.
PYTHON = """
async def till(context, _):
    def got(event, timeout):
        try:
            return context.wait_for(event, timeout=timeout)
        except workflow.WaitTimeout:
            return None
    while order := got("order", 0):
        what = "ship" if got("paid", 3600) else "give up"
        context.step(f"{what} {order}", lambda key: bank(what, key, context.id))
    while got("paid", 0):
        pass
    bank("pause", "", context.id + " pauses")
"""
TYPESCRIPT = """
async function till(context) {
  const got = (event, timeoutMs) => context.waitFor(event, { timeoutMs }).catch((error) => {
    if (!(error instanceof workflow.WaitTimeout)) throw error;
  });
  for (let order; (order = await got("order", 0)); ) {
    const what = (await got("paid", 3600000)) ? "ship" : "give up";
    await context.step(`${what} ${order}`, (key) => bank(what, key, context.id));
  }
  while (await got("paid", 0));
  const call = JSON.stringify(["pause", "", context.id + " pauses"]);
  execFileSync("python3", ["-c", PAUSE, process.env.BANK, call]);
}
import { execFileSync } from "node:child_process";
const PAUSE = "import sys, urllib.request as r; " +
  "r.build_opener(r.ProxyHandler({})).open(sys.argv[1], sys.argv[2].encode())";
"""

with World() as w:
    findings = []
    for sdk in sdks("py", "ts"):
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
        id = f"{sdk}/till/1"
        if CONTROL:
            w.signal(id, "order", 7)
            w.start(id)
        else:
            pause = w.bank.delay("pause", id + " pauses")
            w.start(id)
            given(pause.reached.wait(30), w.describe(id))
            given(w.signal(id, "order", 7), "the order was refused")
            pause.opened.set()
        given(until(lambda id=id: w.has_ended(id) or w.is_waiting(id, "paid")), w.describe(id))
        effects = w.bank.effects(id)
        findings.append((sdk, "give up" not in effects, f"it is {w.describe(id)}, with {effects}"))
    finish(findings)
