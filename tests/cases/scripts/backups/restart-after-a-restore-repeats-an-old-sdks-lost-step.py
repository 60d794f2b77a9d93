"""The cluster is today's, and the function still has the SDK of 0.4.0 (beside METALOG_OLD_BINARY), which the
upgrade's last step replaces. An order reserves stock and waits for its approval. After a backup it is
approved and charged. The restore loses both, so the wait times out and the order fails. The operator restarts
it without force. docs/managing-workflows.md: a restart is refused if "a restore has cut the history". Right:
it is refused, or the charge has its old key. --control: the function has today's SDK.
"""

from pathlib import Path

import kit.workflows
import metalog
from kit.case import CONTROL, Stopwatch, given, old_binary, scratch, until, verdict

PATIENCE_S, ID = 12, "py/order/7"
PYTHON = f"""
async def order(context, _):
    await context.step("reserve", lambda key: True, undo=lambda key, done: True)
    try:
        await context.wait_for("approved", timeout={PATIENCE_S})
    except workflow.WaitTimeout:
        raise workflow.TerminalError("nobody has approved it") from None
    await context.step("charge", lambda key: bank("charge", key, "order"))
"""


def await_state(id, state):
    given(until(lambda: w.show(id).state == state, 60), f"{id} is {w.describe(id)}")


if not CONTROL:
    kit.workflows.PYTHON_SDK = str(Path(old_binary("0.4.0")).parents[2] / "clients/python/src")
with kit.workflows.World() as w:
    w.serve("py", PYTHON)
    backup, watch = scratch() + "/backup", Stopwatch()
    w.start(ID, key="order-7")
    await_state(ID, "waiting")
    w.run("backup", backup)
    w.signal(ID, "approved", name="approval")
    watch.given_under(PATIENCE_S)
    await_state(ID, "completed")

    w.run("down")
    w.run("restore", backup)
    w.run("up")
    w.client = metalog.Client(w.addresses)
    w.serve("py", PYTHON)
    w.run("functions", "resume")
    await_state(ID, "failed")
    if (done := w.cli("workflows", "restart", ID)).returncode != 0:
        given("effect" in done.stderr, done.stderr)
        verdict(True, f"the restart was refused: {done.stderr}")
    w.signal(ID + "~2", "approved", name="approval")
    await_state(ID + "~2", "completed")
    charges = w.bank.effects("order")
    verdict(len(charges) == 1, f"the restart needed no force, and the bank has {charges}")
