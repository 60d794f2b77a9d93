"""A branch's handler refunds with `cancellable=False`, in the turn in which the workflow ends. The result
must wait for the refund. In `dropped` the workflow drops the branch that has lost a race. In `shared` two
branches await one step, which fails: one passes the error on, and the other gathers two refunds.
--control: the workflow makes one more step before it ends.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
def book(context, what, **options):
    return context.step(what, lambda key: bank(what, key, context.id), **options)
def decline(key):
    raise workflow.TerminalError("declined")
async def dropped(context, control):
    async def ship():
        try:
            await context.wait_for("customs")
        finally:
            await book(context, "refund", cancellable=False)
    await book(context, "charge")
    tasks = [asyncio.create_task(ship()), asyncio.create_task(context.sleep("patience", 0.2))]
    _, losers = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for loser in losers:
        loser.cancel()
    if control:
        await book(context, "note")
async def shared(context, control):
    await book(context, "charge")
    permit = asyncio.create_task(context.step("permit", decline))
    async def ship():
        try:
            await permit
        except workflow.TerminalError:
            await asyncio.gather(*(book(context, it, cancellable=False) for it in ("refund", "refund tax")))
    try:
        await asyncio.gather(permit, ship())
    finally:
        if control:
            await book(context, "note")
"""
TS = """
async function dropped(context, control) {
  const book = (what, options) => context.step(what, (key) => bank(what, key, context.id), options);
  const race = new AbortController();
  const clear = async () => { await context.waitFor("customs", { signal: race.signal }); };
  const ship = async () => {
    try {
      await clear();
    } finally {
      await book("refund", { cancellable: false });
    }
  };
  await book("charge");
  await Promise.race([ship(), context.sleep("patience", 200)]);
  race.abort();
  if (control) await book("note");
}
"""
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        for name in ("dropped",) if sdk == "ts" else ("dropped", "shared"):
            w.start(id := f"{sdk}/{name}/1", CONTROL)
            given(until(lambda id=id: w.has_ended(id), 60), f"it didn't end: {w.describe(id)}")
            booked = w.bank.effects(id)
            findings.append((id, "refund" in booked, f"{w.describe(id)}, and the bank booked {booked}"))
    finish(findings)
