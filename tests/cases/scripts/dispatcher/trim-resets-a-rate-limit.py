"""docs/managing-workflows.md: a limit bounds how many steps call an outside system each second. Each customer
may get one text message an hour. A workflow sends one, the log is trimmed, and a second workflow wants to
send one to the same customer. That must wait. --control: there is no trim.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def remind(context, _):
    await context.step("text", lambda key: bank("text", key, "ada"), limit="customer/ada")
"""
with World() as w:
    w.serve("py", PYTHON)
    workflow.set_limit(w.client, "py/", "customer", per_second=1 / 3600)
    began = time.monotonic()
    w.start("py/remind/1")
    given(until(lambda: w.has_ended("py/remind/1")), w.describe("py/remind/1"))
    if not CONTROL:
        w.trim()
    w.start("py/remind/2")
    until(lambda: w.has_ended("py/remind/2"), 6)
    texts = len(w.bank.effects("ada"))
    verdict(texts == 1, f"{texts} calls in {time.monotonic() - began:.0f} s, under a limit of one an hour")
