"""A compensation "is called and retried until it has an outcome", also "if a branch passes any other
`TerminalError` on while another compensates". Two parcels are charged side by side, and customs refuses both.
Each branch refunds in its handler, with `cancellable=False`, and passes the error on. The workflow catches
it, and returns "refused" (or a checkpoint). The bank answers the second refund with one 500. Nobody cancels.
Both parcels must be refunded.
--control: the workflow lets the error be its result.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, how):
    async def parcel(n):
        await context.step(f"charge {n}", lambda key: bank(f"charge {n}", key, context.id))
        try:
            if await context.wait_for(f"customs {n}") != "cleared":
                raise workflow.TerminalError("refused")
        except workflow.TerminalError:
            await context.step(f"refund {n}", lambda key: bank(f"refund {n}", key, context.id),
              cancellable=False)
            raise
    if how == "done":
        return "refused"
    try:
        await asyncio.gather(parcel(1), parcel(2))
    except workflow.TerminalError:
        if how == "raise":
            raise
        return "refused" if how == "return" else workflow.Checkpoint("done")
"""
TS = """
async function ship(context, how) {
  const parcel = async (n) => {
    await context.step(`charge ${n}`, (key) => bank(`charge ${n}`, key, context.id));
    try {
      if ((await context.waitFor(`customs ${n}`)) !== "cleared") throw new workflow.TerminalError("refused");
    } catch (error) {
      await context.step(`refund ${n}`, (key) => bank(`refund ${n}`, key, context.id),
        { cancellable: false });
      throw error;
    }
  };
  if (how === "done") return "refused";
  try {
    await Promise.all([parcel(1), parcel(2)]);
  } catch (error) {
    if (how === "raise") throw error;
    return how === "return" ? "refused" : new workflow.Checkpoint("done");
  }
}
"""
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        for how in ("raise",) if CONTROL else ("return", "checkpoint"):
            id = f"{sdk}/ship/{how}"
            slow = w.bank.delay("refund 1", id)
            w.bank.fail("refund 2", id)
            w.signal(id, "customs 1", "refused")
            w.signal(id, "customs 2", "refused")
            w.start(id, how)
            given(until(lambda id=id: w.bank.calls["refund 2", id], gap=0.002), "no second refund began")
            slow.open()
            given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
            right = until(lambda id=id: len(w.bank.effects(id)) == 4)
            findings.append((id, right, f"{w.describe(id)}, and the bank booked {w.bank.effects(id)}"))
    finish(findings)
