"""A cluster has a short retention, 100 MB of held records, and a steady load of 12 MB a second. The operator
adds `[backup]`, and restarts the nodes one at a time. Right: the first copy ends, so that after 70 s there is
a point to restore. At 6 MiB a second it takes 17 s. --control: only 10 MB are held.
"""

import os
import re
import time

from kit.case import CONTROL, given, in_time, scratch, sh, until, verdict
from kit.hosts import Local
from kit.standby import client_of, load, newest_backed_up, restart_in_turn

RATE, HELD_MB = 5000, 10 if CONTROL else 100
root = scratch()
place = root + "/backup"
settings = ["storage.segment=8MiB", "retention.age=4s", "retention.ids=2s"]
site = Local(root + "/site", "--shards=1", "--engines=1", "--cores=2", *(f"--set={it}" for it in settings))
with client_of(site) as log:
    for number in range(10 * HELD_MB):
        log.append(f"account/{number}", os.urandom(100_000), hold=True)
load(site, RATE, 2500, retention_s=4)


def has_trimmed_past_them():
    found = re.search(r"(\d+) KiB of held records", site.must("status"))
    return found and int(found[1]) > 3 * 900 * HELD_MB


given(until(has_trimmed_past_them, 60, 1), "no trim has passed the held records")
time.sleep(5)
with open(site.file, "a") as file:
    file.write(f'\n[backup]\nurl = "{place}"\n')
restart_in_turn(site)

began, first = time.monotonic(), site.status()["tail"]
has_point = until(lambda: newest_backed_up(place) >= 0, 70, 2)
in_time(
    has_point or site.status()["tail"] - first > 0.85 * RATE * (time.monotonic() - began),
    "the load fell short",
)
said = [line for line in site.must("status").splitlines() if line.startswith(("Healthy", "Backup"))]
verdict(
    has_point,
    f"after {time.monotonic() - began:.0f} s the backup has {'a' if has_point else 'no'} point, and takes "
    f"{sh(f'du -sm {place}').split()[0]} MiB. `status` says: {' '.join(said)}",
)
