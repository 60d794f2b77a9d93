"""docs/workflows.md: with `backoff=(1, 3600)` the pauses "double from about the first number to the second".
A step polls an outside job 15 times with `RetryAfter(5)`, and then fails for the first time. Right: it is
called again within seconds. --control: it doesn't poll first.
"""

from kit.case import BIN, CONTROL, given, verdict
from metalog import workflow
from metalog.testing import Sandbox

POLLS, calls = 0 if CONTROL else 15, []


def fetch(_key):
    calls.append(box.now())
    if len(calls) <= POLLS:
        raise workflow.RetryAfter(5)
    if len(calls) == POLLS + 1:
        raise ConnectionResetError


with Sandbox(
    {"export/": lambda context, _: context.step("fetch", fetch, backoff=(1, 3600))}, binary=BIN
) as box:
    workflow.start(box.client, "export/1", None)
    box.advance(hours=3)
given(len(calls) == POLLS + 2, f"{len(calls)} calls")
pause = (calls[-1] - calls[-2]) / 1000
verdict(pause < 10, f"the pause after its first failure was {pause:.0f} s")
