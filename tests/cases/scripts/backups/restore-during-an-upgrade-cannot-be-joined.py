"""Every host that has the same backup and the same file can join a restore, or is told what else it needs.
Here an upgrade from 0.4.0 is half done, so one host begins a restore with one release, and another joins
with the other. --control: both have 0.4.0.
"""

import re

from kit.case import CONTROL, must_run, run, verdict
from kit.releases import NEW, OLD, Releases

c = Releases(OLD)
c.client().append("case", "")
must_run(OLD, "backup", c.dir + "/backup", "--config", c.file)
c.stop()
restore = "restore", c.dir + "/backup", "--config", c.file, "--name"
refusals = []
for first, second in [(OLD, OLD)] if CONTROL else [(NEW, OLD), (OLD, NEW)]:
    restore_id = re.search(r"--join (\w+)", must_run(first, *restore, "sequencer0,storage0"))[1]
    status, said = run(second, *restore, "sequencer1,storage1", "--join", restore_id)
    # Only this release can be taught to name the cause.
    if status != 0 and second == NEW and "release" not in said:
        refusals.append(said)
    print(status, said.splitlines()[0])
verdict(not refusals, refusals or "the second host joined, or was told to use the same release")
