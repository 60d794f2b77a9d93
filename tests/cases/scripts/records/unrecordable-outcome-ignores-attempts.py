"""A step with `attempts=1` is given up after one failure. Its function charges, and then has an outcome
that can't be recorded: a value that isn't JSON, or a TerminalError that quotes an answer of over 1 MiB. The
function must not be called again and again. --control: it fails with an ordinary error.
"""

import time

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, how):
    async def charge(key):
        await bank("charge", key, context.id)
        if how == "value":
            return {"receipts": {1, 2}}
        raise workflow.TerminalError("x" * 1_100_000) if how == "error" else OSError("no answer")
    try:
        await context.step("charge", charge, attempts=1)
    except workflow.TerminalError:
        return "given up"
"""
TS = """
async function ship(context, how) {
  async function charge(key) {
    await bank("charge", key, context.id);
    if (how === "value") return { receipts: new Set([1, 2]) };
    throw how === "error" ? new workflow.TerminalError("x".repeat(1_100_000)) : new Error("no answer");
  }
  return await context.step("charge", charge, { attempts: 1 }).catch((error) => {
    if (error instanceof workflow.TerminalError) return "given up";
    throw error;
  });
}
"""
with World() as w:
    ids = {}
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        for how in ("value", "error"):
            ids[f"{sdk} {how}"] = f"{sdk}/ship/{how}"
            w.start(f"{sdk}/ship/{how}", "ordinary" if CONTROL else how)
    until(lambda: all(w.bank.calls["charge", id] for id in ids.values()))
    time.sleep(4)
    finish(
        [
            (
                label,
                w.bank.calls["charge", id] == 1,
                f"the bank got {w.bank.calls['charge', id]} charges in 4 s, and the shipment is "
                f"{w.describe(id)}",
            )
            for label, id in ids.items()
        ]
    )
