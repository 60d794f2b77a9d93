"""Each of two engines can't connect to one function that the other can reach (here its file has a closed
port). Right: all workflows of both functions run. --control: both engines reach both.
"""

import subprocess
import time
from pathlib import Path

from kit.case import BIN, CONTROL, free_port, given, spawn, until, verdict
from kit.handlers import Handler
from kit.local import Engine, client_of, small_cluster
from metalog import workflow

handlers = {"a/": Handler(), "b/": Handler()}
with small_cluster(engines=2, function=[f"{prefix}={it.url}" for prefix, it in handlers.items()]) as c:
    client, engines = client_of(c), c.nodes("engine")
    c.kill(*engines)
    for engine, (prefix, handler) in zip(engines, handlers.items(), strict=True):
        handler.serve(client, {prefix: lambda context, _: context.step("charge", str)})
        text, file = Path(c.dir, "cluster.toml").read_text(), Path(c.dir, engine["name"] + ".toml")
        file.write_text(text if CONTROL else text.replace(handler.url, f"http://127.0.0.1:{free_port()}/"))
        spawn(BIN, "node", "--config", file, "--name", engine["name"], stderr=subprocess.DEVNULL)
    given(until(lambda: all(Engine(it["http"]).get("/healthz")[0] == 200 for it in engines)), "no engines")
    time.sleep(4)
    ids = [f"{prefix}{number}" for prefix in handlers for number in range(10)]
    for id in ids:
        workflow.start(client, id)

    def unfinished():
        return sum(workflow.show(client, id).state != "completed" for id in ids)

    verdict(until(lambda: not unfinished(), 15, 1), f"{unfinished()} of {len(ids)} workflows haven't run")
