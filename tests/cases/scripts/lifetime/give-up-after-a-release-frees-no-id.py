"""A held tag is released, and then gives its first record up. The next trim takes that record, though it
doesn't reach the tag's last one. Its ID must be refused within the window, also after a restart and a
rebuild, and be accepted once the tag is forgotten. In the control the give-up comes before the release.
"""

from kit.case import CONTROL, verdict
from kit.ids import judge_window, one_shard

c, log = one_shard()
log.append("order", "first", id="open", hold=True)
summary = log.append("order", "summary").seq
for before in (summary, None) if CONTROL else (None, summary):
    log.release("order", before=before)
log.trim(summary)
verdict(*judge_window(c, log, "order", "open"))
