"""A script runs a workflow by itself, which has made a checkpoint. An operator runs `workflows retry` on it.
Only `start` hands a workflow over to the cluster. Right: the cluster's function for that prefix doesn't run
it.
--control: it has made no checkpoint.
"""

import threading

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
async def ship(context, _):
    await context.step("charge", lambda key: bank("charge", key, context.id))
    return "shipped"
"""
has_begun = threading.Event()


def migrate(context, round):
    if round == 0:
        return workflow.Checkpoint(1)
    has_begun.set()
    threading.Event().wait()


with World() as w:
    w.serve("py", SOURCE)
    id = "py/ship/migration"
    threading.Thread(target=workflow.run, args=(w.client, id, migrate, int(CONTROL)), daemon=True).start()
    given(has_begun.wait(30), "the script didn't run")
    retry = w.cli("workflows", "retry", id)
    until(lambda: w.has_ended(id), 15)
    verdict(
        not w.calls[id],
        f"the retry exited with {retry.returncode}; after {w.calls[id]} calls it is "
        f"{w.describe(id)}, {w.bank.effects(id)}",
    )
