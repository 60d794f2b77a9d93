"""docs/workflows.md: "`patched` is false in a workflow that had already passed this point, and true in all
others". Only one version of the code ever runs. A reservation with an undo is dropped at a deadline. Later
the order comes, and under a patch the workflow refuses it with a TerminalError. Right: it fails, and
nothing is charged.

In the control the reservation has ended before the deadline.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    call = lambda what: lambda key, *_: bank(what, key, context.id)
    task = asyncio.create_task(context.step("reserve", call("reserve"), undo=call("free")))
    await context.wait_for("deadline")
    task.cancel()
    country = await context.wait_for("ordered")
    if context.patched("embargo") and country == "XX":
        raise workflow.TerminalError("we don't ship there")
    await context.step("charge", call("charge"))
"""
TYPESCRIPT = """
async function ship(context) {
  const call = (what) => (key) => bank(what, key, context.id);
  const drop = new AbortController();
  context.step("reserve", call("reserve"), { undo: call("free"), signal: drop.signal }).catch(() => {});
  await context.waitFor("deadline");
  drop.abort();
  const country = await context.waitFor("ordered");
  if (context.patched("embargo") && country === "XX") throw new workflow.TerminalError("we don't ship there");
  await context.step("charge", call("charge"));
}
"""

with World(set="dispatcher.timeout=5s") as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        reserve = w.bank.delay("reserve", id)
        w.start(id)
        given(reserve.reached.wait(30), "it reserved nothing")
        if CONTROL:
            reserve.opened.set()
            w.await_waiting(id, "deadline")
        w.signal(id, "deadline")
        w.await_waiting(id, "ordered")
        reserve.opened.set()
        w.signal(id, "ordered", "XX")
        ended = until(lambda id=id: w.has_ended(id), 30)
        effects = w.bank.effects(id)
        findings.append((sdk, ended and "charge" not in effects, f"it is {w.describe(id)}, with {effects}"))
    finish(findings)
