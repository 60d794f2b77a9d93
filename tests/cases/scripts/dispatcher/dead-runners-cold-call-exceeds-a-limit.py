"""The only shard's dispatcher can't connect to the function (here its file has a closed port), so two other
engines make its calls. Slow bookings get places under a limit of 12, and their calls meet a cold start. One
of those engines is killed meanwhile. Right: the carrier has at most 12 calls at once, since "the limited
calls of an engine that stops or dies go on counting". --control: it is killed once the bookings have begun.
--cut 2: another engine is the one that is cut off, and the dispatcher itself is killed.
"""

import subprocess
import threading
import time
from pathlib import Path

from kit.case import BIN, CONTROL, free_port, given, option, spawn, until, verdict
from kit.handlers import Handler
from kit.local import Engine, small_cluster
from metalog import Client, workflow

CUT = option("--cut", 0)
handler, calls, runs, bookings, warm = Handler(), [], [], [], threading.Event()


def book(key):
    bookings.append(key)
    threading.Event().wait()


def ship(context, _):
    runs.append(context.id)
    if runs.count(context.id) > 1:  # The first run only asks for a place.
        warm.wait()
    context.step("book", book, limit="dhl")


with small_cluster(engines=3, shards=1, function=f"ship/={handler.url}", set=["dispatcher.timeout=5m"]) as c:
    engines, processes = c.nodes("engine"), []
    engines = engines[CUT:] + engines[:CUT]
    c.kill(*engines)
    for engine in engines:
        text, file = Path(c.dir, "cluster.toml").read_text(), Path(c.dir, engine["name"] + ".toml")
        is_cut = engine is engines[0]
        file.write_text(text.replace(handler.url, f"http://127.0.0.1:{free_port()}/") if is_cut else text)
        words = ["node", "--config", file, "--name", engine["name"]]
        processes.append(spawn(BIN, *words, stderr=subprocess.DEVNULL))
    given(until(lambda: all(Engine(it["http"]).get("/healthz")[0] == 200 for it in engines)), "no engines")
    client = Client([engines[2]["address"]])
    handler.serve(
        client, {"ship/plain/": lambda context, _: context.step("pack", calls.append), "ship/dhl/": ship}
    )
    workflow.set_limit(client, "ship/", "dhl", concurrency=12)
    time.sleep(4)
    for number in range(20):
        workflow.start(client, f"ship/plain/{number}")
    given(until(lambda: len(set(calls)) == 20, 40), "the first workflows didn't run")
    for number in range(40):
        workflow.start(client, f"ship/dhl/{number}")
    given(until(lambda: len(runs) == 52, 30), f"{len(runs)} runs began")
    if CONTROL:
        warm.set()
        given(until(lambda: len(bookings) == 12), f"{len(bookings)} bookings began")
    processes[1].kill()
    until(lambda: len(runs) > 52, 15)
    time.sleep(1)
    warm.set()
    until(lambda: len(bookings) > 12, 5)
    time.sleep(1)
    verdict(
        len(bookings) <= 12,
        f"the carrier had {len(bookings)} calls at once, of {len(set(bookings))} bookings",
    )
