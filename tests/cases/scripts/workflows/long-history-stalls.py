"""A workflow makes 400 steps in a row that each return 1 MB, as one that keeps a growing conversation does,
with a sleep after each hundred. The function's timeout is 2 s in place of 60, so that the replay soon takes
half of it and then all. It must still end, within 120 s.
--control: the timeout is 60 s."""

import subprocess
import sys
import time
from pathlib import Path

import metalog
from kit.case import CONTROL, free_port, given, scratch, spawn, until, verdict
from kit.hosts import Local
from kit.old_functions import listens
from metalog import workflow

FUNCTION = """
import sys, metalog
from socketserver import ThreadingMixIn
from wsgiref.simple_server import WSGIServer, make_server
from metalog import workflow
TURN = [{"role": "user", "text": f"line {n}"} for n in range(28000)]
def chat(context, count):
    print("run", flush=True)
    for n in range(count):
        context.step(f"turn {n}", lambda key: TURN)
        if n % 100 == 99: context.sleep(f"nap {n}", 0.1)
class Server(ThreadingMixIn, WSGIServer): pass
app = workflow.wsgi_app(metalog.Client(sys.argv[2:]), {"": chat})
make_server("127.0.0.1", int(sys.argv[1]), app, Server).serve_forever()
"""

home, port = scratch(), free_port()
flags = ["--shards", 4, "--storage", 1, "--set", "storage.segment=8MiB"]
flags += ["--function", f"=http://127.0.0.1:{port}/", *["--set", "dispatcher.timeout=2s"] * (not CONTROL)]
cluster = Local(home + "/c", *flags)
endpoints = [it["address"] for it in cluster.status()["nodes"] if it["role"] == "engine"]
client, runs = metalog.Client(endpoints), Path(home, "runs")
with runs.open("w") as out:
    process = spawn(sys.executable, "-c", FUNCTION, port, *endpoints, stdout=out, stderr=subprocess.DEVNULL)
given(until(lambda: listens(port), 10), "the function didn't start")


def memory_mib():
    return int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


began = time.monotonic()
workflow.start(client, "chat/1", 400)
until(lambda: client.by_id("chat/1", "result") or memory_mib() > 8000, 120, 0.5)
took, ids = time.monotonic() - began, [it.id for it in client.records("chat/1")]
verdict(
    "result" in ids,
    f"{sum(it.startswith('step/') for it in ids)} of 400 steps after {took:.0f} s, "
    f"{len(runs.read_text().split())} runs and {sum('failure' in it for it in ids)} recorded failures; "
    f"the function took {memory_mib()} MiB",
)
