"""No fault happens. (1) The page's own commands are run a second time on the trial cluster. (2) A tag was
erased before the recording. (3) The cluster has a retention. Right: `check --partial` finds no breach, or
`record` refuses such a cluster. With --control there is no earlier trim, no erasure and no retention.
"""

import os

from kit.case import CONTROL, given, verdict
from kit.local import run_metalog, small_cluster


def breach(c, seconds=2):
    file = os.path.join(c.dir, "a.history")
    if run_metalog("record", file, "--dir", c.dir, "--seconds", seconds).returncode != 0:
        return None
    checked = run_metalog("check", file, "--partial")
    given(checked.returncode == 0 or "Breach" in checked.stdout, checked.stderr)
    return next(
        (line.split("): ")[-1] for line in checked.stdout.splitlines() if line.startswith("Breach of")), None
    )


found = {}
with small_cluster() as c:
    c.run(
        "record", os.path.join(c.dir, "first.history"), "--seconds", 3, *([] if CONTROL else ["--keep", 200])
    )
    found["second run"] = breach(c)
with small_cluster() as c:
    c.run("append", "person/7", "address")
    if not CONTROL:
        c.run("erase", "person/7")
    found["earlier erasure"] = breach(c)
with small_cluster(set=[] if CONTROL else ["retention.age=2s"]) as c:
    found["retention"] = breach(c, 6)
found = {name: line for name, line in found.items() if line}
verdict(not found, f"false breaches: {found}" if found else "no breach was reported")
