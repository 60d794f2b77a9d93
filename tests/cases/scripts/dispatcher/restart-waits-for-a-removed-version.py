"""A workflow fails on version 1. Version 2 mends the code, and version 1 is removed with no force, since it
has no unfinished workflow. The operator then restarts the failed workflow. The restart must be refused, or
its copy must run. It must not succeed and leave a copy that is `running` and that nothing ever calls.

With --control the mended code is registered as version 1 again, and nothing is removed.
"""

from kit.case import CONTROL, given, until, verdict
from kit.local import client_of, small_cluster
from kit.served import serve
from metalog import MetalogError, workflow


def broken(context, _):
    context.step("reserve", lambda key: 1)
    return context.step("invoice", lambda key: {"not JSON"})


def mended(context, _):
    context.step("reserve", lambda key: 1)
    return context.step("invoice", lambda key: "sent")


with small_cluster(engines=1) as c:
    client = client_of(c)
    workflow.register(client, "bill/", serve(client, {"bill/": broken}), version="1")
    workflow.start(client, "bill/1", None)
    given(until(lambda: workflow.show(client, "bill/1").state == "failed"), "it didn't fail")
    workflow.register(client, "bill/", serve(client, {"bill/": mended}), version="1" if CONTROL else "2")
    if not CONTROL:
        c.run("functions", "remove", "bill/", "--version", "1")
    try:
        copy = workflow.restart(client, "bill/1", force=True)
    except MetalogError as error:
        verdict(not CONTROL, f"the restart was refused: {error}")
    until(lambda: workflow.show(client, copy).state == "completed", 15)
    shown = workflow.show(client, copy)
    verdict(
        shown.state == "completed",
        f"{copy} is {shown.state} with the version {shown.version} and the error {shown.error};"
        f" status says: {c.run('status').splitlines()[0]}",
    )
