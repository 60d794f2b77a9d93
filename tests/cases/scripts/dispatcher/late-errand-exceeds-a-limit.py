"""Of three engines, one can't connect to the function (here its file has a closed port), so the others make
its calls. One of those stalls as slow bookings get places under a limit of 12. The first engine is killed,
the third takes over, and the stalled one wakes. Right: the carrier has at most 12 calls at once, and no
booking two. --control: every engine reaches the function.
"""

import signal
import subprocess
import threading
import time
from pathlib import Path

from kit.case import BIN, CONTROL, free_port, given, send_signal, spawn, until, verdict
from kit.handlers import Handler
from kit.local import Engine, small_cluster
from metalog import Client, workflow

handler, calls, bookings = Handler(), [], []


def book(key):
    bookings.append(key)
    threading.Event().wait()


with small_cluster(engines=3, function=f"ship/={handler.url}", set=["dispatcher.timeout=5m"]) as c:
    engines, processes = c.nodes("engine"), []
    c.kill(*engines)
    for engine in engines:
        text, file = Path(c.dir, "cluster.toml").read_text(), Path(c.dir, engine["name"] + ".toml")
        is_cut = engine is engines[0] and not CONTROL
        file.write_text(text.replace(handler.url, f"http://127.0.0.1:{free_port()}/") if is_cut else text)
        words = ["node", "--config", file, "--name", engine["name"]]
        processes.append(spawn(BIN, *words, stderr=subprocess.DEVNULL))
    given(until(lambda: all(Engine(it["http"]).get("/healthz")[0] == 200 for it in engines)), "no engines")
    client = Client([engines[2]["address"]])
    handler.serve(
        client,
        {
            "ship/plain/": lambda context, _: context.step("pack", calls.append),
            "ship/dhl/": lambda context, _: context.step("book", book, limit="dhl"),
        },
    )
    workflow.set_limit(client, "ship/", "dhl", concurrency=1)
    time.sleep(4)
    for number in range(90):
        workflow.start(client, f"ship/dhl/{number}")
    for number in range(20):
        workflow.start(client, f"ship/plain/{number}")
    given(until(lambda: len(set(calls)) == 20, 40), "the first workflows didn't run")
    time.sleep(6)
    send_signal(signal.SIGSTOP, processes[1])
    workflow.set_limit(client, "ship/", "dhl", concurrency=12)
    time.sleep(5)
    processes[0].kill()
    given(until(lambda: len(bookings) >= 12, 30), f"{len(bookings)} bookings began")
    send_signal(signal.SIGCONT, processes[1])
    until(lambda: len(bookings) > 12, 10)
    time.sleep(1)
    verdict(
        len(bookings) <= 12,
        f"the carrier had {len(bookings)} calls at once, of {len(set(bookings))} bookings",
    )
