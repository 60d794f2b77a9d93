"""docs/workflows.md: `start` hands a workflow of `run` over to the cluster, and only "if the start gave a
`--name`, the function must have that name". A script begins one with `name="nightly"`, and dies. The cluster
goes on with the function `report`, whose first step fails. Right: its restart completes.
--control: `run` gave no name.
"""

import contextlib

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.local import client_of, small_cluster
from metalog import workflow

handler, refusals = Handler(), [workflow.TerminalError("the depot is closed")]


def fetch(_key):
    if refusals:
        raise refusals.pop()
    return "fetched"


def report(context, _):
    return context.step("fetch", fetch)


def dies(_context, _):
    raise SystemExit


with small_cluster(function=f"report/={handler.url}") as c:
    client = client_of(c)
    handler.serve(client, {"report/": report})
    with contextlib.suppress(SystemExit):
        workflow.run(client, "report/1", dies, name=None if CONTROL else "nightly")
    workflow.start(client, "report/1")
    given(until(lambda: workflow.show(client, "report/1").state == "failed", 30), "it didn't fail")
    copy = workflow.restart(client, "report/1")
    until(lambda: (it := workflow.show(client, copy)).result or "belongs to" in (it.error or ""), 30)
    status = workflow.show(client, copy)
    verdict(
        status.state == "completed", f"the copy is {status.state}: {status.result or status.error!r:.160}"
    )
