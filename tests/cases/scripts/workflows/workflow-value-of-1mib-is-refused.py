"""An input, a signal and a step's result are each exactly 1 MiB of JSON. Right: all are accepted. The
control makes them 200 bytes smaller.
"""

import json
import logging

from kit.case import CONTROL, MIB, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, refused, result_of
from metalog import workflow


def main():
    logging.disable()
    handler, calls = Handler(), []
    value = "x" * (MIB - 2 - (200 if CONTROL else 0))
    with SecuredCluster(functions={"ship/": handler.url}) as c:
        root = c.client()
        handler.serve(
            root,
            {"ship/": lambda context, _: len(context.step("label", lambda key: calls.append(key) or value))},
        )
        codes = {
            "start": refused(lambda: workflow.start(root, "other/1", value)),
            "signal": refused(lambda: workflow.signal(root, "other/2", "paid", value)),
            "HTTP start": None
            if (
                status := c.engine.http(c.root).call(
                    "POST", "/v1/workflows/start", json.dumps(value), id="other/3"
                )[0]
            )
            == 201
            else status,
        }
        workflow.start(root, "ship/1", None)
        result = until(lambda: result_of(root, "ship/1"))
        failed = {what: code for what, code in codes.items() if code}
        return (
            not failed and result == {"value": len(value)},
            f"refused: {failed or 'nothing'}; the workflow's result is {result}, and its step ran "
            f"{len(calls)} times",
        )


verdict(*main())
