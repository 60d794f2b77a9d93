"""A release with `before` that 0.4.0 has acknowledged stays in force after an upgrade. Here a held tag gives
up its record, is released and held again, and gives it up again. A trim takes it, and all nodes are upgraded.
"trim later": the trim follows the upgrade. --control: the nodes restart with 0.4.0.
"""

import time

from kit.callers import ids_of
from kit.case import CONTROL, finish, given
from kit.lifetime import trim_all
from kit.releases import NEW, OLD, Releases


def upgraded(label, trims_first):
    c = Releases(OLD)
    log = c.client()
    first = log.append("case", "", id="given up", hold=True).seq
    log.release("case", before=first + 1)
    log.release("case")
    log.append("case", "", id="second hold", hold=True)
    log.release("case", before=first + 1)
    if trims_first:
        trim_all(log)
        given(ids_of(log, "case") == "trimmed", "the record wasn't trimmed")
    else:
        time.sleep(2)
    c.upgrade(OLD if CONTROL else NEW)
    log = c.client()
    if not trims_first:
        trim_all(log)
    seen = ids_of(log, "case")
    c.stop()
    return label, seen == "trimmed", f"the tag reads as {seen}"


finish([upgraded("trim first", True), upgraded("trim later", False)])
