"""Replicas of 0.4.0 and of this release agree until the upgrade is finalized: records that a held tag has
shown after a trim stay, whichever replica answers. Here one storage node is upgraded. A tag is released with
`before`, released wholly and held anew, and a trim comes. Then nodes are only restarted.
--control: there is no release with `before`.
"""

import time

from kit.callers import ids_of
from kit.case import CONTROL, verdict
from lifetime_kit import trim_all
from releases_kit import NEW, OLD, Releases

c = Releases(OLD)
upgraded, old, _ = c.named("storage")
c.install(NEW, upgraded)
c.make_primary(upgraded)
log = c.client()
log.append("case", "", id="a", hold=True)
last = log.append("case", "", id="b").seq
if not CONTROL:
    log.release("case", before=last + 1)
log.release("case")
log.append("case", "", id="second hold", hold=True)
trim_all(log)
time.sleep(2)

seen = []
for name in upgraded, old, upgraded:
    c.make_primary(name)
    c.install(OLD, "engine0")  # It forgets what it has read.
    seen.append(ids_of(c.client(), "case"))
verdict(seen[0] == seen[1] == seen[2], f"with the new, the old and the new node as primary, it reads {seen}")
