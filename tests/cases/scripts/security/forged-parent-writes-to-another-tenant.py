"""A token for "parcels/" starts a workflow of its own, whose input names "billing/1" as its parent, with
the note "step/charge". Right: nothing that it chose is written to billing/1. Two ways are tried: the
function's handler ends the workflow, and an operator ends another with `cancel --force`.
"""

import json

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, refused, result_of
from metalog import Entry, workflow


def main():
    handler, charged = Handler(), []

    def bill(context, order):
        context.wait_for("go")
        return context.step("charge", lambda key: charged.append(order) or "real receipt")

    with SecuredCluster(functions={"parcels/": handler.url, "billing/": handler.url}) as c:
        root, tenant = c.client(), c.client(c.tenant("parcels/"))
        both = c.token(
            "--read", "parcels/", "--append", "parcels/", "--read", "billing/", "--append", "billing/"
        )
        handler.serve(
            c.client(both),
            {
                "billing/": bill,
                "parcels/echo": lambda context, value: value,
                "parcels/stuck": lambda context, value: context.wait_for("never"),
            },
        )
        for id in ("billing/1", "billing/2"):
            workflow.start(root, id, id)
            given(until(lambda id=id: workflow.show(root, id).state == "waiting", 20), "billing didn't begin")
        given(
            refused(lambda: tenant.append("billing/1", b"{}")) == "forbidden", "a plain append wasn't refused"
        )

        def start(id, parent, note):
            first = {"value": "forged receipt", "workflow_format": 2} | (
                {} if CONTROL else {"parent": {"id": parent, "note": note}}
            )
            return refused(
                lambda: tenant.append_batch(
                    id, [Entry(json.dumps(first), "input"), Entry(b"{}", "workflow/start")], hold=True
                )
            )

        start("parcels/echo", "billing/1", "step/charge")
        start("parcels/stuck", "billing/2", "result")
        until(lambda: result_of(root, "parcels/echo"), 10)
        c.cli("workflows", "cancel", "parcels/stuck", "--force", *c.target(), check=False)
        for id in ("billing/1", "billing/2"):
            workflow.signal(root, id, "go", None)
        results = [until(lambda id=id: result_of(root, id), 15) for id in ("billing/1", "billing/2")]
        return all((result or {}).get("value") == "real receipt" for result in results), (
            f"billing/1 ended with {results[0]}, billing/2 with {results[1]}; the charge step ran for "
            f"{charged}"
        )


verdict(*main())
