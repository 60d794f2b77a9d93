"""Each branch "finishes its compensations, even if another has passed `Cancelled` on", and "the same holds if
a branch passes any other `TerminalError` on while another compensates". All calls of the bank go through one
limiter, and refunds have `cancellable=False`.
cancelled: two parcels wait for customs. A third branch tolerates the cancel, and then files a note through
the limiter. A fourth passes the cancel on. Both parcels must be refunded.
refused: nobody cancels. Customs refuses parcels 1 and 3, and clears 2, whose delivery is queued between their
refunds. Both must be refunded.
--control: the limiter has room for all.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, order):
    semaphore = asyncio.Semaphore(order["room"])
    async def book(what, **options):
        async with semaphore:
            await context.step(what, lambda key: bank(what, key, context.id), **options)
    async def parcel(n):
        await book(f"charge {n}")
        try:
            if await context.wait_for(f"customs {n}") != "cleared":
                raise workflow.TerminalError("refused")
        except workflow.TerminalError:
            await book(f"refund {n}", cancellable=False)
            raise
        await book(f"deliver {n}")
    async def audit():
        try:
            await context.wait_for("audit")
        except workflow.Cancelled:
            pass
        await book("note")
    others = [parcel(2)] if order["refused"] else [audit(), context.wait_for("invoice")]
    await asyncio.gather(parcel(1), parcel(3), *others)
"""
TS = """
function limiter(free) {
  const queue = [];
  return async (job) => {
    if (free > 0) free--;
    else await new Promise((go) => queue.push(go));
    try {
      return await job();
    } finally {
      if (queue.length > 0) queue.shift()();
      else free++;
    }
  };
}
async function ship(context, order) {
  const limit = limiter(order.room);
  const book = (what, options) => limit(() => context.step(what, (key) => bank(what, key, context.id),
    options));
  const parcel = async (n) => {
    await book(`charge ${n}`);
    try {
      if ((await context.waitFor(`customs ${n}`)) !== "cleared") throw new workflow.TerminalError("refused");
    } catch (error) {
      await book(`refund ${n}`, { cancellable: false });
      throw error;
    }
    await book(`deliver ${n}`);
  };
  const audit = async () => {
    await context.waitFor("audit").catch(() => {});
    await book("note");
  };
  const others = order.refused ? [parcel(2)] : [audit(), context.waitFor("invoice")];
  await Promise.all([parcel(1), parcel(3), ...others]);
}
"""
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        for how in "cancelled", "refused":
            # The order in which branches get the cancel goes by the ID.
            ids = [f"{sdk}/ship/{how}/{n}" for n in range(20 if how == "cancelled" else 3)]
            for id in ids:
                w.start(id, {"room": 9 if CONTROL else 1, "refused": how == "refused"})
                w.await_waiting(id)
                if how == "cancelled":
                    given(workflow.cancel(w.client, id), "the cancel was refused")
                    continue
                # One batch, so that one run meets all three.
                verdicts = {1: "refused", 2: "cleared", 3: "refused"}
                signals = [
                    (f'{{"event": "customs {n}", "value": "{it}"}}', f"signal/{n}", ())
                    for n, it in verdicts.items()
                ]
                w.client.append_batch(id, signals)
            given(until(lambda ids=ids: all(map(w.has_ended, ids)), 30), "they didn't all end")
            short = [id for id in ids if not {"refund 1", "refund 3"} <= set(w.bank.effects(id))]
            seen = f"{len(short)} of {len(ids)} miss a refund" + "".join(
                f": {w.bank.effects(it)}" for it in short[:1]
            )
            findings.append((f"{sdk}/{how}", not short, seen))
    finish(findings)
