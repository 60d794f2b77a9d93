"""A delivery fails, and its handler waits for the parcel's return before it refunds. That wait has no option.
The customer cancels meanwhile, and the parcel comes back. Right: the workflow doesn't end without the refund.
--control: there is no cancel. --safe: the wait isn't cancellable.
"""

from kit.case import CONTROL, SAFE, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
def refuse(key):
    raise workflow.TerminalError("refused")
async def ship(context, _):
    await context.step("charge", lambda key: bank("charge", key, context.id), cancellable=True)
    try:
        await context.step("deliver", refuse, cancellable=True)
    except workflow.TerminalError:
        await context.wait_for("returned"%s)
        await context.step("refund", lambda key: bank("refund", key, context.id))
""" % (", cancellable=False" * SAFE)
TYPESCRIPT = """
async function ship(context) {
  await context.step("charge", (key) => bank("charge", key, context.id), { cancellable: true });
  try {
    await context.step("deliver", () => Promise.reject(new workflow.TerminalError("refused")),
        { cancellable: true });
  } catch {
    await context.waitFor("returned"%s);
    await context.step("refund", (key) => bank("refund", key, context.id));
  }
}
""" % (", { cancellable: false }" * SAFE)
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
        w.start(id := f"{sdk}/ship/1")
        w.await_waiting(id, "returned")
        given(CONTROL or workflow.cancel(w.client, id), "it wasn't cancelled")
        w.signal(id, "returned")
        ended, books = until(lambda: w.has_ended(id), 30), w.bank.effects(id)
        findings.append(
            (sdk, "refund" in books or not (ended or SAFE), f"it is {w.describe(id)}, with {books}")
        )
    finish(findings)
