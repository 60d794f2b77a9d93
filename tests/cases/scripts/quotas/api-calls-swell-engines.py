"""One tenant's client makes 1,000 calls at once: lists of its 1,000 labelled workflows, or restarts of a
workflow with 15 MB of results, which is too long to copy. Right: the engine stays within twice
`engine.memory` and a margin (640 MiB), by making calls wait or refusing them. With --control the calls read
pages of 4 MB.
"""

import contextlib
import threading
import time

from kit.case import CONTROL, finish
from kit.secured import SecuredCluster
from metalog import request, workflow


def lists(client):
    labels = {f"label{number}": "x" * 200 for number in range(8)}
    for number in range(1000):
        workflow.start(client, f"acme/{number}", None, labels=labels)
    return request.api("GET", "/v1/workflows", {"limit": 1000})


def restarts(client):
    def render(context, _):
        for number in range(15):
            context.step(f"page-{number}", lambda key: "x" * 1_000_000)
        raise workflow.TerminalError("the printer refuses it")

    with contextlib.suppress(workflow.TerminalError):
        workflow.run(client, "acme/1", render, None)
    return request.api("POST", "/v1/workflows/restart", {"id": "acme/1", "from_step": "page-14"})


def pages(client):
    for _ in range(4):
        client.append("acme/1", "x" * 1_000_000)
    return request.api("GET", "/v1/records", {"tag": "acme/1"})


def flood(prepare):
    with SecuredCluster() as c:
        client = c.client(c.tenant("acme/"), timeout=30)
        calls = [prepare(client)] * 1000
        before = c.engine.memory_mib()
        caller = threading.Thread(target=client.gather, args=[calls], daemon=True)
        caller.start()
        while caller.is_alive() and c.engine.memory_mib() < 1000:
            time.sleep(0.02)
        peak = c.engine.memory_mib()
        return prepare.__name__, peak <= 640, f"the peak went from {before} to {peak} MiB (it stops at 1,000)"


finish([flood(it) for it in ([pages] if CONTROL else [lists, restarts])])
