"""The example of docs/workflows.md: a deploy puts a check for fraud before the charge, under `patched`. One
workflow has already called its charge, which had its effect, but the answers were lost, so it is retrying.
That workflow has passed the patch. Whichever way it goes, it must not fail and keep the money: the charge
has an `undo`. No step is renamed or removed.

In the control the charge's answer arrives, and the next step is the one that is retrying at the deploy.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    id = context.id
    def check(key):
        raise workflow.TerminalError("fraud")
    async def charge(key):
        await bank("charge", key, id)
        await bank("answer", key, id)
    if NEW and context.patched("check for fraud"):
        await context.step("check", check)
    await context.step("charge", charge, undo=lambda key, done: bank("refund", key, id))
    await context.step("deliver", lambda key: bank("deliver", key, id))
"""
TS = """
async function ship(context) {
  const call = (what) => (key) => bank(what, key, context.id);
  if (NEW && context.patched("check for fraud"))
    await context.step("check", () => { throw new workflow.TerminalError("fraud"); });
  const charge = (key) => call("charge")(key).then(() => call("answer")(key));
  await context.step("charge", charge, { undo: call("refund") });
  await context.step("deliver", call("deliver"));
}
"""


def source(sdk, is_new):
    return f"const NEW = {is_new};{TS}" if sdk == "ts" else f"NEW = {is_new}{PYTHON}"


with World() as w:
    findings, failing = [], "deliver" if CONTROL else "answer"
    for sdk in sdks("py", "aio", "ts"):
        id = f"{sdk}/ship/1"
        w.serve(sdk, source(sdk, 0))
        w.bank.fail(failing, id, 10**6)
        gate = w.allow_one_run(id)
        w.start(id)
        given(gate.reached.wait(30) and w.bank.effects(id) == ["charge"], "the first run didn't charge")
        w.serve(sdk, source(sdk, 1))
        w.bank.fail(failing, id, 0)
        gate.opened.set()
        until(lambda id=id: w.has_ended(id), 30)
        books = w.bank.effects(id)
        right = books in (["charge", "deliver"], ["charge", "refund"])
        findings.append((sdk, right, f"it is {w.describe(id)}, and the bank has {books}"))
    finish(findings)
