"""docs/operations.md: take "one whole failure domain if `metalog status` lists it as safe to stop". One host
has the file's only running engine, and so makes all calls of functions. A function's machine has an engine of
its own, as in docs/deploying.md, which makes none. Right: that host isn't listed as safe to stop, or
workflows go on without it. The control has no such further engine.
"""

import re
import signal
import subprocess

import metalog
from kit.case import BIN, CONTROL, given, scratch, spawn, until, verdict
from kit.handlers import Handler
from kit.hosts import Hosts
from metalog import workflow

HOST = "127.0.0.5"


def completes(name):
    workflow.start(client, name)
    return until(lambda: workflow.show(client, name).state == "completed", 25, 0.3)


root, handler = scratch(), Handler()
lines = [f"127.0.0.{number} sequencer storage" for number in (2, 3, 4)] + [f"{HOST} engine"]
c = Hosts(
    root + "/c", lines, "--shards", 2, "--set", "storage.segment=1MiB", "--function", f"ship/={handler.url}"
)
c.start()
given(c.healthy(), "the cluster didn't become healthy")
endpoints = [c.nodes["engine0"]["address"]]
if not CONTROL:
    seed = ("--seed", c.nodes["sequencer0"]["address"], "--insecure", "--socket", root + "/own.sock")
    spawn(BIN, "node", *seed, stderr=subprocess.DEVNULL)
    given(
        until(lambda: sum(n["role"] == "engine" for n in c.status()["nodes"]) == 2), "the engine didn't join"
    )
    endpoints.insert(0, f"unix:{root}/own.sock")
client = metalog.Client(endpoints)
handler.serve(client, {"ship/": lambda context, _: "shipped"})
given(completes("ship/1"), "the first workflow didn't complete")
safe = re.search(r"safe to stop, one at a time: (.*)\.\n", c.cli("status")[1])[1]
if not {"all", HOST} & set(safe.split(", ")):
    verdict(True, f"the domains that are safe to stop are {safe}")
c.stop("engine0", number=signal.SIGTERM)
done = completes("ship/2")
verdict(
    done, f"safe to stop: {safe}. Without {HOST}, a new workflow is {workflow.show(client, 'ship/2').state}"
)
