"""One storage node's clock is an hour behind. It isn't the one that writes a point each second. An operator
trims the log by mistake. Forty seconds later, `restore --at` names a moment before the trim. Right: the
restored log has the records, or the command refuses. --control: the node's clock is right.
"""

import os
import shutil
import signal
import subprocess
import time

from kit.case import BIN, CONTROL, given, must_run, needs, scratch, spawn, until, verdict
from kit.hosts import Local
from kit.standby import SMALL, await_backup, backed_up_site, client_of
from metalog import MetalogError

BEHIND = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec -= 3600;
  return result;
}
"""
root = scratch()
place, library = root + "/backup", root + "/behind.so"
must_run(
    needs(shutil.which("cc"), "cc"), "-shared", "-fPIC", "-o", library, "-xc", "-", input=BEHIND.encode()
)
site = backed_up_site(root + "/site", place, shards=3)
os.kill(site.node("storage2")["pid"], signal.SIGTERM)
given(until(lambda: not site.node("storage2")["up"]), "storage2 didn't stop")
time.sleep(1)
clock = {} if CONTROL else {"LD_PRELOAD": library}
spawn(
    BIN,
    "node",
    "--config",
    site.file,
    "--name",
    "storage2",
    env=os.environ | clock,
    stderr=subprocess.DEVNULL,
)
given(until(lambda: site.node("storage2").get("primaries"), 60), "storage2 got no shard back")

with client_of(site) as log:
    for number in range(600):
        last = log.append(f"order/{number}", os.urandom(50_000)).seq
    await_backup(place, last)
    time.sleep(2)
    before_the_trim = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(2)
    log.trim(last + 1)
time.sleep(40)  # The streams renew their bases.

copy = Local(root + "/copy", start=False)
status, said = copy.run("restore", place, "--at", before_the_trim, *SMALL)
if status != 0:
    verdict(True, "it refuses: " + said)
copy.must("up")
with client_of(copy) as log:
    try:
        seen = sum(1 for _ in log.records())
    except MetalogError as error:
        seen = error
verdict(
    seen == last, f"--at {before_the_trim}: {said.splitlines()[0]} A scan of its {last} records gives: {seen}"
)
