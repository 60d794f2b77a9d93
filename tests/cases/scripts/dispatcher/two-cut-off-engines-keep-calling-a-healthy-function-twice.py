"""docs/protocol/dispatcher.md: a workflow isn't called while a call for it is open, but for a takeover. There
are two engines, and each can't connect to one function that the other can reach (here its file has a closed
port). Both reach a third function, whose step takes 2 s. No node fails. Once the engines have had 15 s to
settle, each workflow of that function must get one call. --control: only one engine has such a fault.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from kit.case import BIN, CONTROL, free_port, given, spawn, until, verdict
from kit.workflows import World, _serve

SOURCE = """
async def ship(context, _):
    await context.step("charge", lambda key: time.sleep(2) or bank("charge", key, context.id))
"""
w = World(engines=2)
urls = {"engine0": _serve(w._balance), "engine1": _serve(w._balance)}
w.flags += ["--function", "a/=" + urls["engine0"], "--function", "b/=" + urls["engine1"]]
with w:
    for engine in w.nodes("engine")[: 1 if CONTROL else 2]:
        os.kill(engine["pid"], signal.SIGTERM)
        time.sleep(2)
        name, text = engine["name"], Path(w.dir, "cluster.toml").read_text()
        file = Path(w.dir, f"{name}.toml")
        file.write_text(text.replace(urls[name], f"http://127.0.0.1:{free_port()}/"))
        process = spawn(BIN, "node", "--config", file, "--name", name, stderr=subprocess.DEVNULL)
        time.sleep(2)
        given(process.poll() is None, f"{name} didn't start")
    for prefix in "abc":
        w.serve("py", SOURCE, prefix=prefix)
    for second in range(40):
        for prefix in "abc":
            w.start(f"{prefix}/ship/{second}")
        time.sleep(1)
    ids = [f"c/ship/{second}" for second in range(15, 40)]
    given(until(lambda: all(map(w.has_ended, ids)), 30), "the healthy function's workflows didn't end")
    time.sleep(2)
    calls = [w.bank.calls["charge", id] for id in ids]
    verdict(max(calls) == 1, f"the healthy function's steps were called so often: {calls}")
