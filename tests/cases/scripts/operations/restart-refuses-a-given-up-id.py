"""A tag gives a record up and is then released. The replicas copy forward, and the next trim doesn't reach
the tag's last record. The ID must be refused within the window, also after a restart and a rebuild, and be
accepted once the tag is forgotten. The control doesn't wait for the copying.
"""

import time

from kit.case import CONTROL, verdict
from kit.ids import judge_window, one_shard

c, log = one_shard()
log.append("order", b"first", id="open", hold=True)
point = log.append("other", b"").seq
log.append("other", b"")
summary = log.append("order", b"summary").seq
log.trim(point)
log.release("order", before=summary)
log.release("order")
time.sleep(0 if CONTROL else 18)
log.trim(point + 1)
verdict(*judge_window(c, log, "order", "open"))
