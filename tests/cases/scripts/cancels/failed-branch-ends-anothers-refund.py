"""A compensation "is called and retried until it has an outcome", and when a run ends "its other operations
stop, but for compensations". Two parcels are charged side by side, and customs refuses both. Each branch
refunds in its handler, with `cancellable=False`, and passes the error on. The bank answers the second
refund with one 500. Nobody cancels. Both parcels must be refunded.
--control: the bank doesn't fail, and the workflow awaits all of its branches.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def parcel(context, n):
    await context.step(f"charge {n}", lambda key: bank(f"charge {n}", key, context.id))
    try:
        if await context.wait_for(f"customs {n}") != "cleared":
            raise workflow.TerminalError("refused")
    except workflow.TerminalError:
        await context.step(f"refund {n}", lambda key: bank(f"refund {n}", key, context.id), cancellable=False)
        raise
async def gathered(context, settle):
    await asyncio.gather(parcel(context, 1), parcel(context, 2), return_exceptions=settle)
async def grouped(context, settle):
    if settle:
        return await gathered(context, settle)
    async with asyncio.TaskGroup() as group:
        group.create_task(parcel(context, 1))
        group.create_task(parcel(context, 2))
"""
TS = """
async function parcel(context, n) {
  await context.step(`charge ${n}`, (key) => bank(`charge ${n}`, key, context.id));
  try {
    if ((await context.waitFor(`customs ${n}`)) !== "cleared") throw new workflow.TerminalError("refused");
  } catch (error) {
    await context.step(`refund ${n}`, (key) => bank(`refund ${n}`, key, context.id), { cancellable: false });
    throw error;
  }
}
async function gathered(context, settle) {
  await Promise[settle ? "allSettled" : "all"]([parcel(context, 1), parcel(context, 2)]);
}
"""
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        for name in ("gathered", "grouped") if sdk == "aio" else ("gathered",):
            id = f"{sdk}/{name}/1"
            slow = w.bank.delay("refund 1", id)
            w.bank.fail("refund 2", id, 0 if CONTROL else 1)
            w.signal(id, "customs 1", "refused")
            w.signal(id, "customs 2", "refused")
            w.start(id, CONTROL)
            given(until(lambda id=id: w.bank.calls["refund 2", id], gap=0.002), "no second refund began")
            slow.open()
            given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
            right = until(lambda id=id: len(w.bank.effects(id)) == 4)
            findings.append((id, right, f"{w.describe(id)}, and the bank booked {w.bank.effects(id)}"))
    finish(findings)
