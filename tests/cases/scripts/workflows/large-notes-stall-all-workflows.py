"""A token for "a/", a prefix with no function, starts a workflow and appends 400 suspension notes of 1 MiB
of JSON to it, one after another. The dispatcher parses each in full, more slowly than they come. Right:
another tenant's workflow, started just afterwards, ends within 3 s. The control gives the records the IDs
of signals.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, refused, result_of
from metalog import workflow


def main():
    handler = Handler()
    with SecuredCluster(shards=1, functions={"ship/": handler.url}) as c:
        other, tenant = c.client(c.tenant("ship/")), c.client(c.tenant("a/"))
        handler.serve(other, {"ship/": lambda context, order: "shipped"})
        workflow.start(other, "ship/1", None)
        given(until(lambda: result_of(other, "ship/1"), 20), "the first workflow didn't run")
        workflow.start(tenant, "a/1", None)
        data, began = b'{"events":[' + b"{}," * 349000 + b"{}]}", time.monotonic()
        for number in range(400):
            refused(
                lambda number=number: tenant.append(
                    "a/1", data, id=f"{'signal' if CONTROL else 'workflow/suspend'}/{number}"
                )
            )
        flood, began = time.monotonic() - began, time.monotonic()
        workflow.start(other, "ship/2", None)
        ran = until(lambda: result_of(other, "ship/2"), 80)
        took = time.monotonic() - began
        return (
            ran and took < 3,
            f"the notes took {flood:.1f} s to append; the other tenant's workflow then "
            f"{'ended' if ran else 'had not ended'} after {took:.1f} s",
        )


verdict(*main())
