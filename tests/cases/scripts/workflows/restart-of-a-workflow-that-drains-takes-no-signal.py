"""An order closes its signals on its way out, whether it succeeds or fails, and drains its tips, as
docs/workflows.md advises. Its label is refused, so it fails. It is restarted from the label, and the copy
waits for the delivery. Right: it takes that signal and completes. --control: only a delivered order drains.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def order(context, always_drains):
    async def label(key):
        if "~" not in context.id:
            raise workflow.TerminalError("no such address")
    async def drain():
        await context.close_signals()
        try:
            while True:
                await context.wait_for("tip", timeout=0)
        except workflow.WaitTimeout:
            pass
    await context.step("charge", lambda key: bank("charge", key, context.id))
    try:
        await context.step("label", label)
        await context.wait_for("delivered")
    except workflow.TerminalError:
        if always_drains:
            await drain()
        raise
    await drain()
"""
TS = """
async function order(context, alwaysDrains) {
  async function drain() {
    await context.closeSignals();
    try {
      for (;;) await context.waitFor("tip", { timeoutMs: 0 });
    } catch (error) {
      if (!(error instanceof workflow.WaitTimeout)) throw error;
    }
  }
  await context.step("charge", (key) => bank("charge", key, context.id));
  try {
    await context.step("label", () => {
      if (!context.id.includes("~")) throw new workflow.TerminalError("no such address");
    });
    await context.waitFor("delivered");
  } catch (error) {
    if (alwaysDrains) await drain();
    throw error;
  }
  await drain();
}
"""

with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        id = f"{sdk}/order/1"
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        w.start(id, not CONTROL)
        given(until(lambda id=id: w.has_ended(id), 30), w.describe(id))
        copy = workflow.restart(w.client, id, force=True)
        w.await_waiting(copy, "delivered")
        is_taken = w.signal(copy, "delivered") and until(lambda copy=copy: w.has_ended(copy), 30)
        findings.append((sdk, bool(is_taken), f"the copy is {w.describe(copy)}"))
    finish(findings)
