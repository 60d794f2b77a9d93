"""One branch of a workflow waits for an event, and another sends it to the workflow's own ID. Each then sends
a notice to a third workflow. Operations "finish in the order of the log, so every run sees the same winner".
The code never changes, so the workflow must go on after its next wait.

In the control the sending branch begins first.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, control):
    async def wait():
        await context.wait_for("approved")
        await context.signal("audit/" + context.id, "note", "got")
    async def send():
        await context.signal(context.id, "approved")
        await context.signal("audit/" + context.id, "note", "sent")
    await asyncio.gather(*((send(), wait()) if control else (wait(), send())))
    return await context.wait_for("delivered")
"""
TS = """
async function ship(context, control) {
  const note = (what) => () => context.signal(`audit/${context.id}`, "note", what);
  const wait = () => context.waitFor("approved").then(note("got"));
  const send = () => context.signal(context.id, "approved").then(note("sent"));
  await Promise.all(control ? [send(), wait()] : [wait(), send()]);
  return await context.waitFor("delivered");
}
"""

with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        w.start(id := f"{sdk}/ship/1", CONTROL)
        w.await_waiting(id, "delivered")
        w.signal(id, "delivered", 1)
        until(lambda: w.has_ended(id) or w.calls[id] > 5, 30)
        findings.append((sdk, bool(w.has_ended(id)), f"it is {w.describe(id)}"))
    finish(findings)
