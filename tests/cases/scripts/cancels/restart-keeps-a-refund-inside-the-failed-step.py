"""docs/managing-workflows.md: a restart is refused if "a later step succeeded and wasn't undone". The step
"buy" charges, fails to book, refunds by hand as docs/cancelling.md allows, and passes the error on. The
refund is later than the booking that a restart calls again. So a restart without force must be refused, or
must not deliver on the refunded charge. --control: those three steps aren't inside another.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import MetalogError, workflow

PYTHON = """
async def ship(context, order):
    call = lambda what: lambda key: bank(what, key, order["id"])
    async def book(key):
        if context.id == order["id"]:
            raise workflow.TerminalError("the truck is full")
    async def buy(key):
        await context.step("charge", call("charge"))
        try:
            await context.step("book", book, attempts=3)
        except workflow.TerminalError:
            await context.step("refund", call("refund"))
            raise
    await (context.step("buy", buy) if order["is_nested"] else buy(None))
    await context.step("deliver", call("deliver"))
"""
TYPESCRIPT = """
async function ship(context, order) {
  const call = (what) => (key) => bank(what, key, order.id);
  const book = () => {
    if (context.id === order.id) throw new workflow.TerminalError("the truck is full");
  };
  const buy = async () => {
    await context.step("charge", call("charge"));
    try {
      await context.step("book", book, { attempts: 3 });
    } catch (error) {
      if (error instanceof workflow.TerminalError) await context.step("refund", call("refund"));
      throw error;
    }
  };
  await (order.is_nested ? context.step("buy", buy) : buy());
  await context.step("deliver", call("deliver"));
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
        w.start(id := f"{sdk}/ship/1", {"id": id, "is_nested": not CONTROL})
        given(
            until(lambda: w.has_ended(id), 30) and w.bank.effects(id) == ["charge", "refund"], w.describe(id)
        )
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
