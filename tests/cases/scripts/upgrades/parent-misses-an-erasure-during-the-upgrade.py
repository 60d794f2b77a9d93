"""The servers are upgraded and the function still has the SDK of 2cda94a, as in the middle of an upgrade.
A child is erased then. Right: once the function has the new SDK, the parent gets its
TerminalError. --control erases the child after the SDK's upgrade. It needs the git history.
"""

import os
import sys
import time

import metalog
from kit.case import CONTROL, PYTHON_SDK, free_port, given, must_run, scratch, sh, spawn, until, verdict
from kit.hosts import Local
from metalog import workflow

HANDLER = """
import sys, metalog
from metalog import workflow
from wsgiref.simple_server import make_server
def parent(context, _):
    try:
        return context.child("child/1", None)
    except workflow.TerminalError:
        return "told"
functions = {"parent/": parent, "child/": lambda context, _: context.wait_for("never")}
app = workflow.wsgi_app(metalog.Client(sys.argv[1]), functions)
make_server("127.0.0.1", int(sys.argv[2]), app).serve_forever()
"""
STARTER = "import sys, metalog; metalog.workflow.start(metalog.Client(sys.argv[1]), 'parent/1')"

root, port = scratch(), free_port()
sh(f"git archive -o {root}/sdk.tar 2cda94a clients/python/src && tar -xf {root}/sdk.tar -C {root}")
c = Local(root + "/c", "--function", f"=http://127.0.0.1:{port}/")
endpoint = c.node("engine0")["address"]
client = metalog.Client(endpoint)


def serve(sdk):
    return spawn(sys.executable, "-c", HANDLER, endpoint, port, env=os.environ | {"PYTHONPATH": sdk})


def state(name):
    return getattr(workflow.show(client, name), "state", None)


old = serve(old_sdk := root + "/clients/python/src")
must_run(sys.executable, "-c", STARTER, endpoint, env=os.environ | {"PYTHONPATH": old_sdk})
given(until(lambda: state("parent/1") == state("child/1") == "waiting"), "they didn't come to wait")
if not CONTROL:
    c.must("erase", "child/1")
time.sleep(5)
old.kill()
old.wait()
serve(PYTHON_SDK)
if CONTROL:
    c.must("erase", "child/1")
ended = until(lambda: state("parent/1") == "completed", 70, 0.5)
seen = state("parent/1")
c.run("workflows", "retry", "parent/1")
until(lambda: state("parent/1") == "completed", 5)
verdict(ended, f"the parent is {seen}; after `workflows retry` it is {state('parent/1')}")
