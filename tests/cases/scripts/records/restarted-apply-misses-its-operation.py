"""A workflow's process dies just after `context.apply` has counted. That was the step's only attempt, so the
workflow fails, and an operator restarts it by force. A step whose outcome is unknown keeps its key, so the
repeat must get the first answer, and the new workflow must complete. --control: a plain step passes its key
to `apply` as the ID.
"""

import metalog
from kit.case import CONTROL, TS_SDK, finish, given, until
from kit.proxies import Link
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = f"""
async def ship(context, key):
    stock = metalog.State(client, "stock/", lambda left, count: (left - count, left - count), initial=10)
    if {CONTROL}:
        return await context.step("reserve", lambda id: stock.apply(key, 3, id=id), attempts=1)
    return await context.apply("reserve", stock, key, 3, attempts=1)
"""

TYPESCRIPT = """
const { State } = await import(%r);
const stock = new State(client, "stock/", (left, count) => [left - count, left - count], { initial: 10 });
async function ship(context, key) {
  if (%s) return await context.step("reserve", (id) => stock.apply(key, 3, { id }), { attempts: 1 });
  return await context.apply("reserve", stock, key, 3, { attempts: 1 });
}
"""

with World(set="dispatcher.timeout=3s") as w:
    stock, findings = metalog.State(w.client, "stock/", initial=10), []
    for sdk in sdks("py", "ts"):
        source = TYPESCRIPT % (TS_SDK, str(CONTROL).lower()) if sdk == "ts" else PYTHON
        id, link = f"{sdk}/ship/1", Link(w.addresses[0])
        process = w.serve(sdk, source, link.address)
        link.on_request(b"/v1/state/commit", lambda: None)
        killed = link.on_request(b"step/reserve", lambda process=process: process.kill() or Link.DROP)
        w.start(id, sdk)
        given(killed.wait(30), "the step never ended")
        w.serve(sdk, source)
        given(until(lambda id=id: w.has_ended(id), 30), f"it didn't end: {w.describe(id)}")
        given(w.show(id).state == "failed" and stock.get(sdk) == 7, f"it didn't fail: {w.describe(id)}")
        new = workflow.restart(w.client, id, force=True)
        until(lambda new=new: w.has_ended(new), 20)
        status, left = w.show(new), stock.get(sdk)
        right = status.state == "completed" and status.result == left == 7
        findings.append((sdk, right, f"the stock is {left}, and the restart has {w.describe(new)}"))
    finish(findings)
