"""A forced promotion is given up, since the standby is down. The old site is restored in place, and goes on.
Later the standby is started again, with the manual's line: `standby`, and after its success the nodes.

Right: it follows the restored cluster, or refuses. The newest point still has that cluster's records.
With --control there was no promotion before the restore.
"""

import subprocess

from kit.case import BIN, CONTROL, given, run, scratch, spawn, until, verdict
from kit.hosts import Local, append

root = scratch()
place = root + "/place"
flags = ["--engines=1", "--cores=2", "--set=storage.segment=1MiB", f"--set=backup.url={place}"]
main = Local(root + "/main", *flags, "--shards=2")
spare = Local(root + "/spare", start=False)


def backed_up():
    status, said = run(BIN, "restore", place, "--check")
    return int(said.split("through record ")[1].split(",")[0]) if status == 0 else -1


def start_standby():
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    return spawn(BIN, "standby", place, "--dir", spare.dir, *flags, **quiet)


given(len(append(main.url(), "early", 10)) == 10 and until(lambda: backed_up() == 10, 30), "no backup")
standby = start_standby()
given(until(lambda: spare.run("promote", place, "--check")[0] == 0, 40, 0.3), "the standby didn't catch up")
standby.kill()
standby.wait()
main.must("down")
if not CONTROL:
    spare.must("promote", place, "--force")
main.must("restore", place, *([] if CONTROL else ["--take-over"]))
main.must("up")
given(len(append(main.url(), "late", 20)) == 20 and until(lambda: backed_up() == 30, 30), "no new backup")

standby = start_standby()
if not until(lambda: standby.poll() == 0, 15):
    verdict(backed_up() == 30, f"the standby isn't promoted, and the backup has {backed_up()} of 30 records")
spare.must("up")
until(lambda: backed_up() != 30, 20, 0.5)
until(lambda: main.run("status", "--check")[0] != 0, 20, 0.5)
numbers = [site.run("append", "both", "x")[1] for site in (main, spare)]
verdict(
    False,
    f"the standby ended with success. The two sites answer appends with {numbers}, the newest point has "
    f"{backed_up()} records, and the main site says: {main.must('status').splitlines()[0]}",
)
