"""One storage node of three can't write to the backup's place. The others can, and have every shard.

Right: the backup gets the new records all the same, as it does when that node is dead.
With --control that node is dead instead.
"""

import os
import signal
import subprocess

from kit.case import BIN, CONTROL, given, run, scratch, spawn, until, verdict
from kit.hosts import Local, append

root = scratch()
place = root + "/place"
site = Local(
    root + "/site", "--engines=1", "--shards=6", "--set=storage.segment=1MiB", f"--set=backup.url={place}"
)


def backed_up():
    status, said = run(BIN, "restore", place, "--check")
    return int(said.split("through record ")[1].split(",")[0]) if status == 0 else -1


given(len(append(site.url(), "early", 30)) == 30, "the appends failed")
given(until(lambda: backed_up() == 30, 30), "there is no backup")
pid = site.node("storage1")["pid"]
if CONTROL:
    os.kill(pid, signal.SIGKILL)
else:
    os.kill(pid, signal.SIGTERM)
    given(until(lambda: not os.path.exists(f"/proc/{pid}/fd/0")), "storage1 didn't stop")
    line = f"mount --bind -o ro {place} {place} && exec {BIN} node --config {site.file} --name storage1"
    spawn("unshare", "--mount", "sh", "-c", line, stderr=subprocess.DEVNULL)
    given(until(lambda: site.node("storage1").get("primaries"), 60, 1), "storage1 leads no shard")
given(len(append(site.url(), "late", 30)) == 30, "the appends failed")
until(lambda: backed_up() == 60, 90, 1)
verdict(
    backed_up() == 60, f"the backup has {backed_up()} of 60 records. {site.must('status').splitlines()[0]}"
)
