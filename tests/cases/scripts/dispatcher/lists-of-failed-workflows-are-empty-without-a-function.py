"""docs/managing-workflows.md: a list can ask for the state `failed` or `cancelled`, "or for `ended`, which is
the last three together". The cluster has no function, as in docs/workflows.md, "Running it yourself". One
workflow fails in its own process, and one with a label is cancelled by force. `ended` has both, so the lists
by outcome and by label must have them too, or be refused. --control: another prefix has a function.
"""

import contextlib

from kit.case import CONTROL, finish, given, until
from kit.functions import serve
from kit.local import client_of, small_cluster
from metalog import MetalogError, workflow


def decline(context, _):
    raise workflow.TerminalError("the card was declined")


with small_cluster(cores=2, engines=1) as cluster:
    client = client_of(cluster)
    if CONTROL:
        workflow.register(client, "other/", serve(client, {"other/": decline}))
    with contextlib.suppress(workflow.TerminalError):
        workflow.run(client, "shipment/1", decline)
    workflow.start(client, "shipment/2", labels={"customer": "acme"})
    cluster.run("workflows", "cancel", "shipment/2", "--force")

    def listed(**filters):
        try:
            return [row.id for row in workflow.list(client, **filters)]
        except MetalogError as error:
            return f"refused: {error}"

    given(until(lambda: len(listed(state="ended")) == 2), f"ended: {listed(state='ended')}")
    findings = []
    for label, filters in {
        "failed": {"state": "failed"},
        "cancelled": {"state": "cancelled"},
        "by label": {"state": "ended", "labels": {"customer": "acme"}},
    }.items():
        found = until(lambda filters=filters: listed(**filters), 5)
        findings.append((label, bool(found), f"the list is {found}, and `ended` is {listed(state='ended')}"))
    finish(findings)
