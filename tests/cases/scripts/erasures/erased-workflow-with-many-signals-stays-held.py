"""An erased workflow's hold is released within seconds. A started account has made a checkpoint. The
engines are restarted without their function. Meanwhile the account gets 100 signals, a trim comes, and the
account is erased. Once the function is back, the tag must be released. --control: it gets 10 signals.
--busy: since its checkpoint, it has only failed. --slow: its run has been in one step since.
"""

import glob
import os
import re
import sys
from pathlib import Path

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

PYTHON = """
async def account(context, balance):
    if balance and SLOW:
        await context.step("audit", lambda key: bank("audit", key, context.id))
    if balance and BUSY:
        raise RuntimeError("the books are closed")
    return workflow.Checkpoint(balance + await context.wait_for("deposit"))
"""
with World() as w:
    is_busy, is_slow = "--busy" in sys.argv, "--slow" in sys.argv
    w.serve("py", PYTHON.replace("BUSY", str(is_busy)).replace("SLOW", str(is_slow)))
    w.bank.delay("audit", id := "py/account/ada@example.com")
    w.start(id, 0)
    w.signal(id, "deposit", 5)
    state = "retrying" if is_busy else "running" if is_slow else "waiting"
    given(until(lambda: (it := w.show(id)).state == state and it.input == 5), "there was no checkpoint")
    (path,) = glob.glob(os.path.join(w.dir, "*.toml"))
    config = Path(path).read_text()

    def restart_engines(text):
        with open(path, "w") as file:
            file.write(text)
        w.kill(*w.nodes("engine"))
        w.run("up")

    restart_engines(re.sub(r"\[\[function\]\]\n(\w+ *=.*\n)*", "", config))
    given(until(lambda: not list(w.client.held("$workflows/"))), "the dispatchers didn't retire")
    for _ in range(10 if CONTROL else 100):
        w.signal(id, "deposit", 1)
    w.trim()
    w.client.erase(id)
    restart_engines(config)
    w.start("py/account/other", 0)
    w.await_waiting("py/account/other")
    released = until(lambda: not list(w.client.held(id)), 30)
    w.trim(forget=True)
    listed = w.cli("workflows", "list", id).stdout.split()
    finish(
        [
            (
                "py",
                released,
                f"the erased account is {'released' if released else 'still held after 30 s'}, and "
                f"`workflows list` gives {listed}",
            )
        ]
    )
