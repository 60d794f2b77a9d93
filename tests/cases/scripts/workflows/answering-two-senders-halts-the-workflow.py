"""docs/workflows.md, "have the receiver answer with a signal of its own". An account takes two deposits
from two senders, and answers each with `context.signal(sender, "booked")`. The code never changes and
nothing fails, so the account must finish. --control: both deposits come from one sender.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def account(context, _):
    for _ in range(3):
        deposit = await context.wait_for("deposit")
        await context.signal(deposit["from"], "booked")
    return "closed"
"""
TS = """
async function account(context) {
  for (let n = 0; n < 3; n++) {
    const deposit = await context.waitFor("deposit");
    await context.signal(deposit.from, "booked");
  }
  return "closed";
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/account/1"
        w.start(id)
        w.await_waiting(id, "deposit")
        for n in range(3):
            given(
                w.signal(id, "deposit", {"from": f"sender/{sdk}/{0 if CONTROL else n}"}),
                "a deposit was refused",
            )
        status = until(lambda id=id: w.has_ended(id))
        findings.append((sdk, status and status.result == "closed", f"the account is {w.describe(id)}"))
    finish(findings)
