"""An order of version 41 waits for an approval before it pays out. Version 42 asks for that in another way,
and has no such wait. `workflows check --to 42` says that the order doesn't fit. The operator moves it all the
same, since a workflow that "doesn't fit stops with HistoryMismatch before any effect", and "the names of
steps and waits are compared". Right: nothing is paid out. --control: the wait has a timeout of a day.
--sdk=py,aio,ts.
"""

import time

from kit.case import CONTROL, finish, given
from kit.workflows import World, _serve, sdks
from metalog import workflow

PYTHON = """
async def order(context, timeout):
    await context.step("ask", lambda key: bank("ask", key, context.id))
    if VERSION == 41:
        await context.wait_for("approved", timeout=timeout)
    await context.step("pay", lambda key: bank("pay", key, context.id))
"""
TS = """
async function order(context, timeout) {
  await context.step("ask", (key) => bank("ask", key, context.id));
  if (VERSION === 41) await context.waitFor("approved", timeout ? { timeoutMs: timeout * 1000 } : {});
  await context.step("pay", (key) => bank("pay", key, context.id));
}
"""


def deploy(sdk, version):
    process = w.serve(
        sdk, f"const VERSION = {version};{TS}" if sdk == "ts" else f"VERSION = {version}{PYTHON}"
    )
    url = _serve(lambda headers, body: w.forward(process, headers, body))
    workflow.register(w.client, f"{sdk}/", url, version=str(version))


with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        id = f"{sdk}/order/1"
        deploy(sdk, 41)
        w.start(id, 86400 if CONTROL else None)
        w.await_waiting(id, "approved")
        deploy(sdk, 42)
        checked = w.cli("workflows", "check", f"{sdk}/", "--to", 42)
        said = " ".join((checked.stdout + checked.stderr).split())
        given(workflow.move(w.client, id, "42"), "it wasn't moved")
        time.sleep(3)
        effects = w.bank.effects(id)
        is_right = "pay" not in effects or id not in said
        findings.append(
            (sdk, is_right, f"it is {w.describe(id)}, after {effects}. The check said: {said:.160}")
        )
    finish(findings)
