"""If an undo raises a TerminalError, "the workflow fails with that error", and "a subclass is restored by its
name, with those attributes that are JSON". So a parent must be able to catch its child's `RefundRefused`, and
pay by another way.

In the control the child refunds in a handler of its own.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
class RefundRefused(workflow.TerminalError):
    amount = None
def refund(*_):
    error = RefundRefused("the card is closed")
    error.amount = 100
    raise error
async def bill(context, control):
    await context.step("charge", lambda key: None, undo=None if control else refund)
    if control:
        await context.step("refund", refund)
    raise workflow.TerminalError("out of stock")
async def ship(context, control):
    try:
        await context.child(context.id.replace("ship", "bill"), control)
    except RefundRefused as error:
        return error.amount
"""
TS = """
class RefundRefused extends workflow.TerminalError { name = "RefundRefused"; amount = 100; }
const refund = () => { throw new RefundRefused("the card is closed"); };
async function bill(context, control) {
  await context.step("charge", () => null, { undo: control ? undefined : refund });
  if (control) await context.step("refund", refund);
  throw new workflow.TerminalError("out of stock");
}
async function ship(context, control) {
  try {
    await context.child(context.id.replace("ship", "bill"), control);
  } catch (error) {
    if (error instanceof RefundRefused) return error.amount;
    throw error;
  }
}
"""

with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        w.start(id := f"{sdk}/ship/1", CONTROL)
        until(lambda: w.has_ended(id), 30)
        findings.append((sdk, w.show(id).result == 100, f"the parent is {w.describe(id)}"))
    finish(findings)
