"""The README's shipment waits for customs. A scanner appends a plain record to the shipment's tag, as
docs/concepts.md does, with the ID `checkpoint` or `refused/1`. Right: that append is refused, or the
workflow still ends after its signal. With --control the IDs are `scan` and `returned/1`.
"""

import json
import os
import subprocess
import sys
import time

from kit.case import CONTROL, PYTHON_SDK, given, verdict
from kit.local import run_metalog, small_cluster

PROGRAM = """
import metalog
from metalog import workflow
from wsgiref.simple_server import make_server
def ship(context, order):
    return [context.step("charge", lambda key: "charged"), context.wait_for("customs")]
server = make_server("127.0.0.1", 0, workflow.wsgi_app(metalog.Client(), {"shipment/": ship}))
print(server.server_port, flush=True)
server.serve_forever()
"""
IDS = ["scan", "returned/1"] if CONTROL else ["checkpoint", "refused/1"]


def state_within(c, id, wanted, seconds):
    end = time.monotonic() + seconds
    while (shown := json.loads(c.run("workflows", "show", id, "--json")))[
        "state"
    ] != wanted and time.monotonic() < end:
        time.sleep(0.3)
    return shown


with small_cluster() as c:
    env = {**os.environ, "METALOG_ENDPOINT": c.nodes("engine")[0]["address"], "PYTHONPATH": PYTHON_SDK}
    server = subprocess.Popen(
        [sys.executable, "-B", "-c", PROGRAM],
        env=env,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        c.run("up", "--function", f"shipment/=http://127.0.0.1:{server.stdout.readline().strip()}/")
        stuck = {}
        for number, id in enumerate(IDS):
            tag = f"shipment/{number}"
            c.run("workflows", "start", tag)
            given(
                state_within(c, tag, "waiting", 20)["state"] == "waiting",
                "the workflow didn't reach its wait",
            )
            run_metalog("append", tag, '{"depot": "Leeds"}', "--id", id, "--dir", c.dir)
            c.run("workflows", "signal", tag, "customs", '"cleared"')
            if (shown := state_within(c, tag, "ended", 60))["state"] != "ended":
                stuck[id] = (shown["state"], (shown["last_error"] or {}).get("error", "").split("\n")[0])
    finally:
        server.kill()
    verdict(not stuck, f"60 s after their signals: {stuck}" if stuck else "both workflows ended")
