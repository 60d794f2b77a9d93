"""Of three engines, one can't connect to the function (here its file has a closed port), so the others make
its calls. One of those is killed while no call is open. Then bookings are started, under a limit of one.
Right: they all run well before a call's timeout of five minutes, since the third engine works and the dead
one had begun none. --control: every engine reaches the function.
"""

import subprocess
import time
from pathlib import Path

from kit.case import BIN, CONTROL, free_port, given, spawn, until, verdict
from kit.handlers import Handler
from kit.local import Engine, small_cluster
from metalog import Client, workflow

handler, calls = Handler(), []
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
            "ship/dhl/": lambda context, _: context.step("book", calls.append, limit="dhl"),
        },
    )
    workflow.set_limit(client, "ship/", "dhl", concurrency=1)
    time.sleep(4)
    for number in range(20):
        workflow.start(client, f"ship/plain/{number}")
    given(until(lambda: len(set(calls)) == 20, 40), "the first workflows didn't run")
    processes[1].kill()
    for number in range(60):
        workflow.start(client, f"ship/dhl/{number}")
    until(lambda: len(set(calls)) == 80, 60)
    verdict(len(set(calls)) == 80, f"{len(set(calls)) - 20} of 60 bookings were made within a minute")
