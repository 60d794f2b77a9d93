"""Limited steps behind a gateway that gives calls up, holds them back and repeats them, in two processes that
get killed and paused (D3, D16, D23). The workflows are cancelled, ended by force and erased meanwhile.
"""

import contextlib
import http.client
import json
import os
import random
import signal
import socketserver
import subprocess
import sys
import threading
import time
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server

from model import group

now = time.monotonic
HOST, PORT, TIMEOUT, PER_KEY = "198.18.1.1", 8010, 8, 2


def writer(path):
    out = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    return lambda **event: os.write(out, json.dumps(event).encode() + b"\n")


def serve(folder, port, token, *engines):
    sys.path.insert(0, os.path.abspath("clients/python/src"))
    import metalog
    from metalog import workflow

    write = writer(f"{folder}/gated{port}.history")
    sdk = metalog.Client(
        [f"tls://{ip}:7400" for ip in engines], token=token, ca_file=folder + "/ca.pem", timeout=3
    )

    def ship(context, plan):
        def book(limit, seconds, key):
            since = now()
            time.sleep(seconds)
            write(op="gate.step", flow=context.id, limit=limit, since=since, t1=now())
            random.random() < 0.05 and 1 / 0

        for n, steps in enumerate(plan):
            for at, (limit, seconds, _) in enumerate(steps):
                context.step(f"{n}.{at}", partial(book, limit, seconds), limit=limit, cancellable=True)

    class Server(socketserver.ThreadingMixIn, WSGIServer):
        daemon_threads, request_queue_size = True, 256

        def handle_error(*_):
            return None

    class Quiet(WSGIRequestHandler):
        def log_message(*_):
            return None

    make_server(HOST, int(port), workflow.wsgi_app(sdk, {"g/": ship}), Server, Quiet).serve_forever()


def run(c, seed, shared):
    from log_calls import Caller, metalog
    from metalog import workflow

    me, write = Caller(c, "gateway", seed, shared, c.engines, 3), writer(c.dir + "/gate.history")
    rng, places, processes, languages = me.rng, c.shape["places"], {}, c.shape["languages"]
    began = now()
    erases = rng.random() < 0.3  # After an engine's crash, an erasure shuts the limits for a timeout.
    mischief, is_flooded = (
        rng.choice([0.05, 0.2]) * (0.3 if places > 8 else 1),
        lambda: places < 8 or (now() - began) % 26 > 23,
    )

    def start(n):
        script = dict(python=[sys.executable, __file__], typescript=["node", __file__[:-16] + "gated.mjs"])
        words = [*script[rng.choice(languages)], c.dir, str(PORT + 1 + n), c.token, *c.engines[:: 1 - 2 * n]]
        with open(f"{c.dir}/gated{n}.log", "a") as log:
            processes[n] = subprocess.Popen(words, stdout=log, stderr=log)

    def forward(n, signature, body, arrived, delay=0):
        time.sleep(delay)
        try:
            conn = http.client.HTTPConnection(HOST, PORT + 1 + n, timeout=40)
            conn.request("POST", "/", body, {"Metalog-Signature": signature})
            reply = conn.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            return 502, b"no answer"
        finally:
            write(op="gate.call", flow=json.loads(body)["id"], since=arrived, call=json.loads(body), t1=now())

    class Gateway(BaseHTTPRequestHandler):
        def do_POST(self):
            body, n = self.rfile.read(int(self.headers["content-length"])), rng.randrange(2)
            call = partial(forward, signature=self.headers["Metalog-Signature"], body=body, arrived=now())
            how = (
                rng.random() < mischief
                and not shared.stop.value
                and rng.choice(["give up", "late", "twice", "refuse"])
            )
            how and write(op="weather", kind="gateway: " + how, nodes=[], span=0, t1=now())
            if how in ("give up", "twice"):
                threading.Thread(
                    target=partial(call, 1 - n, delay=rng.choice([0, 0, 0.3, 2, 5.5])), daemon=True
                ).start()
            if how in ("give up", "refuse"):
                time.sleep(rng.choice([0, 0.1, 0.5]))
                status, answer = rng.choice([429, 500, 502, 503, 504]), b"the gateway's own"
            else:
                status, answer = call(n, delay=rng.choice([0.5, 2, 4.5]) * (how == "late"))
            self.send_response(status)
            self.send_header("content-length", len(answer))
            self.end_headers()
            self.wfile.write(answer)

        def log_message(*_):
            return None

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

        def handle_error(*_):
            return None

    def disturb():
        while time.sleep(rng.choice([4, 12])) or not shared.stop.value:
            n, kind = rng.randrange(2), rng.choice(["kill limited function", "pause limited function"])
            write(op="weather", kind=kind, nodes=[n], span=0, t1=now())
            if kind.startswith("kill"):
                processes[n].kill(), processes[n].wait(), start(n)
            else:
                processes[n].send_signal(signal.SIGSTOP)
                time.sleep(rng.choice([0.3, 2]))
                processes[n].send_signal(signal.SIGCONT)

    def unfinished():
        with contextlib.suppress(metalog.MetalogError):
            return [row.id for row in workflow.list(me.sdk, "g/")]

    def draw_step():
        limit = "carrier" if places > 8 or rng.random() < 0.85 else f"customer/{rng.randrange(2)}"
        seconds = rng.choice(
            [0.2, 0.5, 1] if is_flooded() and limit == "carrier" else [0.01] * 12 + [0.05, 0.4, 4]
        )
        return [limit, seconds, languages == ["typescript"] and rng.random() < 0.1]  # Whether it is dropped.

    [start(n) for n in range(2)]
    threading.Thread(target=Server((HOST, PORT), Gateway).serve_forever, daemon=True).start()
    (disturber := threading.Thread(target=disturb)).start()
    begun = 0
    while not shared.stop.value:
        left = unfinished()
        with contextlib.suppress(metalog.MetalogError):
            for _ in range(0 if left is None else (2 * places if is_flooded() else places // 5) - len(left)):
                widths = [1, 1, 1, 3] if languages == ["typescript"] else [1]
                plan = [
                    [draw_step() for _ in range(rng.choice(widths))] for _ in range(rng.choice([1, 2, 4]))
                ]
                begun += 1
                workflow.start(me.sdk, f"g/{begun}", plan)
            if left and rng.random() < 0.05:
                id, how = rng.choice(left), rng.choice(["cancel", "force", "force"] + ["erase"] * erases)
                write(op="gate.ended", flow=id, how=how, t1=now())
                query = dict(id=id, upto=me.sdk.tail(), force=how == "force")
                me.sdk.erase(id) if how == "erase" else me.sdk.call(
                    metalog.request.api("POST", "/v1/workflows/cancel", query)
                )
        time.sleep(0.05)
    disturber.join()
    with contextlib.suppress(metalog.MetalogError):
        workflow.cancel_all(me.sdk, "g/")
    end = now() + 85
    while (left := unfinished()) != [] and now() < end:
        time.sleep(0.5)
    shown = [repr(workflow.show(me.sdk, id))[:900] for id in (left or [])[:2]]
    write(op="gate.left", left=left, shown=shown, seconds=now() - end + 85, t1=now())
    [process.kill() for process in processes.values()]


def prepare(caller):
    from metalog import workflow

    workflow.set_limit(caller.sdk, "g/", "carrier", concurrency=caller.c.shape["places"])
    workflow.set_limit(caller.sdk, "g/", "customer", concurrency=PER_KEY)
    workflow.register(caller.sdk, "g/", f"http://{HOST}:{PORT}/", call_timeout=TIMEOUT)


def check(c):
    """A step counts until it ends, or until the oldest call that may be its own has timed out."""
    calls = group(c.ops["gate.call"], lambda e: e["flow"])
    for limit, steps in group(c.ops["gate.step"], lambda e: e["limit"]).items():
        for e in steps:
            own = [x["since"] for x in calls[e["flow"]] if x["since"] < e["since"] < x["t1"]]
            e["until"] = min(e["t1"], min(own, default=-TIMEOUT) + TIMEOUT - 0.5)
        for e in steps:
            beside = [x for x in steps if x["since"] <= e["since"] < x["until"]]
            most = c.shape["places"] if limit == "carrier" else PER_KEY
            c.met["D16/D23 (gateway)"] += 1
            c.met["D16/D23 (at the limit)"] += len(beside) == most
            if len(beside) > most and e in beside:
                spans = [(x["flow"], round(x["since"], 3), round(x["t1"], 3)) for x in beside]
                c.breaches.append(
                    ("D16/D23", f"{len(beside)} calls at once under {limit}, at {e['since']}: {spans}")
                )
    for e in c.ops["gate.left"]:
        c.met["D1/D3 (gateway)"] += 1
        e["left"] != [] and c.breaches.append(
            ("D1/D3", f"cancelled workflows behind a gateway didn't end: {e}")
        )


if __name__ == "__main__":
    serve(*sys.argv[1:])
