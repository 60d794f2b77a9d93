"""docs/managing-workflows.md: a schedule starts a workflow at each time in its `time_zone`, which is "a name
in this machine's tzdata". A country moves its clocks, and the package tzdata is updated under a running
cluster. A schedule that is made afterwards must follow the new rules within 30 s, unless the manual says what
to do after such an update. --control: the zone wasn't used before the update.
"""

import shutil
import time
from pathlib import Path

from kit.case import CONTROL, scratch, sh, until, verdict
from kit.local import client_of, small_cluster
from metalog import workflow

if not CONTROL and any("tzdata" in it.read_text() for it in Path("docs").glob("*.md")):
    verdict(True, "the manual speaks of tzdata")
zones = scratch()  # The case has mounts of its own.
sh(f"cp -rL /usr/share/zoneinfo/Asia/. {zones} && mount --bind {zones} /usr/share/zoneinfo/Asia")
shutil.copy(f"{zones}/Dhaka", f"{zones}/Almaty")  # UTC+6, as before 2024.
with small_cluster(cores=2, engines=1) as cluster:
    client = client_of(cluster)

    def utc_hour(prefix):
        return time.gmtime(
            workflow.schedule(client, prefix, "0 9 * * *", time_zone="Asia/Almaty").next / 1000
        ).tm_hour

    if not CONTROL:
        utc_hour("old/")
    shutil.copy(f"{zones}/Tashkent", f"{zones}/Almaty")  # UTC+5.
    right = until(lambda: utc_hour(f"new/{time.time()}/") == 4, 30, 1)
    verdict(right, f"09:00 in Almaty is now 4:00 UTC, and a new schedule has {utc_hour('last/')}:00")
