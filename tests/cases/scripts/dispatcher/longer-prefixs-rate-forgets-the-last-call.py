"""A carrier takes one call a minute, and has just had one. The operator sets the same limit for the
shipments' own, longer prefix. Right: the next call waits, since neither limit allows it yet. --control: the
operator sets it again on the same prefix.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def ship(context, _):
    await context.step("label", lambda key: bank("label", key, "carrier"), limit="dhl")
"""

with World() as w:
    w.serve("py", PYTHON)
    workflow.set_limit(w.client, "py/", "dhl", per_second=1 / 60)
    w.start("py/ship/1")
    given(until(lambda: w.has_ended("py/ship/1"), 30), w.describe("py/ship/1"))
    w.start("py/ship/2")
    w.await_waiting("py/ship/2")
    workflow.set_limit(w.client, "py/" if CONTROL else "py/ship/", "dhl", per_second=1 / 60)
    until(lambda: len(w.bank.effects("carrier")) > 1, 10)
    calls = len(w.bank.effects("carrier"))
    verdict(calls == 1, f"the carrier has had {calls} calls")
