"""A repeat whose record only a further tag's hold still keeps fails with `trimmed`. Here the
record is from before the upgrade, and the repeat comes after the finalizing.
--control: the cluster has the new release from the start.
"""

import time

from kit.callers import ids_of
from kit.case import CONTROL, given, verdict
from kit.lifetime import attempt, trim_all
from kit.releases import NEW, OLD, Releases

c = Releases(NEW if CONTROL else OLD, "--set", "storage.segment=1MiB", "--set", "retention.ids=0s")
log = c.client()
log.append("account", "", id="hold", hold=True)
log.append("order", "", id="charge", also=["account"])
for _ in range(3):
    for _ in range(20):
        log.append("other", "x" * 400_000)
    trim_all(log, forget=True, wait=True)
    time.sleep(1)
c.upgrade()
given(c.cli("upgrade", "finalize")[0] == 0, "it wasn't finalized")
log = c.client()
answer = attempt(lambda: log.append("order", "", id="charge", also=["account"]))
ids = ids_of(log, "account")
verdict(ids == ["hold", "charge"], f"the repeat gave {answer}, and the held tag has {ids}")
