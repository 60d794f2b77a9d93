"""A step's TerminalError comes back with its subclass and its JSON attributes. The subclass is a dataclass
with `slots=True`. The handler that reads its attribute must work. --control: `slots=False`.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
import dataclasses
@dataclasses.dataclass(slots=SLOTS)
class Declined(workflow.TerminalError):
    code: str
async def charge(key):
    raise Declined("51")
async def ship(context, _):
    try:
        await context.step("charge", charge)
    except Declined as error:
        return error.code
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio"):
        w.serve(sdk, PYTHON.replace("SLOTS", str(not CONTROL)))
        w.start(id := f"{sdk}/ship/1")
        status = until(lambda: w.has_ended(id))
        findings.append((sdk, status and status.result == "51", f"the shipment is {w.describe(id)}"))
    finish(findings)
