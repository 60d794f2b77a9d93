"""One object of a continuous backup is lost, with the default settings.

Right: within a minute either the backup can be restored again, or `status --check` fails.
With --control nothing is lost.
"""

import time
from pathlib import Path

from kit.case import BIN, CONTROL, given, option, run, scratch, until, verdict
from kit.hosts import Local, append

root = scratch()
place = root + "/place"
site = Local(
    root + "/site", "--engines=1", "--shards=1", "--set=storage.segment=1MiB", f"--set=backup.url={place}"
)


def go_on(name, seconds):
    for second in range(seconds):
        given(append(site.url(), f"{name}{second}-", 1), "an append failed")
        time.sleep(1)


def check():
    return run(BIN, "restore", place, "--check")


go_on("early", 12)
given(until(lambda: check()[0] == 0), "there is no backup")
objects = sorted(it for it in Path(place).rglob("*") if it.is_file() and b"early5-0" in it.read_bytes())
given(len(objects) == 1, f"the record is in {objects}")
if not CONTROL:
    objects[0].unlink()
    given(check()[0] != 0, "the object wasn't needed")
for round_ in range(option("--rounds", 12)):
    go_on(f"late{round_}-", 5)
    if site.run("status", "--check")[0] != 0 or check()[0] == 0:
        verdict(True, "the backup is sound, or `status` says that it isn't")
verdict(False, f"`status` says {site.must('status').splitlines()[0]}, and `restore` says {check()[1]}")
