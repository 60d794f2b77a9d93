"""docs/managing-workflows.md: a schedule starts a workflow at each time. Its zone is Asia/Calcutta, as
browsers in India report it. An update of the system moves such older names out of the package tzdata, as
Debian 13 has, and the cluster goes on running. Right: the schedule goes on, or `status --check` fails and
says why. --control: the zone is Asia/Kolkata, which stays.
"""

import os

from kit.case import CONTROL, given, scratch, sh, until, verdict
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def report(context, _):
    return "sent"
"""
zones = scratch()  # The case has mounts of its own.
sh(f"cp -rL /usr/share/zoneinfo/Asia/. {zones} && mount --bind {zones} /usr/share/zoneinfo/Asia")

with World() as w:
    w.serve("py", PYTHON)
    zone = "Asia/Kolkata" if CONTROL else "Asia/Calcutta"
    workflow.schedule(w.client, "py/report/", "* * * * * *", time_zone=zone)
    given(until(lambda: len(w.calls) >= 3), "the schedule didn't start")
    os.remove(f"{zones}/Calcutta")
    before = len(w.calls)

    def is_reported():
        check = w.cli("status", "--check")
        return check.returncode != 0 and all(it in check.stderr for it in ('"py/report/"', "time zone"))

    is_right = until(lambda: len(w.calls) >= before + 10 or is_reported(), 120)
    verdict(is_right, f"{len(w.calls) - before} more were started; {w.cli('status', '--check').stderr}")
