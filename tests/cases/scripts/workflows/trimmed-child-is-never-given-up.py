"""docs/protocol/dispatcher.md, "Lost workflows": a workflow whose history is trimmed is given up, and its
parent is woken. A waiting child is released, as CHANGELOG.md advises for a workflow that never ends, and a
trim takes it. Its parent must get a TerminalError, and `list` must drop the child. --control: the child is
erased instead.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

PYTHON = """
async def parcel(context, _):
    await context.wait_for("scan")
async def order(context, _):
    try:
        await context.child("py/parcel/1")
    except workflow.TerminalError as error:
        return f"refunded, since {error}"
"""
with World() as w:
    w.serve("py", PYTHON)
    parent, child = "py/order/1", "py/parcel/1"
    w.start(parent)
    w.await_waiting(child, "scan")
    w.await_waiting(parent)
    if (done := w.cli("erase" if CONTROL else "release", child)).returncode != 0:
        given(not CONTROL and w.is_waiting(child), f"the command failed: {done.stderr}")
        finish([("dispatcher", True, f"the release is refused: {done.stderr.strip()}")])
    w.trim()
    accepted = w.signal(child, "scan")
    retried = w.cli("workflows", "retry", child)
    w.cli("workflows", "retry", parent)
    status = until(lambda: w.has_ended(parent), 20)
    until(lambda: child not in w.run("workflows", "list"), 20)
    listed = w.run("workflows", "list").replace("\t", " ").splitlines()
    seen = (
        f"a signal to the child gave {accepted}, and `retry` "
        f"{(retried.stdout + retried.stderr).strip()!r}; the parent is {w.describe(parent)}; `list` has "
        f"{listed}"
    )
    if not status:
        w.trim(forget=True)
        seen += (
            f"; once the tag is forgotten, `cancel --force` gives "
            f"{w.cli('workflows', 'cancel', child, '--force').stderr.strip()!r}"
        )
    finish([("dispatcher", status and not listed, seen)])
