"""A shipment waits for a child. managing-workflows.md says that `workflows show` tells what a workflow waits
for. Right: the SDK's status, the list's row or the command's summary names the child. --control: it waits for
a signal.
"""

from kit.case import CONTROL, verdict
from kit.workflows import World

SOURCE = """
async def ship(context, order):
    await %s("py/parcel/7")
async def parcel(context, order):
    await context.wait_for("printed")
""" % ("context.wait_for" if CONTROL else "context.child")
with World() as w:
    w.serve("py", SOURCE)
    w.start(id := "py/ship/1")
    w.await_waiting(id)
    summary = w.cli("workflows", "show", id).stdout.split("\n\n")[0]
    told = f"{summary}; {w.cli('workflows', 'list', 'py/ship/', '--long').stdout}; {w.show(id)}"
    verdict("py/parcel/7" in told, told)
