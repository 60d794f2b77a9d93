"""A cluster with retention.size=64MiB is backed up twice into one folder, and restored. Nothing is
appended afterwards. It must keep about 64 MiB of records, as it did before. The control restarts the
cluster in place of the restore. --appends backs up only once, and appends a little after the restore.
--large uses 256 MiB.
"""

import sys
import time

from kit.case import CONTROL, given, scratch, verdict
from kit.hosts import Local, append
from kit.local import Engine

root = scratch()
MIB, IDLE = 256 if "--large" in sys.argv else 64, "--appends" not in sys.argv
SIZE = MIB * 512  # So the retention is 2,048 records.
c = Local(root + "/c", "--engines", 1, "--set", f"retention.size={MIB}MiB")


def kept():
    status = c.status()
    return status["tail"] + 1 - status["trimmed_before"]


def write(prefix, count):
    given(len(append(c.url(), prefix, count, SIZE, 60)) == count, "appends failed")


write("first", 2400)
if IDLE:
    c.must("backup", root + "/backup")
    write("second", 500)
time.sleep(2)
c.must("backup", root + "/backup")
before = kept()
given(1750 < before < 2200, f"the retention keeps {before} records")
c.must("down")
if not CONTROL:
    c.must("restore", root + "/backup")
c.must("up")
tail, least = c.status()["tail"], before
for turn in range(12):
    write(f"after{turn}-", 0 if IDLE else 50)
    time.sleep(0.5)
    least = min(least, kept())
answer = Engine(c.url()).get(after=tail - before // 2, limit=1)
verdict(
    least > 0.85 * before and answer[0] == 200,
    f"the retention kept {before} records at the backup, and afterwards as few as {least} "
    f"({100 * least // before}%). "
    f"Reading from the middle of what the backup has gives {answer[0]} {answer[1].get('error', '')}",
)
