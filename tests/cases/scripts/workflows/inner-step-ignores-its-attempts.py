"""A step's function begins an inner step with `attempts=1`, for a payout that has no idempotency key, and
gives it half a second. The bank is slower than that, so the outer step fails and is retried. "`attempts=1`
means at most one call", so the bank must get one.

In the control the time limit is inside the inner step's function.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def pay(context, control):
    async def send(_):
        async with asyncio.timeout(0.5 if control else None):
            await bank("payout", os.urandom(8).hex(), context.id)
    async def settle(_):
        async with asyncio.timeout(None if control else 0.5):
            await context.step("payout", send, attempts=1)
    await context.step("settle", settle)
"""
TS = """
async function pay(context, control) {
  const late = () => new Promise((_, fail) => control && setTimeout(() => fail(new Error("too slow")), 500));
  const send = () => Promise.race([bank("payout", String(Math.random()), context.id), late()]);
  const signal = () => (control ? undefined : AbortSignal.timeout(500));
  await context.step("settle", () => context.step("payout", send, { attempts: 1, signal: signal() }));
}
"""

with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        gate = w.bank.delay("payout", id := f"{sdk}/pay/1")
        w.start(id, CONTROL)
        gate.await_it("the payout")
        until(lambda: w.has_ended(id), 10)
        gate.open()
        until(lambda: w.bank.calls["payout", id] > 1, 2)
        books = w.bank.effects(id)
        findings.append((sdk, books == ["payout"], f"it is {w.describe(id)}, and the bank has {books}"))
    finish(findings)
