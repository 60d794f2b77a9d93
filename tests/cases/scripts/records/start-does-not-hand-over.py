"""`start` hands a self-run workflow to the cluster. This one has made a checkpoint, and a trim has taken
its first round, as docs/workflows.md, "Long lives", intends. Its process is gone. After `start`, by each of
four ways, the cluster must run it, or the call must fail. --control: no trim.
"""

import json
import os
import subprocess
import sys
import time

import metalog
from kit.case import CONTROL, PYTHON_SDK, TS_SDK, finish, given, until
from kit.local import Engine
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def account(context, round):
    if round == 0:
        return workflow.Checkpoint(1)
    return await context.wait_for("close")
"""
OWN_PROCESS = (
    "import sys, metalog\nfrom metalog import workflow\n"
    + PYTHON.replace("async ", "").replace("await ", "")
    + "workflow.run(metalog.Client(), sys.argv[1], account, 0)"
)
with World() as w:
    w.serve("py", PYTHON)
    env = os.environ | {"PYTHONPATH": PYTHON_SDK, "METALOG_ENDPOINT": w.addresses[0]}
    script = (
        f"import {{ Client, workflow }} from {json.dumps(TS_SDK)}; await workflow.start(new "
        f"Client(), process.argv[1]); process.exit(0)"
    )
    ways = {
        "python": lambda id: workflow.start(w.client, id) is False,
        "typescript": lambda id: (
            subprocess.run(["node", "--input-type=module", "-e", script, id], env=env).returncode == 0
        ),
        "cli": lambda id: w.cli("workflows", "start", id).returncode == 0,
        "http": lambda id: Engine(w.urls()[0]).call("POST", "/v1/workflows/start", id=id)[0] == 200,
    }
    for way in ways:
        id = f"py/account/{way}"
        w.processes.append(
            process := subprocess.Popen([sys.executable, "-B", "-c", OWN_PROCESS, id], env=env)
        )
        given(until(lambda id=id: "checkpoint" in w.ids(id)), "the workflow made no checkpoint")
        time.sleep(0.5)
        process.kill()
    if not CONTROL:
        w.trim()
    succeeded = {}
    for way, start in ways.items():
        try:
            succeeded[way] = start(f"py/account/{way}")
        except metalog.MetalogError:
            succeeded[way] = False
        given(w.signal(f"py/account/{way}", "close", "closed"), "the signal was refused")
    until(lambda: all(w.has_ended(f"py/account/{way}") for way in ways))
    finish(
        [
            (
                way,
                w.has_ended(id) or not succeeded[way],
                f"start {'succeeded' if succeeded[way] else 'failed'}, the function got {w.calls[id]} "
                f"calls, and the workflow is {w.describe(id)}",
            )
            for way in ways
            for id in [f"py/account/{way}"]
        ]
    )
