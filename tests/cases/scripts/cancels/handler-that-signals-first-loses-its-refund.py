"""A branch finishes its compensations, also "if a branch passes any other `TerminalError` on while another
compensates". Nobody cancels. Customs refuses the parcel, whose handler signals the customer's workflow and
then refunds with `cancellable=False`. Meanwhile another branch fails. The charge must be refunded.
--control: a step tells the customer, in place of the signal.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, control):
    def book(what):
        return context.step(what, lambda key: bank(what, key, context.id), cancellable=False)
    async def parcel():
        try:
            raise workflow.TerminalError(await context.wait_for("customs"))
        except workflow.TerminalError:
            await (book("tell") if control else context.signal("customer/" + context.id, "refused"))
            await book("refund")
            raise
    async def stock():
        raise workflow.TerminalError(await context.wait_for("stock"))
    await book("charge")
    await asyncio.gather(parcel(), stock())
"""
TS = """
async function ship(context, control) {
  const book = (what) => context.step(what, (key) => bank(what, key, context.id), { cancellable: false });
  const fail = async (event) => { throw new workflow.TerminalError(await context.waitFor(event)); };
  const parcel = async () => {
    try {
      await fail("customs");
    } catch (error) {
      await (control ? book("tell") : context.signal("customer/" + context.id, "refused"));
      await book("refund");
      throw error;
    }
  };
  await book("charge");
  await Promise.all([parcel(), fail("stock")]);
}
"""
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        w.signal(id, "customs", "refused")
        w.signal(id, "stock", "sold out")
        w.start(id, CONTROL)
        given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
        booked = w.bank.effects(id)
        findings.append((sdk, "refund" in booked, f"{w.describe(id)}, and the bank booked {booked}"))
    finish(findings)
