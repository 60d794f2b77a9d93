"""An erased workflow's hold is released within seconds. A started account has made a checkpoint. The
engines are restarted without their function. Meanwhile a trim comes, and the account is erased. Once the
function is back, the tag, which names a person, must be released, so that a trim takes it. --control: there
is no trim before the erasure.
"""

import glob
import os
import re
from pathlib import Path

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

PYTHON = """
async def account(context, balance):
    return workflow.Checkpoint(balance + await context.wait_for("deposit"))
"""
with World() as w:
    w.serve("py", PYTHON)
    w.start(id := "py/account/ada@example.com", 0)
    w.signal(id, "deposit", 5)
    given(until(lambda: w.is_waiting(id) and w.show(id).input == 5), "there was no checkpoint")
    (path,) = glob.glob(os.path.join(w.dir, "*.toml"))
    config = Path(path).read_text()

    def restart_engines(text):
        with open(path, "w") as file:
            file.write(text)
        w.kill(*w.nodes("engine"))
        w.run("up")

    restart_engines(re.sub(r"\[\[function\]\]\n(\w+ *=.*\n)*", "", config))
    given(until(lambda: not list(w.client.held("$workflows/"))), "the dispatchers didn't retire")
    if not CONTROL:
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
