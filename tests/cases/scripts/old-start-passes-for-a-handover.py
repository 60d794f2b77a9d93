"""The previous release's command line starts a workflow, which waits for customs. Much later, while its
function is being deployed, customs clears it and it is cancelled. No run is under way, and no call has
failed with a run behind it. Right: the cancel stops the charge, which hasn't begun.
--control: this release's command line starts it.
"""

import os
import sys
import time
from pathlib import Path

import metalog
from kit.case import (
    BIN,
    CONTROL,
    PYTHON_SDK,
    free_port,
    given,
    must_run,
    spawn,
    until,
    verdict,
)
from kit.local import Cluster
from kit.workflows import Bank
from metalog import workflow

OLD = os.environ.get("METALOG_OLD_BINARY")
given(OLD, "METALOG_OLD_BINARY must name a build of a4a6fed")
HANDLER = """
import json, sys, urllib.request
sys.path.insert(0, sys.argv[1])
import metalog
from metalog import workflow
from wsgiref.simple_server import make_server
def ship(context, _):
    context.wait_for("customs")
    post = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
    def charge(key):
        post(sys.argv[4], json.dumps(["charge", key, context.id]).encode())
    context.step("charge", charge)
app = workflow.wsgi_app(metalog.Client(sys.argv[2]), {"ship/": ship})
make_server("127.0.0.1", int(sys.argv[3]), app).serve_forever()
"""
port, bank = free_port(), Bank()
sdk = PYTHON_SDK
with Cluster(cores=2, engines=1, shards=4, function=f"=http://127.0.0.1:{port}/") as c:
    c.run("down")
    file = Path(c.dir, "cluster.toml")
    file.write_text(file.read_text().replace("[[function]]\n", '[[function]]\ntimeout = "8s"\n'))
    c.run("up")
    endpoint = c.nodes("engine")[0]["address"]
    client = metalog.Client(endpoint)

    def serve():
        return spawn(sys.executable, "-B", "-c", HANDLER, sdk, endpoint, port, bank.url)

    def state():
        return workflow.show(client, "ship/1").state

    function = serve()
    must_run(
        BIN if CONTROL else OLD,
        "workflows",
        "start",
        "ship/1",
        "--dir",
        c.dir,
    )
    given(until(lambda: state() == "waiting"), "it doesn't wait")
    time.sleep(18)  # The cluster's start counts as a takeover.
    function.kill()
    function.wait()
    workflow.signal(client, "ship/1", "customs", None)
    given(workflow.cancel(client, "ship/1"), "the cancel was refused")
    serve()
    given(until(lambda: state() in ("completed", "cancelled"), 30), "it didn't end")
    verdict(
        not bank.effects("ship/1"),
        f"it is {state()}, and the bank has {bank.effects('ship/1')}",
    )
