"""A planned promotion is interrupted, and is run again 35 s later, as its own message advises.

Right: the second run hands over, since the standby has all of the log, which has stood still.
With --control it is run again at once.
"""

import subprocess
import time

from kit.case import BIN, CONTROL, given, scratch, spawn, until, verdict
from kit.hosts import Local
from kit.standby import await_backup

root = scratch()
place = root + "/place"
flags = ["--engines=1", "--cores=2", "--set=storage.segment=1MiB", f"--set=backup.url={place}"]
old = Local(root + "/old", *flags, "--shards=2")
old.must("append", "order/1", "paid")
await_backup(place, 1)
new = Local(root + "/new", start=False)
spawn(BIN, "standby", place, "--dir", new.dir, *flags, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
given(until(lambda: new.run("promote", place, "--check")[0] == 0, 40, 0.3), "the standby didn't catch up")

first = spawn(BIN, "promote", place, "--dir", new.dir, stdout=subprocess.PIPE, text=True)
given(any("run it again" in line for line in first.stdout), "the old site wasn't asked to stop")
first.kill()
given(until(lambda: old.run("tail", "--timeout", 1)[0] != 0), "the old site didn't stop")
time.sleep(0 if CONTROL else 35)
status, said = new.run("promote", place)
is_stopped = old.run("append", "order/2", "paid", "--timeout", 3)[0] != 0
verdict(status == 0, f"the second run said: {said}. The old site is {'stopped' if is_stopped else 'serving'}")
