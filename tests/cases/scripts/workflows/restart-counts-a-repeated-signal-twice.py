"""docs/workflows.md: a signal is sent "once for each signal ID", and after a checkpoint "repeats of the last
10,000 signals are still recognised". An account takes the deposit "d1" and makes a checkpoint. Its next round
fails in a step, and is restarted. The deposit must still count once:

- "sent later": its sender repeats it to the restarted workflow.
- "copied": its sender had repeated it before the failure, after a trim, and the workflow had ignored that.

A refusal of the restart is right too. --control: nothing fails, so nothing is restarted.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World
from metalog import MetalogError, workflow

PYTHON = """
async def account(context, state):
    if not state["deposits"]:
        return workflow.Checkpoint(state | {"deposits": [await context.wait_for("deposit")]})
    async def statement(key):
        if state["fails"] and "~" not in context.id:
            raise workflow.TerminalError("the printer is broken")
    await context.wait_for("month's end")
    await context.step("statement", statement)
    return [*state["deposits"], await context.wait_for("deposit")]
"""
with World(set="retention.chosen_ids=0") as w:
    w.serve("py", PYTHON)
    findings = []
    for way in ("sent later", "copied"):
        w.start(id := f"py/account/{len(findings)}", {"deposits": [], "fails": not CONTROL})
        w.signal(id, "deposit", "d1", name="d1")
        w.await_waiting(id, "month's end")
        if way == "copied":
            w.trim()
            tail = w.client.tail()

            def repeat_lands(id=id, tail=tail):
                w.signal(id, "deposit", "d1", name="d1")
                return any(it.id == "signal/d1" for it in w.client.records(id, after=tail))

            given(until(repeat_lands, 80, 1), "the log still refuses the signal's ID")
        w.signal(id, "month's end")
        if not CONTROL:
            given(until(lambda id=id: w.has_ended(id)), w.describe(id))
            try:
                id = workflow.restart(w.client, id)
            except MetalogError as error:
                findings.append((way, True, f"refused: {error}"))
                continue
        if way == "sent later":
            w.signal(id, "deposit", "d1", name="d1")
        w.signal(id, "deposit", "d2", name="d2")
        given(until(lambda id=id: w.has_ended(id)), w.describe(id))
        result = workflow.result(w.client, id)
        findings.append((way, result == ["d1", "d2"], f"{id} has credited {result}"))
    finish(findings)
