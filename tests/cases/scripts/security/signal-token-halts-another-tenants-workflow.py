"""The request ID of a workflow's own signal can be worked out from public names
(clients/workflow-format.md). A token with only `--signal ship/` sends ship/1 a signal with the ID that
billing/1 will use later. Right: that is refused, or else billing/1 still ends, and ship/1 gets its signal.
The control uses another ID.
"""

import hashlib
import logging

from kit.case import CONTROL, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, refused, result_of
from kit.wire import short
from metalog import workflow


def main():
    logging.disable()
    handler = Handler()
    with SecuredCluster(functions={"ship/": handler.url, "billing/": handler.url}) as c:
        root, signaller = c.client(), c.client(c.token("--signal", "ship/"))
        handler.serve(
            root,
            {
                "ship/": lambda context, _: context.wait_for("paid"),
                "billing/": lambda context, _: context.signal("ship/1", "paid", 10),
            },
        )
        key = hashlib.sha256(short("billing/1") + b"signal/1/paid").hexdigest()[:32]
        refusal = refused(
            lambda: workflow.signal(signaller, "ship/1", "scanned", None, id="other" if CONTROL else key)
        )
        workflow.start(root, "ship/1", None)
        workflow.start(root, "billing/1", None)
        results = [until(lambda id=id: result_of(root, id), 60) for id in ("billing/1", "ship/1")]
        shown = workflow.show(root, "billing/1")
        return results == [{"value": True}, {"value": 10}], (
            f"the token's signal was {refusal or 'accepted'}; billing/1 is {shown.state} "
            f"({str(shown.error).splitlines()[0][:110]}); the results are {results}"
        )


verdict(*main())
