"""The cluster is upgraded, and the function still has the SDK of 0.5.0 (beside METALOG_OLD_BINARY), as
between steps 3 and 4 of the changelog. An operator closes an account's signals, which "stay closed for good".
The account makes a checkpoint, and the log is trimmed. Right: a further deposit is refused. --control: the
function has the new SDK.
"""

from pathlib import Path

import kit.workflows
from kit.case import CONTROL, given, old_binary, until, verdict
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def account(context, is_later):
    if not is_later:
        await context.sleep("month", 3)
        return workflow.Checkpoint(True)
    await context.wait_for("audit")
"""
ID = "py/account/1"

if not CONTROL:
    kit.workflows.PYTHON_SDK = str(Path(old_binary("0.5.0")).parents[2] / "clients/python/src")
with World() as w:
    w.serve("py", PYTHON)
    w.start(ID, False)
    w.await_waiting(ID)
    given(workflow.close_signals(w.client, ID), "the signals weren't closed")
    given(not w.signal(ID, "deposit", 10), "a signal was accepted at once")
    # An SDK that refuses the history makes no checkpoint.
    if not until(lambda: "needs a newer release" in (w.show(ID).error or ""), 10):
        w.await_waiting(ID, "audit")
    w.trim()
    is_open = until(lambda: w.signal(ID, "deposit", 10) or w.trim(), 10, 0.5)
    verdict(
        not is_open, f"after the checkpoint and a trim, a deposit is {'accepted' if is_open else 'refused'}"
    )
