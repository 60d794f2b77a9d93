"""The function has the SDK of 0.4.0 (beside METALOG_OLD_BINARY). An order takes a checkpoint, and waits for
its approval. A backup is made before the checkpoint, and the order is then approved and charged. After the
restore it takes the checkpoint again, times out and fails. The operator restarts it without force. Right:
that is refused, or the charge has its old key. --control: the function has today's SDK.
"""

from pathlib import Path

import kit.workflows
import metalog
from kit.case import CONTROL, given, old_binary, scratch, until, verdict

ID = "py/order/7"
PYTHON = """
async def order(context, stage):
    if stage != "packed":
        await context.sleep("packing", 5)
        return workflow.Checkpoint("packed")
    await context.step("reserve", lambda key: True, undo=lambda key, done: True)
    try:
        await context.wait_for("approved", timeout=6)
    except workflow.WaitTimeout:
        raise workflow.TerminalError("nobody has approved it") from None
    await context.step("charge", lambda key: bank("charge", key, "order"))
"""


def await_state(id, state):
    given(until(lambda: w.show(id).state == state, 60), f"{id} is {w.describe(id)}")


def has_checkpoint():
    return any(record.id.endswith("checkpoint") for record in w.client.read(ID).records)


if not CONTROL:
    kit.workflows.PYTHON_SDK = str(Path(old_binary("0.4.0")).parents[2] / "clients/python/src")
with kit.workflows.World() as w:
    w.serve("py", PYTHON)
    backup = scratch() + "/backup"
    w.start(ID, key="order-7")
    await_state(ID, "waiting")
    w.run("backup", backup)
    given(not has_checkpoint(), "the backup came too late")
    given(until(has_checkpoint, 30), "it took no checkpoint")
    w.signal(ID, "approved", name="approval")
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
