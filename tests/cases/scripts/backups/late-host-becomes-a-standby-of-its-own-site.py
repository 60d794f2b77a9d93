"""docs/standby.md: "A host that was down joins when you run its `metalog standby` again." A standby has four
storage hosts. The fourth goes down before its first copy is whole, and the site is promoted without it. Then
it comes back, and runs `metalog standby && metalog host`. Right: the first command ends, with success or with
advice. --control: the host's first copy was whole when it went down.
"""

import shutil
import subprocess

from kit.case import BIN, CONTROL, given, run, scratch, spawn, until, verdict
from kit.hosts import nodes_of
from kit.standby import Standby, await_backup, backed_up_site, client_of

root = scratch()
place = root + "/backup"
old = backed_up_site(root + "/old", place, shards=4)
await_backup(place, client_of(old).append("orders", "first").seq)
new = Standby(root + "/new", place, "--storage=4")
new.kill()
if not CONTROL:
    shutil.rmtree(new.dir + "/storage3")
others = [it["name"] for it in nodes_of(new.file) if it["name"] != "storage3"]
on_others = ["--config", new.file, "--name", ",".join(it for it in others if it != "engine0")]
quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}

standby = spawn(BIN, "standby", place, *on_others, **quiet)
given(until(lambda: run(BIN, "promote", place, *on_others)[0] == 0, 40, 1), "the promotion failed")
given(standby.wait(30) == 0, "the standby failed")
for name in others:
    spawn(BIN, "node", "--config", new.file, "--name", name, **quiet)
await_backup(place, client_of(new, timeout=30).append("orders", "second").seq)

status, said = run(BIN, "standby", place, "--config", new.file, "--name", "storage3", timeout=30)
verdict(status is not None, f"after up to 30 s its exit status is {status}: {said}")
