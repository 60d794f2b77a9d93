"""clients/workflow-format.md: only "any record but a signal or its copy" can ask for a newer format. Before
a workflow with checkpoints starts, it gets one signal that it never waits for, whose data has the field
"workflow_format". It must finish, and list that signal as untaken. Nothing fails, and nothing is trimmed.
--control: the field is called "format".
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def account(context, round):
    await context.wait_for("deposit")
    return workflow.Checkpoint(round + 1) if round < 3 else "closed"
"""
TS = """
async function account(context, round) {
  await context.waitFor("deposit");
  return round < 3 ? new workflow.Checkpoint(round + 1) : "closed";
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/account/1"
        data = '{"event": "hello", "%s": 7}' % ("format" if CONTROL else "workflow_format")
        given(
            w.cli("append", id, data, "--id", "signal/odd", "--hold-if-new").returncode == 0,
            "the signal was refused",
        )
        w.start(id, 0)
        for _ in range(4):
            until(lambda id=id: w.is_waiting(id))
            w.signal(id, "deposit")
        status = until(lambda id=id: w.has_ended(id))
        findings.append((sdk, status and status.untaken_count == 1, f"the account is {w.describe(id)}"))
    finish(findings)
