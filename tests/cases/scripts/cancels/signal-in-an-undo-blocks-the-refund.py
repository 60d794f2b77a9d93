"""A shipment charges, and reserves a dock. The reservation's undo tells the depot's workflow, with
`context.signal`, which no page forbids. The shipment is cancelled. Right: the charge is refunded, whether
that undo works or fails.
--control: the undo uses `workflow.signal`.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, _):
    call = lambda what: lambda key, done=None: bank(what, key, context.id)
    await context.step("charge", call("charge"), undo=call("refund"))
    await context.step("reserve", call("reserve"), undo=lambda key, done: %s"depot/1", "free"))
    await context.wait_for("customs")
""" % ("workflow.signal_async(client, " if CONTROL else "context.signal(")
TYPESCRIPT = """
async function ship(context) {
  const call = (what) => (key) => bank(what, key, context.id);
  await context.step("charge", call("charge"), { undo: call("refund") });
  await context.step("reserve", call("reserve"), { undo: () => %s"depot/1", "free") });
  await context.waitFor("customs");
}
""" % ("workflow.signal(client, " if CONTROL else "context.signal(")
with World() as w:
    ids = {sdk: f"{sdk}/ship/1" for sdk in sdks("py", "aio", "ts")}
    for sdk, id in ids.items():
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
        w.start(id)
        w.await_waiting(id)
        workflow.cancel(w.client, id, "no longer needed")
    until(lambda: all(map(w.has_ended, ids.values())), 25)
    finish(
        [
            (sdk, "refund" in w.bank.effects(id), f"{w.bank.effects(id)}, {w.describe(id)}")
            for sdk, id in ids.items()
        ]
    )
