"""Replicas of 0.4.0 and of this release give the same answer until the upgrade is finalized. Here one storage
node is upgraded, and the same backward scan with `batches` is answered by it and by an old one.
--control: the scan goes forward.
"""

from kit.case import CONTROL, verdict
from metalog import Entry
from releases_kit import NEW, OLD, Releases

c = Releases(OLD)
upgraded, old, _ = c.named("storage")
c.install(NEW, upgraded)
c.client().append_batch("case", [Entry(b"", name) for name in "abc"])
seen = []
for name in old, upgraded:
    c.make_primary(name)
    c.install(OLD, "engine0")  # It forgets what it has read.
    page = c.client().read(backward=not CONTROL, batches=True)
    seen.append([(it.seq, it.batch_continues) for it in page.records])
verdict(seen[0] == seen[1], f"the old node gives {seen[0]}, and the new one {seen[1]}")
