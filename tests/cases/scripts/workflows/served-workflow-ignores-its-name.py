"""A workflow is started with the name `refund`, under a prefix whose served function is `ship`. Right: no
step of `ship` runs, or the start is refused. With --control the same history is given to
`workflow.run(name="ship")`, which refuses it.
"""

import os
import subprocess
import sys
import time

from kit.case import CONTROL, PYTHON_SDK, given, verdict
from kit.local import run_metalog, small_cluster

PROGRAM = """
import sys, metalog
from metalog import workflow
from wsgiref.simple_server import make_server
def ship(context, order):
    return context.step("charge", lambda key: "charged")
if sys.argv[1] == "serve":
    server = make_server("127.0.0.1", 0, workflow.wsgi_app(metalog.Client(), {"job/": ship}))
    print(server.server_port, flush=True)
    server.serve_forever()
workflow.run(metalog.Client(), "job/1", ship, name="ship")
"""
with small_cluster() as c:
    env = {**os.environ, "METALOG_ENDPOINT": c.nodes("engine")[0]["address"], "PYTHONPATH": PYTHON_SDK}
    server = subprocess.Popen(
        [sys.executable, "-B", "-c", PROGRAM, "serve"],
        env=env,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        port = server.stdout.readline().strip()
        given(port, "the function didn't start")
        if not CONTROL:
            c.run("up", "--function", f"job/=http://127.0.0.1:{port}/")
        if run_metalog("workflows", "start", "job/1", "--name", "refund", "--dir", c.dir).returncode != 0:
            verdict(True, "the start was refused")
        if CONTROL:
            subprocess.run([sys.executable, "-B", "-c", PROGRAM, "run"], env=env, capture_output=True)
        time.sleep(5)
        ids = [line.split("\t")[2] for line in c.run("read", "job/1").splitlines()]
    finally:
        server.kill()
    verdict("step/charge" not in ids, f"the workflow that was started as `refund` has the records {ids}")
