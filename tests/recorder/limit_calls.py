"""Slow steps that queue at a limit, in a process that no fault touches, and the rule for how many run at once
(D16). A large limit is mostly far from full, so that it lends its places, and is flooded now and then.
"""

import random
import socketserver
import threading
import time
from functools import partial
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server

from workflow_calls import HOST

now = time.monotonic
TIMEOUT, PORT = 60, 8002


def run(c, seed, shared):
    from log_calls import Caller, metalog
    from metalog import workflow

    me, lock, done, begun = Caller(c, "limits", seed, shared, c.engines, 3), threading.Lock(), set(), 0

    places, flood_at = c.shape["places"], now() + me.rng.uniform(5, 20)

    def ship(context, _):
        called = now()

        def book(key):
            since, end = (
                now(),
                now() + random.uniform(1, 7) * (1 if places < 8 else random.choice([0.02, 0.1, 1])),
            )
            while now() < end and not shared.stop.value:
                time.sleep(0.05)
            with lock:
                me.write(op="limit.call", flow=context.id, called=called, since=since, t1=now())

        for name in ("book", "confirm")[: 1 + (places >= 8)]:
            context.step(name, book, limit="carrier")
        done.add(context.id)

    def surely(action):
        for _ in range(40):
            try:
                return action()
            except metalog.MetalogError as e:
                if e.code == "trimmed":
                    return None
                time.sleep(0.2)

    class Server(socketserver.ThreadingMixIn, WSGIServer):
        daemon_threads, request_queue_size = True, 256

    class Quiet(WSGIRequestHandler):
        def log_message(*_):
            return None

    threading.Thread(
        target=make_server(HOST, PORT, workflow.wsgi_app(me.sdk, {"l/": ship}), Server, Quiet).serve_forever,
        daemon=True,
    ).start()
    while not shared.stop.value:
        is_flooded = places < 8 or (now() > flood_at and (now() - flood_at) % 25 < 2)
        if begun < len(done) + (3 * places if is_flooded else places // 4):
            surely(partial(workflow.start, me.sdk, f"l/{begun}"))
            begun += 1
        time.sleep(0.02)
    end = now() + 100  # The place of a call that was lost before its step began stays taken for the timeout.
    while (left := surely(lambda: [it.id for it in workflow.unfinished(me.sdk, "l/")])) != [] and now() < end:
        time.sleep(0.5)
    me.write(op="limit.left", left=left, seconds=now() - end + 100, t1=now())


def prepare(caller):
    from metalog import workflow

    workflow.set_limit(caller.sdk, "l/", "carrier", concurrency=caller.c.shape["places"])
    workflow.register(caller.sdk, "l/", f"http://{HOST}:{PORT}/", call_timeout=TIMEOUT)


def check(c):
    """A call counts until its timeout, and it may have taken half of that to arrive."""
    calls, places = c.ops["limit.call"], c.shape["places"]
    for e in calls:
        beside = [x for x in calls if x["since"] <= e["since"] < min(x["t1"], x["called"] + TIMEOUT / 2)]
        c.met["D16"] += 1
        len(beside) > places and c.breaches.append(
            ("D16", f"{len(beside)} calls at once under a limit of {places}, at {e['since']}: {beside}")
        )
    for e in c.ops["limit.left"]:
        c.met["D1/D16"] += 1
        e["left"] != [] and c.breaches.append(("D1/D16", f"workflows at a limit didn't end: {e}"))
