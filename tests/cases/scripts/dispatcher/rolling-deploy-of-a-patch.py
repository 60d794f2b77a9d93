"""A change is put under `context.patched`, with both paths kept, as docs/workflows.md says. During a
rolling deploy the balancer gives one run to the new code, and the next to the old. No runs overlap. Once
only the new code is left, the shipment must finish, with one label. --control: every run goes to the new
code.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    is_new = PATCHED
    await context.wait_for("packed")
    if is_new:
        await context.step("print label", lambda key: bank("new label", key, context.id))
    else:
        await context.step("label", lambda key: bank("old label", key, context.id))
    await context.wait_for("scan")
    return "shipped"
"""
TS = """
async function ship(context) {
  const isNew = PATCHED;
  await context.waitFor("packed");
  if (isNew) await context.step("print label", (key) => bank("new label", key, context.id));
  else await context.step("label", (key) => bank("old label", key, context.id));
  await context.waitFor("scan");
  return "shipped";
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source, id = TS if sdk == "ts" else PYTHON, f"{sdk}/ship/1"
        old = w.serve(sdk, source.replace("PATCHED", "0"))
        new = w.serve(sdk, source.replace("PATCHED", 'context.patched("new labels")'))
        w.start(id)
        w.await_waiting(id, "packed")
        w.routes[sdk] = new if CONTROL else old
        w.signal(id, "packed")
        until(lambda id=id: w.is_waiting(id, "scan"))  # The old code may also refuse.
        w.routes[sdk] = new
        old.kill()
        w.signal(id, "scan")
        status = until(lambda id=id: w.has_ended(id))
        findings.append(
            (
                sdk,
                status and len(w.bank.effects(id)) == 1,
                f"under the new code the shipment is {w.describe(id)}; effects {w.bank.effects(id)}",
            )
        )
    finish(findings)
