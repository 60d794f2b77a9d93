"""docs/backups.md: "A daily sweep then takes the bytes out." The backup goes to a folder. A storage node is
killed while it writes an object there, and starts again. A tag of that object is erased, and the sweep ends.
Then a day passes, for which the case sets the files' times back. Right: after further sweep intervals, no
file in the folder has the erased data. --control: the nodes are killed after the object is written.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from kit.case import BIN, CONTROL, given, scratch, spawn, until, verdict
from kit.s3_store import Site, files_with
from kit.strace import tampering

folder, secret = scratch() + "/backup", b"1 Park Row"
site = Site(folder, "backup.sweep=1s")
site.catch_up()
stores = ("storage0", "storage1", "storage2")
# A slow file server: each link takes 0.7 s.
for name in stores:
    os.kill(site.pid(name), signal.SIGTERM)
    given(until(lambda name=name: not site.node(name)["up"]), f"{name} didn't stop")
    time.sleep(1)
    command = (BIN, "node", "--config", site.file, "--name", name)
    spawn(*tampering("link,linkat", "delay_enter=700000"), *command, stderr=subprocess.DEVNULL)
    given(until(lambda: site.run("status", "--check")[0] == 0, 30), f"{name} didn't come back")
pids = [site.pid(name) for name in stores]
site.must("append", "ann", secret.decode())
if CONTROL:
    site.catch_up()
else:
    given(until(lambda: files_with(folder, secret), gap=0.02), "no object was begun")
for pid in pids:
    os.kill(pid, signal.SIGKILL)
time.sleep(2)
site.must("up")
site.catch_up()
site.must("erase", "ann", "--wait")
time.sleep(3)
given(until(lambda: site.backup()["unswept_erasures"] == 0, 30), "the sweep didn't end")
yesterday = time.time() - 86_400
for path in Path(folder).rglob("*"):
    os.utime(path, (yesterday, yesterday))
for number in range(10):
    site.must("append", "bob", number)
    time.sleep(1)
left = files_with(folder, secret)
verdict(not left, f"the status has {site.backup()}, and the files with the erased data are {left}")
