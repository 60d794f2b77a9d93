"""docs/configuration.md: an engine that can't connect to a function leaves its workflows to the others.
engine0 can't connect to the function `a` (its file has a closed port), and engine1 can. Four retired
functions are down for all, and each has one workflow left. The workflows of `a` must end all the same.
--control: the retired functions have no workflows.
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
    await context.step("charge", lambda key: bank("charge", key, context.id))
"""
w = World(engines=2)
w.flags += ["--function", "a/=" + (url := _serve(w._balance))]
for n in range(4):
    w.flags += ["--function", f"retired{n}/=http://127.0.0.1:{free_port()}/"]
with w:
    engine = w.nodes("engine")[0]
    os.kill(engine["pid"], signal.SIGTERM)
    time.sleep(2)
    text, file = Path(w.dir, "cluster.toml").read_text(), Path(w.dir, "own.toml")
    file.write_text(text.replace(url, f"http://127.0.0.1:{free_port()}/"))
    process = spawn(BIN, "node", "--config", file, "--name", engine["name"], stderr=subprocess.DEVNULL)
    time.sleep(2)
    given(process.poll() is None, "the engine didn't start")
    w.serve("py", SOURCE, prefix="a")
    for n in range(0 if CONTROL else 4):
        w.start(f"retired{n}/ship/1")
    time.sleep(5)
    ids, began = [f"a/ship/{n}" for n in range(20)], time.monotonic()
    for id in ids:
        w.start(id)
    until(lambda: all(map(w.has_ended, ids)), 70, 1)
    left = [id for id in ids if not w.has_ended(id)]
    took = time.monotonic() - began
    verdict(took < 25, f"{len(left)} of 20 workflows are unfinished after {took:.0f} s")
