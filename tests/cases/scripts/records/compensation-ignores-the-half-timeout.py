"""After half of the function's timeout, a run leaves further steps to the next run, so short steps never
make a call time out. A cancelled order refunds 12 parcels, in steps of 0.4 s, with a timeout of 2 s. No
call may time out, and no refund be sent twice. --control: a signal starts the refunds, in place of a
cancel.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def order(context, _):
    async def refund(key, n):
        await bank(f"refund {n}", key, context.id)
        time.sleep(0.4)
    try:
        await context.wait_for("give up")
    except workflow.Cancelled:
        pass
    for n in range(12):
        await context.step(f"refund {n}", lambda key: refund(key, n))
"""
TS = """
async function order(context) {
  await context.waitFor("give up").catch(() => undefined);
  for (let n = 0; n < 12; n++)
    await context.step(`refund ${n}`, (key) => bank(`refund ${n}`, key, context.id)
        .then(() => new Promise((go) => setTimeout(go, 400))));
}
"""
with World(set="dispatcher.timeout=2s") as w:
    findings = []
    for sdk in sdks("py", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        w.start(id := f"{sdk}/order/1")
        w.await_waiting(id)
        given(w.signal(id, "give up") if CONTROL else workflow.cancel(w.client, id), "it has ended")
        given(until(lambda: w.has_ended(id), 30), f"it didn't end: {w.describe(id)}")
        failed, sent = (
            sum(it.startswith("workflow/failure/") for it in w.ids(id)),
            sum(n for (_, whose), n in w.bank.calls.items() if whose == id),
        )
        findings.append(
            (
                sdk,
                not failed and sent == 12,
                f"{failed} calls timed out, and 12 refunds took {sent} requests to the bank",
            )
        )
    finish(findings)
