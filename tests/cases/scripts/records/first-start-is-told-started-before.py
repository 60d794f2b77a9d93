"""`start` says "it was started before" only "if the ID had already begun, and then the first input stays".
The one and only start of a workflow loses its answer, as its connection breaks, and the command line
retries by itself. It must say that it started the workflow, as the SDKs do.
--control: the Python SDK makes the start.
"""

import json

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import run_metalog, small_cluster
from kit.proxies import Link
from metalog import workflow

with small_cluster() as c:
    link, is_sent, was_lost = Link(c.nodes("engine")[0]["address"]), [], []

    def watch(is_request, message):
        if is_request and b"workflow/start" in message:
            is_sent.append(True)
        elif not is_request and is_sent and not was_lost and direct.latest("ship/1"):
            was_lost.append(True)
            link.break_connections()
            return link.DROP

    direct, link.watch = metalog.Client(c.nodes("engine")[0]["address"]), watch
    if CONTROL:
        started = workflow.start(metalog.Client(link.address), "ship/1", 10)
    else:
        done = run_metalog("workflows", "start", "ship/1", 10, "--json", "--endpoint", link.address)
        given(done.returncode == 0, done.stderr)
        started = json.loads(done.stdout)["started"]
    given(was_lost, "no answer was lost")
    verdict(
        started,
        f"the only start was told started={started}; the input is {workflow.show(direct, 'ship/1').input}",
    )
