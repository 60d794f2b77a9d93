"""A hold that a trim has passed is released. The tag is held again, an append releases it and is trimmed, and
the shard copies forward for the first trim. The first hold's ID must be refused within the window, also after
a restart and a rebuild, and be accepted once the tag is forgotten. In the control that append doesn't
release.
"""

import time

from kit.case import CONTROL, verdict
from kit.ids import judge_window, one_shard

c, log = one_shard()


def trim():
    log.trim(log.append("other", "").seq + 1)


log.append("order", "first", id="open", hold=True)
trim()
first_trim_at = time.monotonic()
log.release("order")
trim()
log.append("order", "anew", hold=True)
log.append("order", "note", release=not CONTROL)
trim()
time.sleep(max(0, first_trim_at + 18 - time.monotonic()))  # One pass comes in this time, and not two.
verdict(*judge_window(c, log, "order", "open"))
