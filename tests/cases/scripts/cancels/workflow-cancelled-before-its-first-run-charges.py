"""A shipment is started and cancelled while its function is down, so it has never run and has nothing to
compensate. Its steps have no option. The function comes back. Right: it doesn't end as cancelled with the
customer charged.
--control: the charge is `cancellable`.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, _):
    await context.step("charge", lambda key: bank("charge", key, context.id)%s)
    await context.wait_for("customs")
""" % (", cancellable=True" * CONTROL)
TYPESCRIPT = """
async function ship(context) {
  await context.step("charge", (key) => bank("charge", key, context.id)%s);
  await context.waitFor("customs");
}
""" % (", { cancellable: true }" * CONTROL)
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.start(id := f"{sdk}/ship/1")
        given(workflow.cancel(w.client, id), "it wasn't cancelled")
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
        ended, books = until(lambda: w.has_ended(id), 30), w.bank.effects(id)
        findings.append((sdk, not (ended and books), f"it is {w.describe(id)}, with {books}"))
    finish(findings)
