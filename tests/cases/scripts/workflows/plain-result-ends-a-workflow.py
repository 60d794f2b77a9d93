"""A program appends a record of its own to a waiting workflow's tag, with the request ID `result`. Either
that is refused, or the workflow must go on. --control: the ID is `test result`. --lookalike: its data has a
result's form. --trimmed: a trim has taken the round before its checkpoint. --release: it releases the tag.
"""

import contextlib
import sys

import metalog
from kit.case import CONTROL, until, verdict
from kit.workflows import World

PYTHON = """
async def ship(context, order):
    if order:
        return workflow.Checkpoint(None)
    await context.wait_for("customs")
    return "shipped"
"""
with World() as w:
    w.serve("py", PYTHON)
    w.start(id := "py/ship/1", "--trimmed" in sys.argv)
    w.await_waiting(id)
    if "--trimmed" in sys.argv:
        w.trim()
    with contextlib.suppress(metalog.MetalogError):
        data = '{"value": "passed"}' if "--lookalike" in sys.argv else '{"lab": "passed"}'
        w.client.append(id, data, id="test result" if CONTROL else "result", release="--release" in sys.argv)
    is_accepted = w.signal(id, "customs")
    status = until(lambda: w.has_ended(id))
    verdict(status and status.result == "shipped", f"`signal` gave {is_accepted}, and it is {w.describe(id)}")
