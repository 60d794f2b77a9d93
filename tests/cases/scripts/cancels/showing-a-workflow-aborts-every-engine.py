"""A token with only `--signal` sends a workflow 20 signals whose event's name is a document of 1 MB, as if
two arguments were swapped. An operator cancels it by force, and opens it through `metalog console`. Right: no
engine ends. With --control the document is the signals' value.
"""

import subprocess

from kit.case import BIN, CONTROL, spawn, verdict
from kit.secured import Http, SecuredCluster, refused
from metalog import workflow

DOCUMENT = "x" * 1_000_000

with SecuredCluster(engines=3) as c:
    workflow.start(c.client(c.tenant("acme/")), "acme/1", None)
    webhook = c.client(c.token("--signal", "acme/"))
    for _ in range(20):
        refused(
            lambda: workflow.signal(
                webhook, "acme/1", *(("scan", DOCUMENT) if CONTROL else (DOCUMENT, "scan"))
            )
        )
    c.cli("workflows", "cancel", "acme/1", "--force", *c.target())

    endpoints = [word for engine in c.engines for word in ("--endpoint", engine.endpoint)]
    console = spawn(
        BIN, "console", "--no-open", *endpoints, "--token", c.root, stdout=subprocess.PIPE, text=True
    )
    address, key = console.stdout.readline().strip().split("/console/#key=")
    status, _ = Http(int(address.rsplit(":", 1)[1]), key).call("GET", "/v1/workflows/show", id="acme/1")
    ended = [engine for engine in c.engines if not engine.alive()]
    why = [line for engine in ended[:1] for line in engine.log().splitlines() if "CHECK" in line]
    verdict(not ended, f"the console's call got {status}, and {len(ended)} of 3 engines ended {why or ''}")
