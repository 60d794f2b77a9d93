"""A release with `before` that 0.4.0 has acknowledged stays in force after an upgrade, on every replica. Here
a tag's snapshot is appended with a hold, and the records before it are released. Other appends follow, so
that the index is saved. The cluster is upgraded and finalized, one disk is replaced, and a trim comes.
--control: the cluster has the new release from the start.
"""

import shutil
import time

from kit.callers import ids_of
from kit.case import CONTROL, given, verdict
from kit.lifetime import trim_all
from kit.releases import NEW, OLD, Releases

c = Releases(NEW if CONTROL else OLD, "--set", "storage.segment=1MiB")
log = c.client()
log.append("case", "", id="given up")
log.release("case", before=log.append("case", "", id="snapshot", hold=True).seq)
for _ in range(80):
    log.append("other", "x" * 500_000)
time.sleep(3)
c.upgrade()
given(c.cli("upgrade", "finalize")[0] == 0, "it wasn't finalized")
replaced = c.named("storage")[-1]
c.stop(replaced)
shutil.rmtree(f"{c.dir}/{replaced}")
c.start(replaced)
given(c.healthy(), "the node didn't refill")
trim_all(c.client())

seen = {}
for name in c.named("storage"):
    c.make_primary(name)
    c.install(NEW, "engine0")  # It forgets what it has read.
    seen[name] = ids_of(c.client(), "case")
verdict(all(it == "trimmed" for it in seen.values()), f"by its primary, the tag reads as {seen}")
