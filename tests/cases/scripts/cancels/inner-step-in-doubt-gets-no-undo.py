"""A step with an `undo` charges in an inner step that has `attempts=2`. The charge has its effect, and both
answers are lost. No function raises a TerminalError of its own: the SDK does, and records that the outcome is
in doubt. "The undo of each step that may have had its effect runs", so the charge must be refunded.

In the control `attempts` is on the outer step, and there is no inner one.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, control):
    call = lambda what: lambda key, *done: bank(what, key, context.id)
    async def charge(key):
        await call("charge")(key)
        await call("answer")(key)
    if control:
        await context.step("pay", charge, attempts=2, undo=call("refund"))
    else:
        await context.step("pay", lambda _: context.step("charge", charge, attempts=2), undo=call("refund"))
"""
TS = """
async function ship(context, control) {
  const call = (what) => (key) => bank(what, key, context.id), undo = call("refund");
  const charge = (key) => call("charge")(key).then(() => call("answer")(key));
  if (control) await context.step("pay", charge, { attempts: 2, undo });
  else await context.step("pay", () => context.step("charge", charge, { attempts: 2 }), { undo });
}
"""

with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        w.bank.fail("answer", id := f"{sdk}/ship/1", 2)
        w.start(id, CONTROL)
        until(lambda: w.has_ended(id), 30)
        books = w.bank.effects(id)
        findings.append(
            (sdk, books == ["charge", "refund"], f"it is {w.describe(id)}, and the bank has {books}")
        )
    finish(findings)
