"""docs/managing-workflows.md: a restart copies the history "up to the first step that was undone", and the
copied part can't "contain an undone step". A shipment charges and reserves a dock, and then a bug in its code
rejects the order. The dock's undo fails for good, and the charge is refunded. The bug is fixed, and the
shipment is restarted with no option. It must not be delivered on the refunded charge: the restart may be
refused, may charge again, or may only finish the undos. --control: the dock's undo succeeds.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import MetalogError, workflow

PYTHON = """
async def ship(context, order):
    call = lambda what: lambda key, done=None: bank(what, key, order["id"])
    async def free(key, done):
        if order["is_dock_stuck"]:
            raise workflow.TerminalError("it is too late to free the dock")
    await context.step("charge", call("charge"), undo=call("refund"))
    await context.step("reserve", call("reserve"), undo=free)
    if HAS_BUG:
        raise workflow.TerminalError("the postcode is unknown")
    await context.step("deliver", call("deliver"))
"""
TYPESCRIPT = """
async function ship(context, order) {
  const call = (what) => (key) => bank(what, key, order.id);
  const free = () => {
    if (order.is_dock_stuck) throw new workflow.TerminalError("it is too late to free the dock");
  };
  await context.step("charge", call("charge"), { undo: call("refund") });
  await context.step("reserve", call("reserve"), { undo: free });
  if (HAS_BUG) throw new workflow.TerminalError("the postcode is unknown");
  await context.step("deliver", call("deliver"));
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source, id = TYPESCRIPT if sdk == "ts" else PYTHON, f"{sdk}/ship/1"
        w.serve(sdk, source.replace("HAS_BUG", "1"))
        w.start(id, {"id": id, "is_dock_stuck": not CONTROL})
        given(until(lambda id=id: w.has_ended(id), 30), w.describe(id))
        given(w.bank.effects(id) == ["charge", "reserve", "refund"], w.bank.effects(id))
        w.serve(sdk, source.replace("HAS_BUG", "0"))
        try:
            copy = workflow.restart(w.client, id)
        except MetalogError as error:
            findings.append((sdk, True, f"refused: {error}"))
            continue
        given(
            until(lambda copy=copy: w.has_ended(copy) or w.show(copy).state == "retrying", 30),
            w.describe(copy),
        )
        effects = w.bank.effects(id)
        is_paid = effects.count("charge") > effects.count("refund")
        findings.append(
            (sdk, is_paid or "deliver" not in effects, f"{copy} is {w.describe(copy)}: {effects}")
        )
    finish(findings)
