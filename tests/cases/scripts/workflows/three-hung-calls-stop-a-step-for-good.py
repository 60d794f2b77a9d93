"""docs/workflows.md: the cluster keeps calling, "so the workflow goes on once you have fixed the cause". A
bank's outage lasts three of the function's timeouts, and leaves those calls hanging, as a lost connection
with no timeout does. Then the bank is back. Right: the workflow completes. --control: the outage lasts two
timeouts.
"""

import threading

from kit.case import CONTROL, until, verdict
from kit.handlers import Handler
from kit.local import client_of, small_cluster
from metalog import workflow

handler, calls = Handler(), []


def charge(key):
    calls.append(key)
    if len(calls) <= (2 if CONTROL else 3):
        threading.Event().wait()


with small_cluster() as c:
    handler.serve(client := client_of(c), {"ship/": lambda context, _: context.step("charge", charge)})
    workflow.register(client, "ship/", handler.url, call_timeout=2)
    workflow.start(client, "ship/1")
    has_completed = until(lambda: workflow.show(client, "ship/1").state == "completed", 80, 1)
    status = workflow.show(client, "ship/1")
    verdict(has_completed, f"after {len(calls)} calls of the bank it is {status.state}: {status.error!s:.90}")
