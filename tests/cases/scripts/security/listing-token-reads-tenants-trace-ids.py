"""acme starts a workflow with a `traceparent`, and it waits. A token with only `--read '$workflows/'` then
reads the dispatchers' tags, for which security.md lists IDs, states, timers and hashed labels.

Right: no record that it gets has acme's trace ID. `--control` starts the workflow without one.
"""

import base64

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster
from metalog import workflow

TRACE = "4bf92f3577b34da6a3ce929d0e0e4736"


def main():
    with SecuredCluster() as c:
        acme, handler = c.client(c.tenant("acme/")), Handler()
        handler.serve(acme, {"acme/": lambda context, _: context.wait_for("go")})
        workflow.start(
            acme, "acme/1", None, traceparent=None if CONTROL else f"00-{TRACE}-00f067aa0ba902b7-01"
        )
        workflow.register(c.client(), "acme/", handler.url)
        lister = c.engine.http(c.token("--read", "$workflows/"))

        def records():
            page = lister.call("GET", "/v1/records", prefix="$workflows/", limit=10_000)[1]
            return [(it["tag"], base64.b64decode(it["data"])) for it in page["records"]]

        given(
            until(lambda: any(b"acme/1" in data for _, data in records()), 80, gap=0.5),
            "no table has the workflow",
        )
        shown = {tag for tag, data in records() if TRACE.encode() in data}
        return not shown, f"these tags have the trace ID: {sorted(shown)}"


verdict(*main())
