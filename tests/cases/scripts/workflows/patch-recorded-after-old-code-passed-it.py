"""`patched` is false for a history that had passed that point, and stays the same. A run of the new code is
slow in its step, and its call times out. The next call goes to the old code, which passes the point,
records its step and waits. Then the slow run goes on. The history must not get the patch now: the new code,
or at least the old, must be able to finish the shipment. --control: the slow run's process is killed.
"""

import time

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    if PATCHED:
        await context.step("print label", lambda key: bank("new label", key, context.id))
    else:
        await context.step("label", lambda key: bank("old label", key, context.id))
    await context.wait_for("scan")
    return "shipped"
"""
TS = """
async function ship(context) {
  if (PATCHED) await context.step("print label", (key) => bank("new label", key, context.id));
  else await context.step("label", (key) => bank("old label", key, context.id));
  await context.waitFor("scan");
  return "shipped";
}
"""
with World(set="dispatcher.timeout=2s") as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source, id = TS if sdk == "ts" else PYTHON, f"{sdk}/ship/1"
        old = w.serve(sdk, source.replace("PATCHED", "0"))
        new, slow = (
            w.serve(sdk, source.replace("PATCHED", 'context.patched("new labels")')) for _ in range(2)
        )
        gate = w.bank.delay("new label", id)
        w.start(id)
        gate.await_it("the new step")
        w.routes[sdk] = old
        until(lambda id=id: w.is_waiting(id, "scan") or "Mismatch" in w.describe(id))
        if CONTROL:
            slow.kill()
        gate.open()
        time.sleep(1)
        seen = []
        for name, process in (("new", new), ("old", old)):
            w.routes[sdk] = process
            w.signal(id, "scan", name="scan")
            w.cli("workflows", "retry", id)
            status = until(lambda id=id: w.has_ended(id), 30)
            seen.append(f"under the {name} code it is {w.describe(id):.110}")
            if status:
                break
        findings.append(
            (
                sdk,
                status,
                f"the history has {[it for it in w.ids(id) if it.startswith(('step/', 'patch/'))]}; "
                + "; ".join(seen),
            )
        )
    finish(findings)
