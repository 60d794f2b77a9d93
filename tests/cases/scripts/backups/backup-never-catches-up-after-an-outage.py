"""docs/backups.md: "If the bucket is down ... The backup then catches up." A shard takes 4,000 records of 2.5
kB a second, and the backup follows a second behind. Its folder can't be written for ten seconds. Right:
within a minute the backup is less than five seconds behind again. --control: the outage lasts two seconds.
With --first-copy there is no outage: `[backup]` is added once the load has run for twenty seconds.
"""

import os
import sys
import time

from kit.case import CONTROL, given, in_time, must_run, option, run, scratch, until, verdict
from kit.hosts import Local
from kit.standby import load, restart_in_turn

RATE, SHARDS = option("--rate", 4000), option("--shards", 1)
IS_FIRST_COPY = "--first-copy" in sys.argv
root = scratch()
place = root + "/backup"
os.mkdir(place)
must_run("mount", "--bind", place, place)
settings = ["retention.age=30s", "storage.segment=8MiB"]
settings += [] if IS_FIRST_COPY else [f"backup.url={place}", "backup.keep=10s"]
site = Local(
    root + "/site", f"--shards={SHARDS}", "--engines=1", "--cores=2", *(f"--set={it}" for it in settings)
)


def lag_s():
    return round(site.status()["backup"]["lag_ms"] / 1000)


load(site, RATE, option("--bytes", 2500), retention_s=30)
if IS_FIRST_COPY:
    time.sleep(20)
    with open(site.file, "a") as file:
        file.write(f'\n[backup]\nurl = "{place}"\nkeep = "10s"\n')
    restart_in_turn(site)
else:
    time.sleep(8)
    given(until(lambda: lag_s() < 3), "the backup doesn't keep up even before the outage")
    given(until(lambda: run("mount", "-o", "remount,bind,ro", place)[0] == 0), "the folder stays writable")
    time.sleep(2 if CONTROL else 10)
    must_run("mount", "-o", "remount,bind,rw", place)

began, first, lags = time.monotonic(), site.status()["tail"], []
while len(lags) < 2 or (lags[-1] >= 5 and time.monotonic() < began + 60):
    time.sleep(5)
    lags.append(lag_s())
status = site.status()
in_time(status["tail"] - first > 0.85 * RATE * (time.monotonic() - began), "the load fell short")
verdict(lags[-1] < 5, f"every five seconds, the lag was {lags} s: {status['backup']}")
