"""A step raises a TerminalError whose class is a frozen dataclass. That is an answer: it must be recorded,
the step must not be called again, and the workflow must refund its charge and fail.

In the control the dataclass isn't frozen.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

SOURCE = f"""
import dataclasses
@dataclasses.dataclass(frozen={not CONTROL})
class Refused(workflow.TerminalError):
    code: int
async def ship(context, _):
    id = context.id
    async def book(key):
        await bank("ask", key, id)
        raise Refused(7)
    await context.step("charge", lambda key: bank("charge", key, id), undo=lambda key,
        done: bank("refund", key, id))
    await context.step("book", book, undo=lambda key, done: bank("unbook", key, id))
"""

with World() as w:
    findings = []
    for sdk in sdks("py", "aio"):
        w.serve(sdk, SOURCE)
        w.start(id := f"{sdk}/ship/1")
        until(lambda: w.has_ended(id) or w.bank.calls["ask", id] > 12, 40)
        books, calls = w.bank.effects(id), w.bank.calls["ask", id]
        right = bool(w.has_ended(id)) and "refund" in books
        findings.append((sdk, right, f"after {calls} calls it is {w.describe(id)}, and the bank has {books}"))
    finish(findings)
