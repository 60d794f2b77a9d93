"""What the cases of the operator's tools share: a cluster and a function that are upgraded from 0.3.0."""

import json
import os
import socket
import sys
from pathlib import Path

import metalog

from kit.case import BIN, free_port, given, old_binary, scratch, spawn, until
from kit.hosts import Local

# A case's code defines `ship`. `NEW` says whether this is the deploy after the upgrade, `HAS_UNDO` whether
# the SDK has `undo=`, and `bank(...)` notes a call of the outside system.
PYTHON = """
import json, logging, sys, time, metalog
from metalog import workflow
from socketserver import ThreadingMixIn
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server
endpoint, port, ledger, phase = sys.argv[1:5]
NEW, HAS_UNDO = phase == "after", hasattr(workflow, "restart")
def bank(*call):
    with open(ledger, "a") as file:
        file.write(json.dumps(call) + "\\n")
%s
logging.disable()
WSGIRequestHandler.log_message = lambda *_: None
class Server(ThreadingMixIn, WSGIServer): pass
make_server("127.0.0.1", int(port), workflow.wsgi_app(metalog.Client(endpoint), {"ship/": ship}),
    Server).serve_forever()
"""
TYPESCRIPT = """
import fs from "node:fs";
import http from "node:http";
const [endpoint, port, ledger, phase, sdk] = process.argv.slice(1);
const { Client, workflow } = await import(sdk);
const NEW = phase === "after", HAS_UNDO = "restart" in workflow;
const bank = (...call) => fs.appendFileSync(ledger, JSON.stringify(call) + "\\n");
%s
console.error = console.warn = () => {};
http.createServer(workflow.nodeHandler(new Client({ endpoints: [endpoint] }),
    { "ship/": ship })).listen(+port, "127.0.0.1");
"""


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Upgraded:
    """A local cluster with a function for `ship/`. Both begin at 0.3.0, or without `from_old` at this
    release."""

    def __init__(self, code, *flags, from_old=True, typescript=False):
        root, self.port, self.code, self.typescript = scratch(), free_port(), code, typescript
        self.ledger = Path(root, "ledger")
        self.ledger.touch()
        binary = old_binary("0.3.0") if from_old else BIN
        function = f"ship/=http://127.0.0.1:{self.port}/"
        small = ("--shards", 2, "--engines", 1, "--set", "storage.segment=1MiB")
        self.cluster = Local(root + "/c", *small, "--function", function, *flags, binary=binary)
        self.endpoint = self.cluster.node("engine0")["address"]
        self._serve(Path(binary).parents[2] if from_old else Path.cwd(), "before")

    def _serve(self, checkout, phase):
        words = (self.endpoint, self.port, self.ledger, phase)
        if self.typescript:
            sdk = checkout / "clients/typescript/dist/index.js"
            self.function = spawn("node", "--input-type=module", "-e", TYPESCRIPT % self.code, *words, sdk)
        else:
            env = os.environ | {"PYTHONPATH": str(checkout / "clients/python/src")}
            self.function = spawn(sys.executable, "-c", PYTHON % self.code, *words, env=env)
        given(until(lambda: listens(self.port)), "the function didn't start")

    def upgrade(self, meanwhile=lambda: None):
        """Steps 3 to 7 of CHANGELOG.md. Returns a client of this release."""
        self.cluster.must("down")
        self.function.terminate()
        self.function.wait()
        self.cluster.bin = BIN
        self.cluster.must("up")
        given(until(lambda: self.cluster.run("status", "--check")[0] == 0, 30), "status --check fails")
        meanwhile()
        self._serve(Path.cwd(), "after")
        return metalog.Client(self.endpoint)

    def calls(self, kind=None):
        calls = [json.loads(line) for line in self.ledger.read_text().splitlines()]
        return [call for call in calls if kind in (None, call[0])]
