"""The changelog's advice for a workflow that a bug has failed is to "mend the code, and restart the
workflow". It has failed in version 41, which other workflows still need. The mended code is 42, and gets all
new workflows. Right: a restart can be made to run in 42, by default or by an option named `version` or `to`,
or by a move just after it. --control: the function has no versions.
"""

import inspect
import time

from kit.case import CONTROL, given, until, verdict
from kit.functions import serve, state_of
from kit.local import client_of, small_cluster
from metalog import workflow

calls = []


def broken(_key):
    calls.append("old")
    raise workflow.TerminalError("a bug")


def code_with(ship):
    return {"order/": lambda context, _: (context.step("pack", lambda key: 1), context.step("ship", ship))[1]}


with small_cluster() as c:
    client = client_of(c)
    workflow.register(client, "order/", serve(client, code_with(broken)), version=None if CONTROL else "41")
    workflow.start(client, "order/1", None)
    given(until(lambda: state_of(client, "order/1") == "failed"), "it didn't fail")
    workflow.register(
        client, "order/", serve(client, code_with(lambda key: 2)), version=None if CONTROL else "42"
    )
    time.sleep(1)
    options = {it: "42" for it in ("version", "to") if it in inspect.signature(workflow.restart).parameters}
    copy = workflow.restart(client, "order/1", **{} if CONTROL else options)
    time.sleep(0.5)  # As between two commands.
    moved = not CONTROL and workflow.move(client, copy, "42")
    until(lambda: state_of(client, copy) in ("completed", "failed"))
    shown = workflow.show(client, copy)
    verdict(
        shown.state == "completed",
        f"the copy is {shown.state} in version {shown.version}. Moved: {moved}. The old step ran "
        f"{len(calls)} times",
    )
