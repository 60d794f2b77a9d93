"""In a rolling deploy, new code adds a fee under `patched`, with an `undo`. The fee has its effect, its
answers are lost, and the run fails. The next call reaches old code, and then the deploy is over. "Old and new
code may serve side by side", so when the workflow is cancelled, the fee must be refunded. No step is renamed
or removed.

In the control the second call reaches new code too.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, _):
    call = lambda what: lambda key, *done: bank(what, key, context.id)
    async def fee(key):
        await call("fee")(key)
        await call("answer")(key)
    if NEW and context.patched("take a fee"):
        await context.step("fee", fee, undo=call("refund"))
    await context.wait_for("customs")
"""
TS = """
async function ship(context) {
  const call = (what) => (key) => bank(what, key, context.id);
  if (NEW && context.patched("take a fee"))
    await context.step("fee", (key) => call("fee")(key).then(() => call("answer")(key)),
        { undo: call("refund") });
  await context.waitFor("customs");
}
"""


def serve(sdk, is_new):
    return w.serve(sdk, f"const NEW = {is_new};{TS}" if sdk == "ts" else f"NEW = {is_new}{PYTHON}")


def try_with(sdk):
    id, old, new = f"{sdk}/ship/1", serve(sdk, 0), serve(sdk, 1)
    w.route = lambda _, *call: w.forward(old if w.calls[id] == 2 and not CONTROL else new, *call)
    w.bank.fail("answer", id, 4)
    w.start(id)
    w.await_waiting(id, "customs")
    workflow.cancel(w.client, id)
    until(lambda: w.has_ended(id), 30)
    books = w.bank.effects(id)
    return sdk, books == ["fee", "refund"], f"it is {w.describe(id)}, and the bank has {books}"


with World() as w:
    finish([try_with(sdk) for sdk in sdks("py", "aio", "ts")])
