"""A workflow's `finally` block gives a notice one second, by a race with a timer. The notice's service is
down. There is no error and no cancel, so the workflow must end once the timer has won.
--control: the race stands after the block.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, control):
    def book(what):
        return context.step(what, lambda key: bank(what, key, context.id), cancellable=what == "notify")
    async def notify():
        ways = map(asyncio.ensure_future, [book("notify"), context.sleep("limit", 1)])
        await asyncio.wait(list(ways), return_when=asyncio.FIRST_COMPLETED)
    try:
        await book("ship")
    finally:
        if not control:
            await notify()
    if control:
        await notify()
    await book("close")
"""
TS = """
async function ship(context, control) {
  const book = (what) => context.step(what, (key) => bank(what, key, context.id),
                                      { cancellable: what === "notify" });
  const notify = () => Promise.race([book("notify"), context.sleep("limit", 1)]);
  try {
    await book("ship");
  } finally {
    if (!control) await notify();
  }
  if (control) await notify();
  await book("close");
}
"""
MORE_CALLS = 12  # Those of three runs.

with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        w.bank.fail("notify", id, 10**9)
        w.start(id, CONTROL)
        given(until(lambda id=id: "close" in w.bank.effects(id), 60), f"no timer won: {w.describe(id)}")
        enough = w.bank.calls["notify", id] + MORE_CALLS
        given(
            until(lambda id=id, enough=enough: w.has_ended(id) or w.bank.calls["notify", id] >= enough, 90),
            f"it neither ends nor retries: {w.describe(id)}",
        )
        calls = w.bank.calls["notify", id]
        findings.append((sdk, bool(w.has_ended(id)), f"{w.describe(id)}, after {calls} calls of the notice"))
    finish(findings)
