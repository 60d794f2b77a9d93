"""When a run ends at a wait, Python unwinds the function and ignores what follows, and a waiting workflow
holds no process. A depot's workflow has two nested loops, each with a bare `except`. Once it waits, its
process must be idle, and must still run another workflow. --control: only the inner loop has a bare
`except`.
"""

import os
import time
from pathlib import Path

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def depot(context, _):
    count = 0
    while True:
        try:
            while True:
                try:
                    parcel = await context.wait_for("parcel", timeout=3600)
                    break
                except:  # None came in this hour.
                    pass
            count += 1
            await context.step(f"load {count}", lambda key: bank("load", key, context.id), attempts=3)
        OUTER:  # One bad parcel must not close the depot.
            pass
async def ship(context, _):
    return await context.step("charge", lambda key: bank("charge", key, context.id))
"""


def cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


with World() as w:
    findings = []
    for sdk in sdks("py", "aio"):
        process = w.serve(
            sdk, PYTHON.replace("OUTER", "except workflow.TerminalError" if CONTROL else "except")
        )
        w.start(depot := f"{sdk}/depot/1")
        w.await_waiting(depot, "parcel")
        time.sleep(2)
        before = cpu_seconds(process)
        time.sleep(3)
        used = cpu_seconds(process) - before
        w.start(id := f"{sdk}/ship/1")
        w.signal(depot, "parcel")
        other, loaded = until(lambda: w.has_ended(id), 6), until(lambda: w.bank.effects(depot), 3)
        findings.append(
            (
                sdk,
                used < 0.5 and other and loaded,
                f"while the depot waited, its process used {used:.1f} s of CPU in 3 s; "
                f"then the depot {'took' if loaded else 'did not take'} a parcel, and another workflow is "
                f"{w.describe(id)}",
            )
        )
        process.kill()
    finish(findings)
