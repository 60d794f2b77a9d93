"""A bulk cancel is dated, as every one is. Before it reaches a workflow, that makes a checkpoint and a trim
passes. Right: the workflow matched then and still does, so it is cancelled, or the call fails.
--control: nothing is trimmed.
"""

import threading

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.local import client_of, small_cluster
from metalog import request, workflow


def account(context, turn):
    context.step(f"open {turn}", lambda _key: turn)
    context.wait_for("money")
    return workflow.Checkpoint(turn + 1)


with small_cluster() as c:
    client = client_of(c)
    workflow.start(client, "accounts/1", 0)
    threading.excepthook = lambda _: None  # The run ends with Cancelled.
    threading.Thread(target=lambda: workflow.run(client, "accounts/1", account, 0), daemon=True).start()
    given(until(lambda: "open 0" in workflow.show(client, "accounts/1").steps), "it didn't run")
    date = client.tail()
    workflow.signal(client, "accounts/1", "money")
    given(until(lambda: "open 1" in workflow.show(client, "accounts/1").steps), "it made no checkpoint")
    if not CONTROL:
        client.trim(client.tail() + 1)
    call = request.api("POST", "/v1/workflows/cancel-all", {"prefix": "accounts/", "upto": date})
    try:
        said = client.call(call)
    except metalog.MetalogError as error:
        given(error.code in ("trimmed", "conflict"), str(error))
        said = None
    listed = [row.id for row in workflow.list(client, "accounts/")]
    verdict(said is None or "accounts/1" in str(said), f"it answered {said}, and the list has {listed}")
