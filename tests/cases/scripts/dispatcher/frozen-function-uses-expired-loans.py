"""A function's process is frozen for longer than its timeout, while calls with lent places wait in its
socket. It wakes just as more work comes. Right: no more steps run at once than the limit allows, though each
is shorter than the timeout. In the control no place has been lent.
"""

import os
import signal
import sys
import time
from pathlib import Path

import metalog
from kit.case import CONTROL, free_port, given, scratch, send_signal, spawn, until, verdict
from kit.hosts import Local
from metalog import workflow

PLACES, TIMEOUT = 16, 5
FUNCTION = """
import os, socketserver, sys, threading, time, metalog
from wsgiref.simple_server import *
from metalog import workflow
lock, running, true_time = threading.Lock(), 0, time.time
time.time = lambda: true_time() - 60 * os.path.exists(sys.argv[3])
def book(seconds):
    global running
    with lock:
        running += 1
        print(running, flush=True)
    time.sleep(seconds)
    with lock:
        running -= 1
def ship(context, seconds):
    context.step("book", lambda key: book(seconds), limit="dhl")
class Server(socketserver.ThreadingMixIn, WSGIServer):
    request_queue_size = 1024
app = workflow.wsgi_app(metalog.Client(sys.argv[2]), {"s/": ship})
make_server("127.0.0.1", int(sys.argv[1]), app, Server).serve_forever()
"""
cluster, lag = Local(scratch() + "/c", "--shards", 1, "--engines", 1), Path(scratch(), "lag")
address = cluster.node("engine0")["address"]
client, counts, port = metalog.Client(address), Path(scratch(), "counts"), free_port()
with open(counts, "w") as out, open(os.devnull, "w") as quiet:
    function = spawn(sys.executable, "-c", FUNCTION, port, address, lag, stdout=out, stderr=quiet)
workflow.set_limit(client, "s/", "dhl", concurrency=PLACES)
workflow.register(client, "s/", f"http://127.0.0.1:{port}/", call_timeout=TIMEOUT)
for n in range(0 if CONTROL else 20):
    workflow.start(client, f"s/light/{n}", 0.2)
    workflow.result(client, f"s/light/{n}", timeout=60) if n == 0 else time.sleep(0.1)
given(until(lambda: not list(workflow.unfinished(client, "s/")), 60), "the first workflows didn't end")
send_signal(signal.SIGSTOP, function)
for n in range(6):
    workflow.start(client, f"s/early/{n}", 4)
if "--crash" in sys.argv:
    time.sleep(1)
    # Nobody calls the early ones again, so their histories get no failure.
    workflow.register(client, "s/late/", f"http://127.0.0.1:{port}/", call_timeout=TIMEOUT)
    workflow.unregister(client, "s/")
    os.kill(engine := cluster.node("engine0")["pid"], signal.SIGKILL)
    given(until(lambda: not os.path.exists(f"/proc/{engine}/exe"), 60), "the engine didn't end")
    cluster.must("up")
    lag.touch()
    time.sleep(5)
time.sleep(TIMEOUT + 7)
send_signal(signal.SIGCONT, function)
for n in range(PLACES + 4):
    workflow.start(client, f"s/late/{n}", 4)
if "--crash" in sys.argv:
    time.sleep(2)
    workflow.register(client, "s/", f"http://127.0.0.1:{port}/", call_timeout=TIMEOUT)
given(until(lambda: not list(workflow.unfinished(client, "s/")), 90), "the workflows didn't end")
most = max(map(int, counts.read_text().split()))
verdict(most <= PLACES, f"{most} steps ran at once, under a limit of {PLACES}")
